package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// EntryOverheadBytes estimates the heap that an entry takes beside its data.
const EntryOverheadBytes = 160

// EntryID identifies an entry.
type EntryID struct{ Index, Term uint64 }

// State is a replica's identity and Raft hard state.
type State struct {
	ReplicaID          uint64
	Term, Vote, Commit uint64
	// IsRemoved marks a tombstone: no replica ID up to ReplicaID may return.
	IsRemoved bool
	// IsFenced marks a replica whose log is kept but must not be used.
	IsFenced bool
}

// PositionBytes is the memory that each entry of the log takes.
const PositionBytes = 12

// position locates an entry's record.
type position struct{ segment, offset, size uint32 }

// GroupLog is one group's view of a Log, and implements the read methods of
// raft.Storage. It reflects a write slightly before the write is durable, and
// the entries of a write may be read only once its Done is called.
type GroupLog struct {
	log *Log
	id  uint64

	mutex sync.Mutex
	state State
	// base is the entry before the first.
	base      EntryID
	positions []position
	// termStarts holds the first entry of each term that differs from base's.
	termStarts []EntryID
	// earlierTerms is the history of the terms before base's.
	earlierTerms History
	// cache is sorted by index and may have gaps.
	cache []*raftpb.Entry
}

// GetState returns the latest stored state.
func (g *GroupLog) GetState() State {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state
}

// SetState durably stores state.
func (g *GroupLog) SetState(state State) error {
	return g.log.appendAndWait(Write{Group: g, State: state})
}

// GetBounds returns the entry before the first, and the last entry.
func (g *GroupLog) GetBounds() (base, last EntryID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.base, EntryID{g.getLastIndex(), g.getTerm(g.getLastIndex())}
}

// Reset durably discards all entries, restarts the log after base, and stores
// state.
func (g *GroupLog) Reset(state State, base EntryID) error {
	return g.log.appendAndWait(Write{Group: g, State: state, base: &base})
}

// FirstIndex implements raft.Storage.
func (g *GroupLog) FirstIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.base.Index + 1, nil
}

// LastIndex implements raft.Storage.
func (g *GroupLog) LastIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getLastIndex(), nil
}

// Term implements raft.Storage.
func (g *GroupLog) Term(index uint64) (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index < g.base.Index {
		return 0, raft.ErrCompacted
	}
	if index > g.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return g.getTerm(index), nil
}

// placeholderData backs the data of every placeholder. Nothing reads or writes
// it, so it takes no resident memory.
var placeholderData [4 << 20]byte

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.GetData()) > 0 && &entry.GetData()[0] == &placeholderData[0]
}

// CountLoaded returns the number of entries before the first placeholder.
func CountLoaded(entries []*raftpb.Entry) int {
	if index := slices.IndexFunc(entries, isPlaceholder); index >= 0 {
		return index
	}
	return len(entries)
}

// Entries implements raft.Storage. A damaged entry gives ErrCorrupt.
func (g *GroupLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := g.PeekEntries(low, high, maxBytes)
	if err == nil {
		err = g.LoadEntries(entries)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// PeekEntries is Entries without disk reads. For an uncached entry it returns a
// placeholder, which has only the entry's index, term and approximate size.
func (g *GroupLog) PeekEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if low <= g.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > g.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	entries := make([]*raftpb.Entry, 0, min(max(high, low)-low, 64))
	cached := g.cache[g.searchCache(low):]
	for index, size := low, uint64(0); index < high; index++ {
		location := g.positions[index-g.base.Index-1]
		if size += uint64(location.size) + EntryOverheadBytes; size > maxBytes && index > low {
			break
		}
		if len(cached) > 0 && cached[0].GetIndex() == index {
			entries, cached = append(entries, cached[0]), cached[1:]
			continue
		}
		data := placeholderData[:min(int(location.size), len(placeholderData))]
		entries = append(entries, NewEntry(EntryID{index, g.getTerm(index)}, raftpb.EntryNormal, data))
	}
	return entries, nil
}

// LoadEntries replaces the placeholders among entries. It returns
// raft.ErrCompacted if one has left the log, and ErrCorrupt if one is damaged.
func (g *GroupLog) LoadEntries(entries []*raftpb.Entry) error {
	for i, entry := range entries {
		if !isPlaceholder(entry) {
			continue
		}
		loaded, err := g.readEntry(EntryID{entry.GetIndex(), entry.GetTerm()})
		if err != nil {
			return fmt.Errorf("read entry %d of group %d: %w", entry.GetIndex(), g.id, err)
		}
		entries[i] = loaded
	}
	return nil
}

func (g *GroupLog) findPosition(id EntryID) (position, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if id.Index <= g.base.Index || id.Index > g.getLastIndex() || g.getTerm(id.Index) != id.Term {
		return position{}, raft.ErrCompacted
	}
	return g.positions[id.Index-g.base.Index-1], nil
}

func (g *GroupLog) readEntry(id EntryID) (*raftpb.Entry, error) {
	g.log.readMutex.RLock()
	defer g.log.readMutex.RUnlock()
	location, err := g.findPosition(id)
	if err != nil {
		return nil, err
	}
	data := make([]byte, location.size)
	if err := g.log.findSegment(location.segment).readAt(data, int64(location.offset)); err != nil {
		return nil, err
	}
	end := len(data) - checksumBytes
	if crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch at offset %d of segment %d", ErrCorrupt, location.offset, location.segment)
	}
	stored, err := readRecord(new(wire.NewDecoder(data)))
	if err != nil || stored.owner != g.id || stored.id != id {
		return nil, fmt.Errorf("%w: offset %d of segment %d holds entry %+v of group %d",
			ErrCorrupt, location.offset, location.segment, stored.id, stored.owner)
	}
	return NewEntry(stored.id, stored.entryType, stored.data), nil
}

// Truncate discards the entries through index. Their disk space is reclaimed
// when the next segment starts, and until then they return after a restart.
func (g *GroupLog) Truncate(index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index <= g.base.Index || index > g.getLastIndex() {
		return
	}
	discardedCount := int(index - g.base.Index)
	g.positions = g.positions[discardedCount:]
	// A long table is not copied for each of its many truncations.
	if len(g.positions) <= max(discardedCount, retainedSegmentCount*maxSegmentEntries) {
		g.positions = slices.Clone(g.positions)
	}
	g.earlierTerms = g.appendTermEnds(g.earlierTerms, index).dropExcessTerms()
	g.base = EntryID{index, g.getTerm(index)}
	g.termStarts = slices.DeleteFunc(g.termStarts, func(start EntryID) bool { return start.Index <= index })
	g.evictRange(0, g.searchCache(index+1))
}

// searchPositions returns the number of entries in segments below number.
func (g *GroupLog) searchPositions(number uint32) int {
	return sort.Search(len(g.positions), func(i int) bool { return g.positions[i].segment >= number })
}

func (g *GroupLog) getLastIndex() uint64 { return g.base.Index + uint64(len(g.positions)) }

func (g *GroupLog) getTerm(index uint64) uint64 {
	for _, start := range slices.Backward(g.termStarts) {
		if start.Index <= index {
			return start.Term
		}
	}
	return g.base.Term
}

func (g *GroupLog) applyRecord(next record) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch next.kind {
	case recordState:
		g.state = next.state
	case recordHistory:
		g.prependHistory(next.history)
	case recordBase:
		g.base, g.positions, g.termStarts, g.earlierTerms = next.id, nil, nil, nil
		g.evictRange(0, len(g.cache))
	case recordEntry:
		index := next.id.Index
		if index <= g.base.Index || index-1 > g.getLastIndex() {
			return fmt.Errorf("%w: entry %d of group %d does not continue its log (%d, %d]",
				ErrCorrupt, index, g.id, g.base.Index, g.getLastIndex())
		}
		if index <= g.getLastIndex() {
			g.termStarts = slices.DeleteFunc(g.termStarts, func(start EntryID) bool { return start.Index >= index })
			g.evictRange(g.searchCache(index), len(g.cache))
		}
		g.positions = append(g.positions[:index-g.base.Index-1], next.position)
		if g.getTerm(index) != next.id.Term {
			g.termStarts = append(g.termStarts, next.id)
		}
	}
	return nil
}
