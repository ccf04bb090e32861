package datalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/failpoint"
	"github.com/lagbound/lagbound/internal/safefile"
	"github.com/lagbound/lagbound/internal/wire"
)

const (
	manifestName  = "manifest"
	segmentSuffix = ".segment"
)

// The manifest is the number and size of each segment, as uvarints. Its version
// also covers the frames.
var manifestFormat = safefile.Format{Name: "data-log-manifest", Version: 1}

// ErrSyncFailed reports a failed sync of a segment. The kernel may have dropped
// the data, so every later Sync fails too.
var ErrSyncFailed = errors.New("the data log could not be synced")

func (c Config) writeManifest(content []byte) error {
	return safefile.WriteBytes(c.FS, c.FS.PathJoin(c.Directory, manifestName), manifestFormat, content)
}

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
		return fmt.Errorf("%w: %s has segments, but the files that describe them are missing", safefile.ErrCorrupt, config.Directory)
	}
	return config.writeManifest(nil)
}

// Open opens a log as it was at the last Sync.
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
	manifestPath := fs.PathJoin(l.config.Directory, manifestName)
	content, err := safefile.ReadBytes(fs, manifestPath, manifestFormat)
	if err != nil {
		return err
	}
	// The process may have stopped between the manifest's rename and this sync.
	if err := safefile.SyncDirectory(fs, l.config.Directory); err != nil {
		return err
	}
	listed := map[string]bool{manifestPath: true}
	for decoder := wire.NewDecoder(content); decoder.HasMore(); {
		segment := &segmentFile{Segment: Segment{Number: decoder.ReadUvarint(), Size: decoder.ReadUvarint()}}
		if decoder.Err() != nil {
			return fmt.Errorf("%w: %s is malformed", safefile.ErrCorrupt, manifestPath)
		}
		path := l.getSegmentPath(segment.Number)
		if segment.file, err = fs.Open(path, vfs.RandomReadsOption); err != nil {
			return err
		}
		l.segments, files[GetSlot(segment.Number)], listed[path] = append(l.segments, segment), segment.file, true
		info, err := segment.file.Stat()
		if err != nil {
			return err
		}
		if uint64(info.Size()) < segment.Size {
			return fmt.Errorf("%w: %s has %d bytes, expected at least %d", safefile.ErrCorrupt, path, info.Size(), segment.Size)
		}
		segment.syncedSize, l.end = segment.Size, Position{segment.Number, segment.Size}
	}
	l.synced = l.end
	names, err := fs.List(l.config.Directory)
	for _, name := range names {
		if path := fs.PathJoin(l.config.Directory, name); !listed[path] {
			err = errors.Join(err, fs.Remove(path))
		}
	}
	return err
}

// Sync makes the frames before end durable, with the retirements that they
// allow. Successive calls must not decrease end.
func (l *Log) Sync(end Position) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncError != nil {
		return l.syncError
	}
	var manifest []byte
	var unlisted []*segmentFile
	files, segments := l.copySegments()
	for i, segment := range segments {
		if segment.Number == end.Segment {
			segment.Size = end.Offset
		}
		switch file := files[i]; {
		case segment.Number > end.Segment || file.isUnlisted:
		case segment.IsRetired() && !end.IsBefore(segment.RetiredAt):
			unlisted = append(unlisted, file)
		default:
			if file.syncedSize < segment.Size {
				if err := file.file.SyncData(); err != nil {
					return l.failSyncLocked(err)
				}
				file.syncedSize = segment.Size
			}
			manifest = binary.AppendUvarint(binary.AppendUvarint(manifest, segment.Number), segment.Size)
		}
	}
	if end == l.synced && len(unlisted) == 0 {
		return nil
	}
	if end.Segment != l.synced.Segment {
		if err := safefile.SyncDirectory(l.config.FS, l.config.Directory); err != nil {
			return l.failSyncLocked(err)
		}
	}
	failpoint.Reach("datalog/before-manifest")
	if err := l.config.writeManifest(manifest); err != nil {
		return err
	}
	l.synced = end
	for _, file := range unlisted {
		file.isUnlisted = true
	}
	return nil
}

func (l *Log) failSyncLocked(err error) error {
	l.syncError = fmt.Errorf("%w: %w", ErrSyncFailed, err)
	return l.syncError
}

// StartWriteback asks the kernel to write the appended data, so that the next
// Sync has little to write and does not delay other files' syncs.
func (l *Log) StartWriteback() error {
	const pageBytes = 4096
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	files, segments := l.copySegments()
	for i, segment := range segments {
		// The last page is left alone, because an append would wait for its write.
		if size := segment.Size / pageBytes * pageBytes; size > files[i].syncedSize {
			if _, err := files[i].file.SyncTo(int64(size)); err != nil {
				return l.failSyncLocked(err)
			}
		}
	}
	return nil
}
