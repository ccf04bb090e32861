package datalog

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// The frames of a segment of SharedBlobs hold only metadata. Its pointers address its shared file: a hard link to a
// file in which another writer has made the blobs durable. See journal/write-once.md.
const sharedSuffix = ".shared"

func (l *Log) getSharedPath(number uint64) string {
	return l.config.FS.PathJoin(l.config.Directory, fmt.Sprintf("%010d%s", number, sharedSuffix))
}

// GetDiskBytes returns the size of the segment's files.
func (s Segment) GetDiskBytes() uint64 { return s.Size + s.sharedBytes }

// measureFile includes the space that the file's writer has preallocated and not used.
func measureFile(file vfs.File) (uint64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	const blockBytes = 512
	if status, hasBlocks := info.Sys().(*syscall.Stat_t); hasBlocks {
		return uint64(max(info.Size(), status.Blocks*blockBytes)), nil
	}
	return uint64(info.Size()), nil
}

// ShareFile opens a segment of SharedBlobs for the file at path, whose written bytes must never change.
// It returns false if the file cannot be linked. The stream must have no open segment.
func (l *Log) ShareFile(path string, sourceNumber uint32) (isShared bool, err error) {
	l.creationMutex.Lock()
	defer l.creationMutex.Unlock()
	number := l.takeNumberLocked()
	fs, sharedPath := l.config.FS, l.getSharedPath(number)
	if fs.Link(path, sharedPath) != nil {
		return false, nil // The file is gone or on another file system, so the caller copies its blobs.
	}
	failpoint.Reach("datalog/after-link")
	shared, err := fs.Open(sharedPath, vfs.RandomReadsOption)
	if err != nil {
		return false, errors.Join(err, fs.Remove(sharedPath))
	}
	segment := Segment{Number: number, Stream: SharedBlobs, SourceNumber: sourceNumber}
	if err := l.createHeadLocked(segment, shared); err != nil {
		return false, errors.Join(err, shared.Close(), fs.Remove(sharedPath))
	}
	return true, nil
}

// CloseSharedSegment closes the open segment of SharedBlobs, if there is one. Its shared file must be complete.
func (l *Log) CloseSharedSegment() error {
	head := l.heads[SharedBlobs]
	if head == nil {
		return nil
	}
	sharedBytes, err := measureFile(head.shared)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	head.IsOpen, head.sharedBytes, l.heads[SharedBlobs] = false, sharedBytes, nil
	if head.Size > 0 {
		l.mutex.Unlock()
		return nil
	}
	// No manifest lists a segment without frames, so it could not be retired.
	l.segments = slices.DeleteFunc(l.segments, func(segment *segmentFile) bool { return segment == head })
	l.releaseSlotLocked(head)
	l.mutex.Unlock()
	return l.removeFiles(head)
}

// AddSharedBlob returns a pointer to value, which is durable at offset in the shared file of the frame's segment.
func (f *Frame) AddSharedBlob(offset uint32, value []byte) Pointer {
	pointer := Pointer{
		Slot: GetSlot(f.Position.Segment), Offset: offset,
		Size: uint32(len(value)), Checksum: ComputeChecksum(uint64(offset), value),
	}
	if offset >= f.lastShared.Offset {
		f.lastShared = pointer
	}
	return pointer
}

// addSharedBlobs takes a frame's lastShared.
func (s *Segment) addSharedBlobs(last Pointer) {
	if last.Size > 0 && last.Offset >= s.lastShared.Offset {
		s.lastShared, s.sharedBytes = last, uint64(last.Offset+last.Size)
	}
}

// openShared sets the shared file of a listed segment.
func (l *Log) openShared(segment *segmentFile) error {
	shared, err := l.config.FS.Open(l.getSharedPath(segment.Number), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	segment.shared = shared
	if segment.sharedBytes, err = measureFile(shared); err != nil {
		return err
	}
	return l.closeFrames(segment)
}

// closeFrames frees the descriptor of the frames of a shared segment, once they are complete and synced.
func (l *Log) closeFrames(segment *segmentFile) (err error) {
	segment.file, err = l.makeOnDemand(segment.file, l.getSegmentPath(segment.Number))
	return err
}

// checkShared requires the last blob, which a file from an earlier time or another log lacks.
func (l *Log) checkShared(segment *segmentFile) error {
	_, err := l.AppendPointer(nil, segment.lastShared)
	if errors.Is(err, safefile.ErrCorrupt) {
		return fmt.Errorf("%w: %s lacks its last blob: %w", safefile.ErrMixedFiles, l.getSharedPath(segment.Number), err)
	}
	return err
}
