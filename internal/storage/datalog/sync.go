package datalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// ErrSyncFailed reports a failed sync of a segment. The kernel may have dropped
// the data, so every later Sync fails too.
var ErrSyncFailed = errors.New("the data log could not be synced")

// Sync makes the frames before end durable, with all blobs and the retirements that they
// allow. Successive calls must not decrease end. witnessStamp is stored with any change.
func (l *Log) Sync(end Position, witnessStamp lineage.Stamp) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncError != nil {
		return l.syncError
	}
	previous := l.manifest.Load()
	next := &manifest{witnessStamp: witnessStamp, lastRetired: previous.lastRetired, lastNumber: previous.lastNumber}
	var unlisted []*segmentFile
	files, segments := l.copySegments()
	for i, segment := range segments {
		if segment.Number == end.Segment {
			segment.Size = end.Offset
		}
		switch file := files[i]; {
		case segment.Stream == MainStream && segment.Number > end.Segment || segment.Size == 0 || file.isUnlisted:
		case segment.IsRetired() && !end.IsBefore(segment.RetiredAt):
			unlisted, next.lastNumber = append(unlisted, file), max(next.lastNumber, segment.Number)
			if segment.Stream == MainStream {
				next.lastRetired = max(next.lastRetired, segment.Number)
			}
		default:
			if file.syncedSize < segment.Size {
				if err := file.file.SyncData(); err != nil {
					return l.failSyncLocked(err)
				}
				file.syncedSize = segment.Size
			}
			if segment.Stream == SharedBlobs && !segment.IsOpen {
				if err := l.closeFrames(file); err != nil {
					return err
				}
			}
			next.segments, next.lastNumber = append(next.segments, segment), max(next.lastNumber, segment.Number)
		}
	}
	if end == l.synced && len(unlisted) == 0 {
		return nil
	}
	// Segments are created in order of number, so this also covers those that are listed later.
	if next.lastNumber != previous.lastNumber {
		if err := safefile.SyncDirectory(l.config.FS, l.config.Directory); err != nil {
			return l.failSyncLocked(err)
		}
	}
	next.history = slices.Clone(l.history)
	next.history.SetCounter(end.GetAddress())
	failpoint.Reach("datalog/before-manifest")
	if err := l.config.writeManifest(next); err != nil {
		return err
	}
	l.manifest.Store(next)
	l.synced = end
	l.mutex.Lock()
	defer l.mutex.Unlock()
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
		if size := segment.Size / pageBytes * pageBytes; size > files[i].syncedSize && !files[i].isUnlisted {
			if _, err := files[i].file.SyncTo(int64(size)); err != nil {
				return l.failSyncLocked(err)
			}
		}
	}
	return nil
}
