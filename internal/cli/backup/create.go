package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	defaultPartBytes = 16 << 20
	// maxSnapshotAttempts bounds how often one key range is started again.
	maxSnapshotAttempts = 10
	// A node closes a snapshot after a minute without a read.
	defaultRenewalInterval = 15 * time.Second
)

// writer is the state of one call of Create.
type writer struct {
	config   Config
	progress progress
	// partCount makes part names unique across attempts, so that a delayed write of a
	// lost snapshot cannot replace a part of the next one.
	partCount atomic.Int64
	// mutex guards checkpoint.
	mutex sync.Mutex
	*checkpoint
}

// Create writes a backup that holds each shard as of one moment after the call
// began, or after the one that it resumes did.
// It refuses a location that holds a complete backup, also one that completes meanwhile.
func Create(ctx context.Context, config Config) (*Manifest, error) {
	if err := checkNoManifest(ctx, config.Storage); err != nil {
		return nil, err
	}
	// If this call fails early, its resume must not continue an older attempt.
	if !config.Resumes {
		if err := discardCheckpoint(ctx, config.Storage); err != nil {
			return nil, err
		}
	}
	if err := config.Storage.CheckExclusiveCreate(ctx); err != nil {
		return nil, err
	}
	status, isConfirmed, err := config.fetchFirstStatus(ctx)
	if err != nil {
		return nil, err
	}
	routes, err := config.Client.GetRoutes(ctx, &lagboundv1.GetRoutesRequest{})
	if err != nil {
		return nil, err
	}
	w := &writer{config: config, progress: progress{report: config.OnProgress, totalCount: status.GetRecordCount()}}
	if w.checkpoint, err = newCheckpoint(config.Client.GetClusterID(), newManifest(status)); err != nil {
		return nil, err
	}
	initialFieldCount := len(w.Manifest.Fields)
	if config.Resumes {
		if w.checkpoint, err = resumeCheckpoint(ctx, config.Storage, w.checkpoint); err != nil {
			return nil, err
		}
		if err := w.discardUnreadableRanges(ctx, config); err != nil {
			return nil, err
		}
		w.progress.add(int64(w.Manifest.RecordCount))
	}
	w.Manifest.adoptEmbeddings(status.GetEmbeddings())
	if err := w.copyShards(ctx, routes.GetRoutes()); err != nil {
		return nil, err
	}
	// The records do not show the options and the index of a field that was added meanwhile.
	if !isConfirmed || len(w.Manifest.Fields) > initialFieldCount {
		if err := w.confirmMetadata(ctx); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(w.Manifest.Parts, func(a, b Part) int { return strings.Compare(a.Name, b.Name) })
	w.Manifest.FormatVersion, w.Manifest.FinishedAt = formatVersion, time.Now().UTC()
	if err := writeManifest(ctx, config.Storage, w.Manifest); err != nil {
		return nil, err
	}
	_ = discardCheckpoint(ctx, config.Storage) // The backup is complete.
	return w.Manifest, nil
}

func (w *writer) copyShards(ctx context.Context, routes []*lagboundv1.Route) error {
	var remaining []record.Range
	for i, route := range routes {
		keyRange := record.Range{First: route.GetFirstHash(), Last: math.MaxUint64}
		if i+1 < len(routes) {
			keyRange.Last = routes[i+1].GetFirstHash() - 1
		}
		remaining = append(remaining, w.listRemainingRanges(keyRange)...)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(w.config.Concurrency)
	for _, keyRange := range remaining {
		group.Go(func() error { return w.copyRange(ctx, keyRange) })
	}
	err := group.Wait()
	if err != nil && len(w.CopiedRanges) > 0 {
		return fmt.Errorf("%w; repeat the command with --resume to keep the shards that are copied", err)
	}
	return err
}

func (c *Config) fetchFirstStatus(ctx context.Context) (_ *lagboundv1.StatusResponse, isConfirmed bool, _ error) {
	if c.FetchStatus != nil {
		return c.FetchStatus(ctx)
	}
	status, err := c.Client.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	return status, true, err
}

// confirmMetadata replaces the manifest's metadata with the current one, or else marks it as unconfirmed.
func (w *writer) confirmMetadata(ctx context.Context) error {
	manifest := w.Manifest
	status, err := w.config.Client.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	switch {
	case err == nil:
		current := newManifest(status)
		maps.Copy(manifest.Fields, current.Fields)
		manifest.adoptEmbeddings(status.GetEmbeddings())
		manifest.Text, manifest.TextIndex = current.Text, current.TextIndex
		manifest.UnindexedFields, manifest.BuildingFields = current.UnindexedFields, current.BuildingFields
		manifest.Expiry = current.Expiry
	case client.GetCode(err) == client.Unavailable && ctx.Err() == nil:
		manifest.IsMetadataUnconfirmed = true
	default:
		return err
	}
	return nil
}

func newManifest(status *lagboundv1.StatusResponse) *Manifest {
	now, schema := time.Now().UTC(), status.GetSchema()
	manifest := &Manifest{
		BackupID: now.Format("20060102T150405Z-") + strings.ToLower(rand.Text()[:8]), StartedAt: now,
		Dimensions: schema.GetDimensions(), Metric: schema.GetMetric(), Fields: map[string]string{},
		LagBoundMs: status.GetLagBoundMs(), TextIndex: newTextIndex(schema),
	}
	maps.Copy(manifest.Fields, schema.GetFields())
	manifest.Text = newTextSettings(status)
	if expiry := status.GetExpiry(); expiry != nil {
		manifest.Expiry = &Expiry{
			Field: expiry.GetField(), IntervalSeconds: expiry.GetIntervalSeconds(), DailyAt: expiry.GetDailyAt(),
			Suspended: expiry.GetSuspended(),
		}
	}
	for _, index := range status.GetIndexes() {
		if index.GetState() == lagboundv1.IndexState_INDEX_STATE_DROPPED {
			manifest.UnindexedFields = append(manifest.UnindexedFields, index.GetField())
		} else if index.GetState() == lagboundv1.IndexState_INDEX_STATE_BUILDING && !index.GetRebuilding() {
			manifest.BuildingFields = append(manifest.BuildingFields, index.GetField())
		}
	}
	return manifest
}

// copyRange copies a range that was one shard, and may have been split since.
func (w *writer) copyRange(ctx context.Context, keyRange record.Range) error {
	for attempt := 1; ; attempt++ {
		copied := &snapshotCopy{writer: w, keyRange: keyRange, fields: map[string]string{}}
		err := copied.run(ctx)
		if err != nil {
			w.progress.add(-copied.recordCount)
			if client.GetCode(err) != client.NotFound || attempt == maxSnapshotAttempts {
				return fmt.Errorf("back up the key range %s: %w", keyRange, err)
			}
			continue
		}
		if err := w.addSnapshot(ctx, copied); err != nil {
			return err
		}
		if copied.keyRange.Last == keyRange.Last {
			return nil
		}
		keyRange.First, attempt = copied.keyRange.Last+1, 0
	}
}

func (w *writer) addSnapshot(ctx context.Context, copied *snapshotCopy) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	manifest := w.Manifest
	manifest.Parts = append(manifest.Parts, copied.parts...)
	manifest.RecordCount += uint64(copied.recordCount)
	manifest.MaxVersion = max(manifest.MaxVersion, copied.maxVersion)
	manifest.HasSourceVersions = manifest.HasSourceVersions || copied.hasSourceVersions
	// A field may have been added after the schema was read.
	maps.Copy(manifest.Fields, copied.fields)
	manifest.adoptEmbeddings(copied.newestEmbeddings)
	w.CopiedRanges = append(w.CopiedRanges, copied.keyRange)
	return w.write(ctx, w.config.Storage)
}

// snapshotCopy is one attempt to copy the shard that starts keyRange.
type snapshotCopy struct {
	writer *writer
	// keyRange ends where the snapshot does, once that is open.
	keyRange    record.Range
	parts       []Part
	fields      map[string]string
	recordCount int64
	maxVersion  uint64
	// newestEmbeddings is that of the page with the newest schema.
	newestEmbeddings *lagboundv1.BackupEmbeddings

	hasSourceVersions bool

	buffer        bytes.Buffer
	bufferedCount uint64
	// bufferedSerial is the Part.LastEmbeddingSerial of the buffered records.
	bufferedSerial uint32
}

func (c *snapshotCopy) run(ctx context.Context) error {
	config := &c.writer.config
	for request := (&lagboundv1.ReadBackupRequest{FirstHash: c.keyRange.First}); ; {
		page, err := config.Client.ReadBackup(ctx, request)
		if err != nil {
			return err
		}
		c.keyRange.Last, c.maxVersion = min(c.keyRange.Last, page.GetLastHash()), page.GetMaxVersion()
		if page.GetEmbeddings().GetLastSerial() != c.bufferedSerial && c.bufferedCount > 0 {
			if err := c.flushPart(ctx, request); err != nil {
				return err
			}
		}
		c.bufferedSerial = page.GetEmbeddings().GetLastSerial()
		if page.GetEmbeddings() != nil && page.Embeddings.SchemaVersion >= c.newestEmbeddings.GetSchemaVersion() {
			c.newestEmbeddings = page.Embeddings
		}
		if err := c.addRecords(page.GetRecords()); err != nil {
			return err
		}
		isDone := page.GetNextCursor() == ""
		if c.buffer.Len() >= cmp.Or(config.PartBytes, defaultPartBytes) || isDone && c.buffer.Len() > 0 {
			if err := c.flushPart(ctx, request); err != nil {
				return err
			}
		}
		if isDone {
			return nil
		}
		request = &lagboundv1.ReadBackupRequest{Cursor: page.GetNextCursor()}
	}
}

// flushPart writes the buffered records. Meanwhile it repeats lastRequest, which keeps the snapshot open.
func (c *snapshotCopy) flushPart(ctx context.Context, lastRequest *lagboundv1.ReadBackupRequest) error {
	config := &c.writer.config
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for concurrent.Sleep(ctx, cmp.Or(config.RenewalInterval, defaultRenewalInterval)) {
			_, _ = config.Client.ReadBackup(ctx, lastRequest) // The read of the next page reports a lost snapshot.
		}
	}()
	name := formatPartName(c.writer.Manifest.BackupID, c.keyRange.First, c.writer.partCount.Add(1)-1)
	part, err := writePart(ctx, config.Storage, name, c.buffer.Bytes(), c.bufferedCount)
	if err != nil {
		return err
	}
	part.LastEmbeddingSerial = c.bufferedSerial
	c.parts, c.bufferedCount = append(c.parts, part), 0
	c.buffer.Reset()
	return nil
}

func (c *snapshotCopy) addRecords(records []*lagboundv1.Record) error {
	// A node that has yet to learn of a split may return both halves, of which the
	// upper belongs to another range.
	records = slices.DeleteFunc(records, func(message *lagboundv1.Record) bool {
		return !c.keyRange.Contains(record.NewKey(message.GetId()).Hash())
	})
	count := countLiveRecords(records)
	c.recordCount, c.bufferedCount = c.recordCount+count, c.bufferedCount+uint64(count)
	c.writer.progress.add(count)
	for _, message := range records {
		c.hasSourceVersions = c.hasSourceVersions || message.GetSourceVersion() != 0
		if _, err := protodelim.MarshalTo(&c.buffer, message); err != nil {
			return err
		}
		for name, value := range message.GetFields() {
			c.fields[name] = value.GetTypeName()
		}
	}
	return nil
}

// countLiveRecords omits the deleted ids, which a backup lists for their source versions.
func countLiveRecords(records []*lagboundv1.Record) (count int64) {
	for _, message := range records {
		if !message.GetDeleted() {
			count++
		}
	}
	return count
}
