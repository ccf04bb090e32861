package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/version"
)

// A foreground request waits behind at most one batch of these sizes.
const (
	restoreBatchSize  = 256
	restoreBatchBytes = 256 << 10
)

// releaseTimeout bounds the attempt to release the cluster after a failure.
const releaseTimeout = 10 * time.Second

// visitParts calls visit, concurrently, with the verified content of each part.
func visitParts(
	ctx context.Context, config Config, manifest *Manifest, visit func(context.Context, *progress, Part, []byte) error,
) error {
	// Neighboring parts belong to one shard, so a random order spreads the load.
	parts := slices.Clone(manifest.Parts)
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	counter := &progress{report: config.OnProgress, totalCount: manifest.RecordCount}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(config.Concurrency)
	for _, part := range parts {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			data, err := readPart(ctx, config.Storage, part)
			if err != nil {
				return err
			}
			return visit(ctx, counter, part, data)
		})
	}
	return group.Wait()
}

// Restore loads a backup into an initialized, empty cluster, or completes an
// interrupted restore of the same backup. It does nothing and returns false if
// the cluster has completed that restore, and has had no write since.
// After a failure, it releases a cluster that has stored no record.
func Restore(ctx context.Context, config Config, manifest *Manifest) (isRestored bool, err error) {
	schema, err := buildRestoredSchema(ctx, config.Client, manifest)
	if err != nil {
		return false, err
	}
	begun, err := config.Client.BeginRestore(ctx, &lagboundv1.BeginRestoreRequest{
		BackupId: manifest.BackupID, Schema: schema, MaxVersion: manifest.MaxVersion,
	})
	if err == nil && !begun.GetDone() {
		err = loadBackup(ctx, config, manifest)
	}
	if err == nil {
		err = finishRestore(ctx, config.Client, manifest)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		// A cluster that stays reserved says so in its status, and in each refusal.
		_, _ = config.Client.AbortRestore(ctx, &lagboundv1.AbortRestoreRequest{BackupId: manifest.BackupID, IfEmpty: true})
		return false, err
	}
	return !begun.GetDone() || begun.GetResumed(), nil
}

// buildRestoredSchema names the analyzer only to a finalized cluster, because a node of release 0.6.0 refuses that field.
func buildRestoredSchema(ctx context.Context, connection *client.Client, manifest *Manifest) (*lagboundv1.Schema, error) {
	schema := manifest.GetSchema()
	if manifest.TextIndex == (TextIndex{}) {
		return schema, nil
	}
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if status.GetClusterVersion() != version.Previous.GetRelease() {
		schema.TextAnalyzerVersion, schema.TextIndexLanguage = manifest.TextAnalyzerVersion, manifest.TextIndexLanguage
	}
	return schema, err
}

// checkTextSettings fails if the cluster has ignored the backup's text settings in BeginRestore, as release 0.6.0 does.
func checkTextSettings(ctx context.Context, connection *client.Client, manifest *Manifest) error {
	if manifest.Text == nil || manifest.Text.Language == "" && len(manifest.Text.Synonyms) == 0 {
		return nil
	}
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if text := status.GetSchema().GetText(); err != nil || text.GetLanguage() != "" || len(text.GetSynonyms()) > 0 {
		return err
	}
	return errors.New("the cluster lacks the backup's language and synonyms, because nodes of release 0.6.0 refuse " +
		"some of those synonyms, and take text settings only for a new cluster: restore into nodes of this release")
}

// loadBackup sets the expiry schedule last, so that an aborted load leaves none.
func loadBackup(ctx context.Context, config Config, manifest *Manifest) error {
	if err := checkTextSettings(ctx, config.Client, manifest); err != nil {
		return err
	}
	err := visitParts(ctx, config, manifest, func(ctx context.Context, counter *progress, part Part, data []byte) error {
		if err := restorePart(ctx, config.Client, manifest, part, counter, data); err != nil {
			return fmt.Errorf("restore %s: %w", part.Name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := restoreExpiry(ctx, config.Client, manifest); err != nil {
		return fmt.Errorf("restore the expiry schedule: %w", err)
	}
	return restoreBuildingIndexes(ctx, config.Client, manifest)
}

func restoreBuildingIndexes(ctx context.Context, connection *client.Client, manifest *Manifest) error {
	if len(manifest.BuildingFields) == 0 {
		return nil
	}
	// AddIndex replaces a text field's options, which BeginRestore has settled.
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if err != nil {
		return err
	}
	settings := newTextSettings(status)
	for _, field := range manifest.BuildingFields {
		options := settings.getField(field)
		_, err := connection.AddIndex(ctx, &lagboundv1.AddIndexRequest{
			Field: field, Type: manifest.Fields[field], Weight: options.Weight, MeanLength: options.MeanLength,
		})
		// The records matter more than an index that their source did not have either. A cluster builds one index at a
		// time, and answers Overloaded while an earlier build runs or waits for memory, which may never end.
		if err != nil && !isCapacityRefusal(err) && !hasLastCode(err, client.Overloaded) {
			return fmt.Errorf("start the backfill of %q: %w", field, err)
		}
	}
	return nil
}

func finishRestore(ctx context.Context, connection *client.Client, manifest *Manifest) error {
	request := &lagboundv1.FinishRestoreRequest{BackupId: manifest.BackupID, RecordCount: manifest.RecordCount}
	_, err := connection.FinishRestore(ctx, request)
	return err
}

// CheckExpiryNotRestored returns an error if an interrupted restore may have set the backup's schedule.
func CheckExpiryNotRestored(ctx context.Context, connection *client.Client, manifest *Manifest) error {
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if err != nil || manifest.Expiry == nil || status.GetRestoringBackupId() != manifest.BackupID {
		return err
	}
	if current := newManifest(status).Expiry; current == nil || *current != *manifest.getRestoredExpiry() {
		return nil
	}
	return errors.New(
		"--no-expiry is given, but the cluster has the backup's schedule, which the interrupted restore may have set: " +
			"run `lagbound expiry clear` first, or omit --no-expiry to keep it")
}

// restoreExpiry sets the backup's schedule, unless the cluster has one. A cluster checks
// a schedule that was set during a restore against the records before its first purge.
func restoreExpiry(ctx context.Context, connection *client.Client, manifest *Manifest) error {
	expiry := manifest.getRestoredExpiry()
	if expiry == nil {
		return nil
	}
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if err != nil || status.GetExpiry() != nil {
		return err
	}
	// An existing cluster may have dropped the field's index.
	_, err = connection.AddIndex(ctx, &lagboundv1.AddIndexRequest{Field: expiry.Field, Type: manifest.Fields[expiry.Field]})
	if isCapacityRefusal(err) {
		return fmt.Errorf("%w; or repeat the restore with --no-expiry", err)
	}
	if err != nil {
		return err
	}
	_, err = connection.SetExpiry(ctx, &lagboundv1.SetExpiryRequest{
		Field: expiry.Field, IntervalSeconds: expiry.IntervalSeconds, DailyAt: expiry.DailyAt, Suspended: expiry.Suspended,
	})
	return err
}

func restorePart(
	ctx context.Context, connection *client.Client, manifest *Manifest, part Part, counter *progress, data []byte,
) error {
	var batch []*lagboundv1.Record
	batchBytes, maxCount := 0, restoreBatchSize
	sendBatch := func() error {
		for batchBytes = 0; len(batch) > 0; {
			count := min(len(batch), maxCount)
			_, err := connection.RestoreRecords(ctx, &lagboundv1.RestoreRecordsRequest{
				BackupId: manifest.BackupID, Records: batch[:count],
			})
			switch {
			case err == nil:
				counter.add(countLiveRecords(batch[:count]))
				batch = batch[count:]
			case isCapacityRefusal(err) && count > 1:
				// A request is judged as if all its keywords were new, so a smaller one may fit.
				maxCount = count / 2
			default:
				return err
			}
		}
		return nil
	}
	err := decodePart(data, func(message *lagboundv1.Record) error {
		manifest.Embeddings.removeDroppedValues(message, part)
		batch, batchBytes = append(batch, message), batchBytes+proto.Size(message)
		if len(batch) < maxCount && batchBytes < restoreBatchBytes {
			return nil
		}
		return sendBatch()
	})
	if err != nil {
		return err
	}
	return sendBatch()
}

func isCapacityRefusal(err error) bool { return hasLastCode(err, client.CapacityExceeded) }

// hasLastCode reports whether the last attempt of a call got code. The unknown outcome
// of an earlier attempt does not matter, because every step of a restore may be repeated.
func hasLastCode(err error, code client.Code) bool {
	return client.GetCode(err) == code || client.GetCode(errors.Unwrap(err)) == code
}
