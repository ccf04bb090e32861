package datalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

const segmentSuffix = ".segment"

// Create makes an empty log. It returns safefile.ErrCorrupt rather than replace
// a log that has segments.
func Create(config Config) error {
	if err := safefile.CreateDirectory(config.FS, config.Directory); err != nil {
		return err
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }) {
		return fmt.Errorf("%w: %s has segments, but the files that describe them are missing",
			safefile.ErrCorrupt, config.Directory)
	}
	return config.writeManifest(&manifest{})
}

// Open opens a log as it was at the last Sync, and begins an epoch. The caller must call
// RemoveUnlisted before it appends.
func Open(config Config) (*Log, error) {
	l := &Log{config: config}
	l.SetSegmentBytes(config.SegmentBytes)
	if err := l.openSegments(); err != nil {
		return nil, errors.Join(classifyError(err), l.Close())
	}
	return l, nil
}

func (l *Log) openSegments() error {
	fs, files := l.config.FS, map[Slot]vfs.File{}
	l.files.Store(&files)
	stored, err := l.config.readManifest()
	if err != nil {
		return err
	}
	// The process may have stopped between the manifest's rename and this sync.
	if err := safefile.SyncDirectory(fs, l.config.Directory); err != nil {
		return err
	}
	smallCount := 0
	for _, segment := range stored.segments {
		opened, err := l.openSegment(segment, &smallCount)
		if err != nil {
			return err
		}
		files[GetSlot(segment.Number)] = opened.getValueFile()
		if segment.Stream == MainStream {
			l.end = segment.getEnd()
		}
		if last := segment.lastShared; last.Size > 0 {
			l.Prefetch(last.Slot, last.Offset, int(last.Size))
		} else {
			l.Prefetch(GetSlot(segment.Number), uint32(segment.Size-frameTrailerBytes), frameTrailerBytes)
		}
	}
	for _, segment := range l.segments {
		if err := l.checkSegment(segment); err != nil {
			return err
		}
	}
	l.manifest.Store(stored)
	l.synced, l.lastNumber, l.history = l.end, stored.lastNumber, slices.Clone(stored.history)
	l.history.BeginEpoch()
	return nil
}

// openSegment adds a listed segment to l.segments, and counts it in smallCount if it is small.
func (l *Log) openSegment(segment Segment, smallCount *int) (_ *segmentFile, err error) {
	opened, path := &segmentFile{Segment: segment, syncedSize: segment.Size}, l.getSegmentPath(segment.Number)
	if opened.file, err = l.config.FS.Open(path, vfs.RandomReadsOption); err != nil {
		return nil, err
	}
	l.segments = append(l.segments, opened)
	valueFile := &opened.file
	if segment.Stream == SharedBlobs {
		if err := l.openShared(opened); err != nil {
			return nil, err
		}
		valueFile, path = &opened.shared, l.getSharedPath(segment.Number)
	}
	if opened.IsSmall(l.config.SegmentBytes) {
		if *smallCount++; *smallCount > maxOpenSmallSegments {
			*valueFile, err = l.makeOnDemand(*valueFile, path)
		}
	}
	return opened, err
}

// checkSegment requires the trailer of the last listed frame. Only one epoch appends to a
// segment, so the trailer identifies all frames before it.
func (l *Log) checkSegment(segment *segmentFile) error {
	path := l.getSegmentPath(segment.Number)
	trailer := make([]byte, frameTrailerBytes)
	if _, err := segment.file.ReadAt(trailer, int64(segment.Size)-frameTrailerBytes); err != nil {
		return fmt.Errorf("read the end of %s, which must have at least %d bytes: %w", path, segment.Size, err)
	}
	if segment.epoch != 0 && !bytes.Equal(trailer, appendTrailer(nil, segment.epoch, segment.getEnd())) {
		return fmt.Errorf("%w: %s has no frame of epoch %016x that ends at offset %d",
			safefile.ErrMixedFiles, path, segment.epoch, segment.Size)
	}
	if segment.Stream == SharedBlobs {
		return l.checkShared(segment)
	}
	return nil
}

// RemoveUnlisted deletes the files that the manifest does not list. It is separate from Open
// so that the caller can first refuse a manifest that is older than the segments.
func (l *Log) RemoveUnlisted() error {
	fs, isListed := l.config.FS, map[string]bool{l.config.getManifestPath(): true}
	for _, segment := range l.ListSegments() {
		isListed[l.getSegmentPath(segment.Number)] = true
		isListed[l.getSharedPath(segment.Number)] = segment.Stream == SharedBlobs
	}
	names, err := fs.List(l.config.Directory)
	for _, name := range names {
		if path := fs.PathJoin(l.config.Directory, name); !isListed[path] {
			err = errors.Join(err, fs.Remove(path))
		}
	}
	return err
}
