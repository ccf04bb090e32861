package datalog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each start closes the open segments, and retained changes can keep the cleaner from merging them.
// So only maxOpenSmallSegments of those below 1/smallSegmentDivisor of a full one keep a file descriptor.
const (
	smallSegmentDivisor  = 8
	maxOpenSmallSegments = 16
)

// IsSmall reports whether the segment is far below segmentBytes, the size of a full one.
func (s Segment) IsSmall(segmentBytes uint64) bool {
	return s.GetDiskBytes() < segmentBytes/smallSegmentDivisor
}

// onDemandFile is a synced segment that is open only during a read. It embeds a closed file, so that writes fail.
type onDemandFile struct {
	vfs.File
	fs   vfs.FS
	path string
}

// makeOnDemand closes file, unless it is an onDemandFile already.
func (l *Log) makeOnDemand(file vfs.File, path string) (vfs.File, error) {
	if _, isOnDemand := file.(onDemandFile); isOnDemand {
		return file, nil
	}
	return onDemandFile{file, l.config.FS, path}, file.Close()
}

func (f onDemandFile) ReadAt(data []byte, offset int64) (int, error) {
	file, err := f.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return 0, err
	}
	size, err := file.ReadAt(data, offset)
	if closeError := file.Close(); closeError != nil {
		err = errors.Join(err, closeError)
	}
	return size, err
}

func (onDemandFile) Prefetch(_, _ int64) error { return nil }
func (onDemandFile) Close() error              { return nil }
