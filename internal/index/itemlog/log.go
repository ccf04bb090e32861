// Package itemlog saves an array of numbered items incrementally, as a log of their versions.
//
// Each checkpoint appends the items that have changed. It also refreshes some unchanged ones: a cursor cycles through
// the array, at a speed that is proportional to the garbage that the changes produce. A segment file is obsolete once
// the cursor has passed all of its items, so compaction reads nothing and needs no location per item.
//
// A segment is a sequence of frames, which are read from its end. Fixed-size integers are little-endian.
//
//	frame: items, checkpoint sequence u32, length of the items u32, CRC-32C u32
//	item:  varint difference from the previous number, uvarint of twice the length plus 1 if it changed, content
//
// The checksum is seeded with the segment's ID and the frame's offset. The caller stores the Log in a manifest.
// IDs are random and bytes that a manifest covers never change, so files from different times either
// hold exactly that manifest's items or fail to load.
package itemlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	trailerBytes = 12
	// A frame ends with the item that reaches targetFrameBytes.
	targetFrameBytes = 64 << 10
	maxFrameBytes    = 2 * targetFrameBytes
	// A cursor is its count of completed cycles times cycleLength, plus the number of the next item.
	cycleLength = 1 << 32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Items that extend the array have their own segments. They are consecutive and cause no refresh, so in other
// segments they would outlast the cursor's passage by up to a cycle, and add a copy of the array to the log.
const (
	replacingKind = iota
	extendingKind
	segmentKindCount
)

type segment struct {
	id   uint64
	size int64
	// obsoleteAt is the cursor at which all of the segment's items have been written again.
	obsoleteAt uint64
}

func (s *segment) getName() string { return fmt.Sprintf("%016x.items", s.id) }

func (s *segment) computeChecksum(offset int64, data []byte) uint32 {
	return crc32.Update(uint32(s.id)+uint32(offset), castagnoli, data)
}

type state struct {
	segments  []segment
	itemCount int
	cursor    uint64
	// refreshDebt is the number of items by which the cursor has yet to advance.
	refreshDebt int
	// tailIDs holds, for each kind of segment, the ID of one whose file is no longer than its size, or 0.
	tailIDs [segmentKindCount]uint64
}

func (s *state) getSize() (size int64) {
	for _, segment := range s.segments {
		size += segment.size
	}
	return size
}

// Log lists the segments of one array. Its zero value is empty. It is not safe for concurrent use.
type Log struct {
	committed, pending state
	// sweep is that of pending.
	sweep sweep
}

// GetItemCount returns the length of the array in the last committed checkpoint.
func (l *Log) GetItemCount() int { return l.committed.itemCount }

// NeedsRefresh reports whether another checkpoint would advance the cursor, even without changes.
func (l *Log) NeedsRefresh() bool { return l.committed.refreshDebt > 0 }

// AppendPending appends the state after a successful Write, for ReadLog.
func (l *Log) AppendPending(buffer []byte) []byte {
	s := &l.pending
	buffer = wire.AppendUvarints(buffer, uint64(s.itemCount), s.cursor, uint64(s.refreshDebt), uint64(len(s.segments)))
	for _, segment := range s.segments {
		buffer = wire.AppendUvarints(buffer, segment.id, uint64(segment.size), segment.obsoleteAt)
	}
	return buffer
}

// Commit reports that the output of AppendPending is durable. It precedes ChangeSet.RemoveSealed.
func (l *Log) Commit() {
	l.sweep.commit(l.pending.itemCount)
	l.committed, l.sweep = l.pending, sweep{}
}

// ReadLog reads the output of AppendPending.
func ReadLog(decoder *wire.Decoder) Log {
	readSize := func() int {
		value := decoder.ReadUvarint()
		if value > math.MaxInt32 {
			decoder.Fail()
			return 0
		}
		return int(value)
	}
	s := state{itemCount: readSize(), cursor: decoder.ReadUvarint(), refreshDebt: readSize()}
	if s.cursor%cycleLength >= uint64(max(1, s.itemCount)) {
		decoder.Fail()
	}
	for range decoder.ReadListLength(3) {
		s.segments = append(s.segments, segment{
			id: decoder.ReadUvarint(), size: int64(readSize()), obsoleteAt: decoder.ReadUvarint(),
		})
	}
	return Log{committed: s}
}

// Directory holds the segments of several logs, and no other file.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (d Directory) getPath(s *segment) string { return d.FS.PathJoin(d.Path, s.getName()) }

// RemoveUnlisted removes the files that are not committed segments of logs.
func (d Directory) RemoveUnlisted(logs ...*Log) error { return d.RemoveUnlistedExcept(nil, logs) }

// RemoveUnlistedExcept is RemoveUnlisted that also keeps the subdirectories in keptNames.
func (d Directory) RemoveUnlistedExcept(keptNames []string, logs []*Log) error {
	isListed := map[string]bool{}
	for _, name := range keptNames {
		isListed[name] = true
	}
	for _, log := range logs {
		for _, segment := range log.committed.segments {
			isListed[segment.getName()] = true
		}
	}
	names, err := d.FS.List(d.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !isListed[name] {
			failpoint.Reach("checkpoint/before-remove")
			err = errors.Join(err, d.FS.RemoveAll(d.FS.PathJoin(d.Path, name)))
		}
	}
	return err
}
