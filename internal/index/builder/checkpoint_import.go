package builder

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// ImportSuffix follows Config.CheckpointPath to name the directory of the files that are being imported.
	ImportSuffix = "-import"
	// A replica that has not reached its logPosition logPositionTimeout after the transfer is reconciled.
	logPositionTimeout       = 10 * time.Second
	importPollInterval       = 10 * time.Millisecond
	maxImportedManifestBytes = 16 << 20
	// importSyncBytes keeps a file's final sync from delaying the Raft log's.
	importSyncBytes = 1 << 20
)

// ErrNoCheckpointSource reports that no other node's checkpoint fits this node's replicas.
var ErrNoCheckpointSource = errors.New("no other node has an index of the same shards")

// errCheckpointReplaced ends a run whose checkpoint files an import has replaced.
var errCheckpointReplaced = errors.New("the index checkpoint was replaced by that of another node")

// CheckpointSource provides another node's checkpoint to a node that has replicas and no index.
type CheckpointSource interface {
	// FetchCheckpoint waits for the node's remaining replicas, and calls receive with the output of a peer's
	// ExportCheckpoint. It may call receive again after an error, and returns nil only if the last call did.
	FetchCheckpoint(ctx context.Context, receive func(io.Reader) error) error
	// CheckDiskSpace returns an error unless the disk has room for byteCount more.
	CheckDiskSpace(byteCount int64) error
}

// importedCheckpoint is a received checkpoint, whose files are in the import directory.
type importedCheckpoint struct {
	config        *Config
	exportHeader  exportHeader
	positions     []logPosition
	header        loadedCheckpoint
	indexManifest []byte
}

// importCheckpoint replaces the run's empty index by that of Config.Source, which ends the run.
// After any failure it lets the reconciliations rebuild the index instead.
func (r *run) importCheckpoint() error {
	config := &r.builder.config
	imported := &importedCheckpoint{config: config}
	err := r.fetchCheckpoint(imported)
	if err == nil {
		err = r.installCheckpoint(imported)
	}
	isCanceled := r.ctx.Err() != nil && !errors.Is(context.Cause(r.ctx), errCheckpointReplaced)
	if err != nil && !isCanceled && !errors.Is(err, ErrNoCheckpointSource) {
		config.Logger.Warn("could not copy another node's index, so the index is rebuilt from the base store", "error", err)
	}
	r.isImporting.Store(false)
	r.builder.notify()
	if err := config.FS.RemoveAll(imported.getPath("")); err != nil {
		config.Logger.Warn("could not delete the files of an index transfer", "error", err)
	}
	<-r.ctx.Done() // A task that returns ends the run.
	return nil
}

// fetchCheckpoint waits for the node's first replica, which on a spare node may take any time.
func (r *run) fetchCheckpoint(imported *importedCheckpoint) error {
	b := r.builder
	select {
	case <-b.attached:
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
	if !b.hasAttachedRecords() {
		return ErrNoCheckpointSource
	}
	return b.config.Source.FetchCheckpoint(r.ctx, func(source io.Reader) error {
		if err := safefile.Decode(source, exportFormat, imported.decode); err != nil {
			return err
		}
		// The sender reports a disputed replica after the last byte.
		_, err := io.Copy(io.Discard, source)
		return err
	})
}

func (b *Builder) hasAttachedRecords() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.attachedRecordCount > 0
}

func (c *importedCheckpoint) getPath(name string) string {
	return c.config.FS.PathJoin(c.config.CheckpointPath+ImportSuffix, name)
}

func (c *importedCheckpoint) decode(reader io.Reader) error {
	if err := errors.Join(c.config.FS.RemoveAll(c.getPath("")), c.decodeManifest(reader)); err != nil {
		return err
	}
	if err := c.config.Source.CheckDiskSpace(c.exportHeader.FileBytes); err != nil {
		return err
	}
	archive, buffer := tar.NewReader(reader), make([]byte, copyBufferBytes)
	directories := []string{c.getPath("")}
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return c.syncDirectories(directories)
		} else if err != nil {
			return err
		}
		if !filepath.IsLocal(header.Name) {
			return fmt.Errorf("the file name %q is outside the checkpoint's directory", header.Name)
		}
		path := c.getPath(header.Name)
		if directory := c.config.FS.PathDir(path); !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
		if err := c.storeFile(path, archive, buffer); err != nil {
			return err
		}
		failpoint.Reach("shipping/after-file-received")
	}
}

func (c *importedCheckpoint) decodeManifest(reader io.Reader) error {
	header := &c.exportHeader
	if err := readValues(reader, header); err != nil {
		return err
	}
	if header.PositionCount > maxWatermarkCount || header.ManifestBytes > maxImportedManifestBytes {
		return fmt.Errorf("the checkpoint has %d log positions and a manifest of %d bytes, expected at most %d and %d",
			header.PositionCount, header.ManifestBytes, maxWatermarkCount, maxImportedManifestBytes)
	}
	c.positions = make([]logPosition, header.PositionCount)
	manifest := make([]byte, header.ManifestBytes)
	if err := readValues(reader, c.positions, manifest); err != nil {
		return err
	}
	content := bytes.NewReader(manifest)
	err := c.header.readHeader(content)
	if err == nil {
		c.indexManifest, err = c.header.readRemainder(content)
	}
	return err
}

func (c *importedCheckpoint) storeFile(path string, content io.Reader, buffer []byte) error {
	fs := c.config.FS
	if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: importSyncBytes})
	if _, err = io.CopyBuffer(file, content, buffer); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (c *importedCheckpoint) syncDirectories(directories []string) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, safefile.SyncDirectory(c.config.FS, directory))
	}
	return err
}

// findWatermark returns the watermark from which the replica with state can replay its own change log. There is
// none unless that log has every change that the checkpoint may hold. isBehind says that it may yet get them.
func (c *importedCheckpoint) findWatermark(state *store.ShardState) (_ watermark, isValid, isBehind bool) {
	index := slices.IndexFunc(c.positions, func(p logPosition) bool { return p.Range.Overlaps(state.Range) })
	if index < 0 {
		return watermark{}, false, false
	}
	end := c.positions[index]
	if !end.Range.Covers(state.Range) || state.Sequence < end.Sequence {
		return watermark{}, false, true
	}
	epoch, isKnown := state.Epochs.FindEpoch(end.Sequence)
	if !isKnown || epoch != end.Epoch || state.ToFeedSequence(end.Sequence) != end.FeedSequence {
		return watermark{}, false, false
	}
	for _, saved := range c.header.watermarks {
		if saved.Range.Covers(state.Range) && saved.Cursor == (record.Key{}) {
			return watermark{Range: state.Range, Sequence: saved.Sequence}, true, false
		}
	}
	return watermark{}, false, false
}

// waitForWatermarks returns the valid watermarks of imported, and the value of resetCount for which they hold.
func (r *run) waitForWatermarks(imported *importedCheckpoint) (watermarks []watermark, resetCount uint64) {
	ctx, cancel := context.WithTimeout(r.ctx, logPositionTimeout)
	defer cancel()
	for {
		watermarks, resetCount = nil, r.builder.getResetCount()
		isAnyBehind := false
		for _, feed := range r.builder.listFeeds() {
			found, isValid, isBehind := imported.findWatermark(feed.getPosition().state)
			if isAnyBehind = isAnyBehind || isBehind; isValid && !feed.hasDiverged() {
				watermarks = append(watermarks, found)
			}
		}
		if !isAnyBehind || !concurrent.Sleep(ctx, importPollInterval) {
			return watermarks, resetCount
		}
	}
}

// installCheckpoint makes imported this node's durable checkpoint, as if the node had written it.
// A crash leaves either that or no manifest.
func (r *run) installCheckpoint(imported *importedCheckpoint) error {
	config := &r.builder.config
	header := loadedCheckpoint{position: imported.header.position}
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	if err := r.ctx.Err(); err != nil {
		return err
	}
	// The run's own checkpoints depend on the files that are about to be replaced.
	defer r.fail(errCheckpointReplaced)
	if err := replaceSegments(config, imported.getPath("")); err != nil {
		return err
	}
	err := errCheckpointInvalidated
	for errors.Is(err, errCheckpointInvalidated) && r.ctx.Err() == nil {
		var resetCount uint64
		header.watermarks, resetCount = r.waitForWatermarks(imported)
		// The checkpoint must not be ahead of what the store keeps in a crash.
		if err = config.Store.Flush(); err == nil {
			header.storeStamp = config.Store.GetStamp()
			failpoint.Reach("shipping/before-manifest")
			err = r.builder.writeManifest(&header, imported.indexManifest, resetCount)
		}
	}
	if err != nil {
		return err
	}
	r.truncation.Lock()
	r.savedWatermarks = header.watermarks
	r.truncation.Unlock()
	config.Logger.Info("installed another node's index checkpoint", "byte_count", imported.exportHeader.FileBytes,
		"replica_count", len(r.builder.listFeeds()), "watermark_count", len(header.watermarks))
	return nil
}

// replaceSegments deletes the checkpoint, and moves the directory at path to that of its logs.
func replaceSegments(config *Config, path string) error {
	fs, segmentsPath := config.FS, config.getSegmentDirectory().Path
	parent := fs.PathDir(config.CheckpointPath)
	if err := errors.Join(fs.RemoveAll(config.CheckpointPath), safefile.SyncDirectory(fs, parent)); err != nil {
		return err
	}
	if err := fs.RemoveAll(segmentsPath); err != nil {
		return err
	}
	failpoint.Reach("shipping/before-rename")
	return errors.Join(fs.Rename(path, segmentsPath), safefile.SyncDirectory(fs, parent))
}
