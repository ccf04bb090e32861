package statemachine

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Split gives the upper half of the shard's range to a new shard. No record
// moves, because the store's keys do not name a shard.
type Split struct {
	// Range must equal the shard's range, so that a repeated command splits once.
	Range      record.Range
	NewShardID uint64
	// Raft is the new shard's initial membership.AppliedState.
	Raft []byte
}

// GetWeight implements Command.
func (*Split) GetWeight() uint64 { return 0 }

// GetSize implements Command.
func (s *Split) GetSize() int { return len(s.Raft) + 32 }

func (s *Split) appendTo(buffer []byte) []byte {
	buffer = append(buffer, splitKind)
	for _, value := range []uint64{s.Range.First, s.Range.Last, s.NewShardID} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return wire.AppendBytes(buffer, s.Raft)
}

func readSplit(decoder *wire.Decoder) *Split {
	return &Split{
		Range:      record.Range{First: decoder.ReadUint64(), Last: decoder.ReadUint64()},
		NewShardID: decoder.ReadUint64(),
		Raft:       append([]byte(nil), decoder.ReadBytes()...),
	}
}

func (s *Split) appliesTo(keyRange record.Range) bool {
	return s.Range == keyRange && keyRange.First != keyRange.Last
}

func (s *Split) applyTo(t *transaction) (Result, error) {
	parent := t.state
	if !s.appliesTo(parent.Range) {
		return Result{OutOfRange: true}, nil
	}
	halves := s.Range.Divide(2)
	child := NewChild(parent, s.NewShardID, halves[1], s.Raft)
	var err error
	if child.RecordCount, err = t.getView().CountRecords(halves[1]); err != nil {
		return Result{}, err
	}
	*parent = *NarrowParent(parent, halves[0].Last)
	parent.Splits = append(parent.Splits, store.SplitEntry{Index: parent.AppliedIndex, Term: t.entryTerm})
	parent.RecordCount -= child.RecordCount
	if invariant.Expensive && invariant.Cluster != nil {
		invariant.Cluster.RecordSplit(parent.ID, parent.AppliedIndex, t.entryTerm, child.ID)
	}
	if t.config.IsMember(s.Raft) {
		t.commit.Child = child
		return Result{}, nil
	}
	t.commit.Abandoned = &child.Range
	if t.config.OnAbandon != nil {
		t.config.OnAbandon(parent.Range)
	}
	return Result{}, nil
}

// NewChild returns the state of a shard that takes keyRange from parent. The caller sets its RecordCount.
func NewChild(parent *store.ShardState, id uint64, keyRange record.Range, raftState []byte) *store.ShardState {
	child := parent.Clone()
	// The new group has its own log indexes and terms.
	child.ID, child.Range, child.Raft, child.AppliedIndex, child.ClockTerm = id, keyRange, raftState, 0, 0
	child.Ancestors = append(child.Ancestors, store.Ancestor{ShardID: parent.ID, LastSequence: parent.Sequence})
	child.Splits = nil
	for i := range child.Purges {
		child.Purges[i].DeletedCount, child.Purges[i].FailedCount = 0, 0
	}
	openGeneration(child)
	return child
}

// NarrowParent returns the state of parent without the keys above lastHash. The caller sets its RecordCount.
func NarrowParent(parent *store.ShardState, lastHash uint64) *store.ShardState {
	narrowed := parent.Clone()
	if lastHash != parent.Range.Last {
		narrowed.Range.Last = lastHash
		openGeneration(narrowed)
	}
	return narrowed
}
