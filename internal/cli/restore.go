package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/backup"
)

type restoreCommand struct {
	Location string `arg:"" optional:"" help:"The directory or s3://BUCKET/PREFIX that backup wrote. Required without --abort."`
	backupFlags
	Abort       bool           `help:"Delete the records of the cluster's unfinished restore, and open it for other use."`
	VerifyOnly  bool           `help:"Only check the backup's checksums. No cluster is needed."`
	NoExpiry    bool           `help:"Do not restore the backup's expiry schedule."`
	Shards      *uint32        `group:"New cluster" placeholder:"N" help:"Number of shards (default: one per node)."`
	Replicas    *uint32        `group:"New cluster" placeholder:"N" help:"Replicas of each shard (default 3)."`
	LagBound    *time.Duration `group:"New cluster" placeholder:"DURATION" help:"How far indexes may lag behind writes (default: the backup's)."`
	ExpectNodes *uint32        `group:"New cluster" placeholder:"N" help:"Wait for this many nodes (default: the number of replicas)."`
}

func (c *restoreCommand) Run(ctx context.Context, streams *streams) error {
	switch {
	case c.Abort && (c.Location != "" || c.VerifyOnly):
		return newInvalidArgument("--abort takes neither a location nor --verify-only")
	case c.Abort:
		return c.abortRestore(ctx, streams)
	case c.Location == "":
		return newInvalidArgument("the location is missing, expected a backup's directory, its s3:// URL, or --abort")
	}
	config, err := c.newConfig(c.Location, false)
	if err != nil {
		return err
	}
	manifest, err := backup.ReadManifest(ctx, config.Storage)
	if err != nil {
		return err
	}
	warnOfUnconfirmedMetadata(streams, manifest)
	// A damaged part is found before the cluster is reserved for this backup.
	config.OnProgress = newRecordReporter(streams, "Verified")
	if err := backup.Verify(ctx, config, manifest); err != nil {
		return err
	}
	if c.VerifyOnly {
		return c.printResult(streams, manifest, "The backup is intact.")
	}
	if err := c.initializeCluster(ctx, streams, manifest); err != nil {
		return err
	}
	if config.Client, err = c.connect(); err != nil {
		return err
	}
	defer config.Client.Close()
	config.OnProgress = newRecordReporter(streams, "Restored")
	if c.NoExpiry {
		if err := backup.CheckExpiryNotRestored(ctx, config.Client, manifest); err != nil {
			return err
		}
		manifest.Expiry = nil
	}
	isRestored, err := backup.Restore(ctx, config, manifest)
	switch {
	case err != nil && ctx.Err() != nil:
		return fmt.Errorf("interrupted; run the same command again to finish the restore: %w", err)
	case err != nil:
		return err
	case isRestored:
		for _, field := range manifest.BuildingFields {
			fmt.Fprintf(streams.stderr, "The index on %q was being built during the backup. "+
				"If `lagbound status` shows it as dropped, it does not fit, or another index was being built: "+
				"make room or wait, and run `lagbound index add`.\n", field)
		}
		fmt.Fprintln(streams.stderr, describeRestoredExpiry(ctx, config.Client))
		return c.printResult(streams, manifest, "Restored the backup.")
	default:
		return c.printResult(streams, manifest,
			"The cluster has restored this backup and has had no write since, so nothing was changed.")
	}
}

func (c *restoreCommand) abortRestore(ctx context.Context, streams *streams) error {
	connection, err := c.connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if err != nil {
		return err
	}
	response, backupID := &lagboundv1.AbortRestoreResponse{}, status.GetRestoringBackupId()
	if backupID != "" {
		if response, err = connection.AbortRestore(ctx, &lagboundv1.AbortRestoreRequest{BackupId: backupID}); err != nil {
			return err
		}
	}
	if !response.GetAborted() {
		return c.printResponse(streams, response, "No restore is in progress, so nothing was changed.\n")
	}
	fmt.Fprintln(streams.stderr, describeRestoredExpiry(ctx, connection))
	return c.printResponse(streams, response,
		fmt.Sprintf("Aborted the restore of backup %s, and deleted its records.\n", escapeText(backupID)))
}

// describeRestoredExpiry returns a failure as text, because the restore has succeeded by then.
func describeRestoredExpiry(ctx context.Context, connection *client.Client) string {
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	switch {
	case err != nil:
		return "Could not read the expiry schedule: " + escapeText(err.Error())
	case status.GetExpiry() == nil:
		return "No expiry is scheduled."
	case status.GetExpiry().GetSuspended():
		return "Warning: expiry " + formatExpiry(status.GetExpiry()) + " is suspended, because the schedule may have " +
			"been cleared before the backup. Run `lagbound expiry set` if it still applies."
	default:
		return "Expiry is scheduled " + formatExpiry(status.GetExpiry()) + ". It is suspended if most records have expired by then."
	}
}

// initializeCluster creates the cluster if it is new, and otherwise compares it with the backup's schema and the flags.
func (c *restoreCommand) initializeCluster(ctx context.Context, streams *streams, manifest *backup.Manifest) error {
	flags := initFlags{Shards: c.Shards, Replicas: c.Replicas, LagBound: c.LagBound, ExpectNodes: c.ExpectNodes}
	request, err := flags.buildRequest(streams)
	if err != nil {
		return err
	}
	request.Schema, request.ExpectedRecordCounts = manifest.GetSchema(), manifest.HashRangeCounts
	request.UnindexedFields = slices.Concat(manifest.UnindexedFields, manifest.BuildingFields)
	if c.LagBound == nil {
		request.LagBoundMs = manifest.LagBoundMs
	}
	if _, err := c.sendInit(ctx, request); err != nil {
		return fmt.Errorf("initialize the cluster with the backup's schema: %w", err)
	}
	return nil
}

// sendInit omits the backup's lag bound and text settings after a refusal. The former applies only to a new cluster,
// and BeginRestore gives the latter to an existing one.
func (c *restoreCommand) sendInit(ctx context.Context, request *lagboundv1.InitRequest) (*lagboundv1.InitResponse, error) {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Init, request)
	if client.GetCode(err) != client.InvalidArgument {
		return response, err
	}
	if request.Schema.Text, request.Schema.FieldOptions = nil, nil; c.LagBound == nil {
		request.LagBoundMs = 0
	}
	return callCluster(ctx, &c.clientFlags, (*client.Client).Init, request)
}
