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
		path := l.getSegmentPath(segment.Number)
		file, err := fs.Open(path, vfs.RandomReadsOption)
		if err != nil {
			return err
		}
		if segment.IsSmall(l.config.SegmentBytes) {
			if smallCount++; smallCount > maxOpenSmallSegments {
				if err := file.Close(); err != nil {
					return err
				}
				file = onDemandFile{file, fs, path}
			}
		}
		l.segments = append(l.segments, &segmentFile{Segment: segment, file: file, syncedSize: segment.Size})
		files[GetSlot(segment.Number)] = file
		if segment.Stream == MainStream {
			l.end = segment.getEnd()
		}
		l.Prefetch(GetSlot(segment.Number), uint32(segment.Size-frameTrailerBytes), frameTrailerBytes)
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
	return nil
}

// RemoveUnlisted deletes the files that the manifest does not list. It is separate from Open
// so that the caller can first refuse a manifest that is older than the segments.
func (l *Log) RemoveUnlisted() error {
	fs, isListed := l.config.FS, map[string]bool{l.config.getManifestPath(): true}
	for _, segment := range l.ListSegments() {
		isListed[l.getSegmentPath(segment.Number)] = true
	}
	names, err := fs.List(l.config.Directory)
	for _, name := range names {
		if path := fs.PathJoin(l.config.Directory, name); !isListed[path] {
			err = errors.Join(err, fs.Remove(path))
		}
	}
	return err
}
