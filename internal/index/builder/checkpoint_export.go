package builder

import (
	"archive/tar"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"path"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// An exported checkpoint holds an exportHeader, its logPositions, a manifest of version 3 of checkpointFormat,
// and a tar archive of the directory of the checkpoint's logs.
var exportFormat = safefile.Format{Name: "checkpoint-export", Version: 1}

const (
	// ExportSuffix follows Config.CheckpointPath to name a directory of hard links to the files that are being
	// exported, which later checkpoints may delete. The bytes that a manifest covers never change.
	ExportSuffix    = "-export"
	copyBufferBytes = 128 << 10
)

var errExportInProgress = errors.New("another export of the index checkpoint is in progress")

type exportHeader struct {
	PositionCount, ManifestBytes uint32
	// FileBytes sums the sizes of the archived files.
	FileBytes int64
}

// logPosition identifies the last change of a shard that an exported checkpoint may hold, which can be
// above its watermark. A replica with that change has the same history up to it.
type logPosition struct {
	Range                         record.Range
	Sequence, FeedSequence, Epoch uint64
}

type export struct {
	config    *Config
	positions []logPosition
	manifest  []byte
	files     []tar.Header
}

// ExportCheckpoint saves a checkpoint, and writes it to destination for another node's CheckpointSource.
// The index keeps changing meanwhile. It fails if another export is in progress.
func (b *Builder) ExportCheckpoint(ctx context.Context, destination io.Writer) (err error) {
	if !b.exportMutex.TryLock() {
		return errExportInProgress
	}
	defer b.exportMutex.Unlock()
	e := &export{config: &b.config}
	defer func() { err = errors.Join(err, b.config.FS.RemoveAll(e.getLinkPath(""))) }()
	if err := b.withRun(ctx, e.captureCheckpoint); err != nil {
		return err
	}
	return safefile.Encode(destination, exportFormat, e.encode)
}

func (e *export) getLinkPath(name string) string {
	return e.config.FS.PathJoin(e.config.CheckpointPath+ExportSuffix, name)
}

func (e *export) captureCheckpoint(ctx context.Context, r *run) (err error) {
	resetCount := r.builder.getResetCount()
	if err := errors.Join(e.config.FS.RemoveAll(e.getLinkPath("")), r.saveCheckpoint(ctx)); err != nil {
		return err
	}
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	if e.manifest, err = safefile.ReadBytes(e.config.FS, e.config.CheckpointPath, checkpointFormat); err != nil {
		return err
	}
	if err := errors.Join(e.linkFiles(""), e.config.Store.WithView(e.readPositions)); err != nil {
		return err
	}
	if r.builder.getResetCount() != resetCount {
		return errCheckpointInvalidated
	}
	return nil
}

// readPositions does not use the feeds' states, because a backfill reads records that are ahead of them.
func (e *export) readPositions(view *store.View) error {
	states, err := view.ListStates()
	for _, state := range states {
		e.positions = append(e.positions, logPosition{
			Range: state.Range, Sequence: state.Sequence,
			FeedSequence: state.ToFeedSequence(state.Sequence), Epoch: state.Epochs.GetLastEpoch(),
		})
	}
	return err
}

// linkFiles links the files below directory, which is relative to that of the checkpoint's logs.
func (e *export) linkFiles(directory string) error {
	fs, root := e.config.FS, e.config.getSegmentDirectory().Path
	names, err := fs.List(fs.PathJoin(root, directory))
	if err != nil {
		return err
	}
	if err := fs.MkdirAll(e.getLinkPath(directory), 0o700); err != nil {
		return err
	}
	for _, name := range names {
		name = path.Join(directory, name)
		info, err := fs.Stat(fs.PathJoin(root, name))
		if err != nil {
			return err
		}
		if info.IsDir() {
			err = e.linkFiles(name)
		} else {
			e.files = append(e.files, tar.Header{Name: name, Size: info.Size()})
			err = fs.Link(fs.PathJoin(root, name), e.getLinkPath(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *export) encode(writer io.Writer) error {
	header := exportHeader{PositionCount: uint32(len(e.positions)), ManifestBytes: uint32(len(e.manifest))}
	for i := range e.files {
		header.FileBytes += e.files[i].Size
	}
	for _, value := range []any{header, e.positions, e.manifest} {
		if err := binary.Write(writer, binary.LittleEndian, value); err != nil {
			return err
		}
	}
	archive, buffer := tar.NewWriter(writer), make([]byte, copyBufferBytes)
	for i := range e.files {
		if err := e.archiveFile(archive, &e.files[i], buffer); err != nil {
			return err
		}
		failpoint.Reach("shipping/after-file-sent")
	}
	return archive.Close()
}

func (e *export) archiveFile(archive *tar.Writer, header *tar.Header, buffer []byte) error {
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	file, err := e.config.FS.Open(e.getLinkPath(header.Name))
	if err != nil {
		return err
	}
	safefile.Prefetch(file, 0, header.Size)
	_, err = io.CopyBuffer(archive, io.LimitReader(file, header.Size), buffer)
	return errors.Join(err, file.Close())
}
