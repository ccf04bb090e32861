package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// ShardState is everything that a replica stores besides records, changes and
// saved results. Apart from Raft and Splits, it is the same on all replicas at one
// AppliedIndex. It is immutable once shared.
type ShardState struct {
	ID    uint64
	Range record.Range
	// AppliedIndex is the Raft index of the last applied command. Raft is an
	// encoded membership.AppliedState, which may be a few commands older.
	AppliedIndex uint64
	Raft         []byte
	// Sequence numbers the last change, and Version is the highest version given
	// out. Both halves of a split continue them.
	Sequence uint64
	Version  uint64
	// Weight sums the admission weight of all applied commands, and of the list elements that they removed.
	Weight      uint64
	RecordCount uint64
	// ClockMillis sums the elapsed times that leaders have logged, and ClockTerm
	// is the term of the last leader to log one.
	ClockMillis uint64
	ClockTerm   uint64
	// Generations hold the saved results, oldest first. The last one is open.
	Generations []Generation
	// Ancestors are the shards that this one was split from, oldest first.
	Ancestors []Ancestor
	// Purges is in order of ID. A purge that is absent and has an ID of at most
	// PurgeFloor is finished.
	Purges     []Purge
	PurgeFloor uint64
	// Splits are the entries of this shard's log that have split it, oldest first. Release 0.3.0 records none.
	Splits []SplitEntry
	// Branches are the last maxBranchCount, oldest first. Only log entries of version 4 add one.
	Branches []Branch
	// Epochs has the epoch of each change, and VersionEpoch is that of the last version that a write or purge took.
	Epochs        EpochTable
	VersionEpoch  uint64
	EmbeddingDrop EmbeddingDrop
	Markers       MarkerTable
	// LogicalTypes covers the fields of the shard's values. Only log entries of version 6 extend it.
	LogicalTypes record.LogicalTypeTable
}

// SplitEntry identifies a Raft log entry that split a shard.
type SplitEntry struct{ Index, Term uint64 }

// splitsTag starts version 1 of an encoded SplitEntry. It differs from every digestVersion.
const splitsTag = 0x81

// Generation is a group of saved results or delete markers that expire together. The halves of a
// split share the generations that were closed by it.
type Generation struct {
	ShardID, Number uint64
	// OpenedAtMillis is a value of ShardState.ClockMillis.
	OpenedAtMillis uint64
}

func (g Generation) getResultKey(key record.Key) (result resultstore.Key) {
	// All markers follow all saved results, so that few tables and compactions have both.
	binary.BigEndian.PutUint64(result[:], g.ShardID|g.Number&markerGenerationBit)
	binary.BigEndian.PutUint64(result[8:], g.Number)
	copy(result[16:], key[:])
	return result
}

// listResultSpans returns the keys of the shard's saved results and delete markers. Of a generation that is shared with
// other shards, it has all saved results, and the markers in the shard's range.
func (s *ShardState) listResultSpans() (spans []resultstore.Span) {
	for _, generation := range s.Generations {
		spans = append(spans, generation.getResultKey(record.Key{}).GetGroup().GetSpan())
	}
	for _, generation := range s.Markers.Generations {
		spans = append(spans, generation.getSpan(s.Range))
	}
	return spans
}

// listResultGroups returns the groups that hold the saved results and delete markers of states.
func listResultGroups(states ...*ShardState) (groups []resultstore.Group) {
	for _, state := range states {
		for _, span := range state.listResultSpans() {
			groups = append(groups, span.First.GetGroup())
		}
	}
	return groups
}

// Ancestor says that the changes up to LastSequence are in another shard's log.
type Ancestor struct{ ShardID, LastSequence uint64 }

// Purge is a shard's progress in one purge or update job.
type Purge struct {
	ID uint64
	// Cursor is the last key examined, or the zero Key before the first.
	Cursor record.Key
	Done   bool
	// DeletedCount counts the records that the job has deleted or patched.
	DeletedCount uint64
	// FailedCount counts the matches that the patch of an update could not apply to.
	FailedCount uint64
}

// failedCountTag starts the index and the FailedCount of a Purge that has one.
const failedCountTag = 0x86

// logicalTypesTag starts ShardState.LogicalTypes, unless that is empty.
const logicalTypesTag = 0x87

// NewShardState returns the state of an empty shard.
func NewShardState(id uint64, keyRange record.Range) *ShardState {
	return &ShardState{ID: id, Range: keyRange, Generations: []Generation{{ShardID: id}}}
}

// Clone returns a copy that may be modified.
func (s *ShardState) Clone() *ShardState {
	clone := *s
	clone.Generations = slices.Clone(s.Generations)
	clone.Ancestors = slices.Clone(s.Ancestors)
	clone.Purges = slices.Clone(s.Purges)
	clone.Splits = slices.Clone(s.Splits)
	clone.Branches = slices.Clone(s.Branches)
	clone.Markers.Generations = slices.Clone(s.Markers.Generations)
	return &clone
}

// GetPurge returns the progress of purge id, which may not have begun.
func (s *ShardState) GetPurge(id uint64) Purge {
	for _, purge := range s.Purges {
		if purge.ID == id {
			return purge
		}
	}
	return Purge{ID: id, Done: id <= s.PurgeFloor}
}

// listLogs returns the change logs that hold the shard's history, oldest first.
func (s *ShardState) listLogs() []Ancestor {
	return append(slices.Clip(s.Ancestors), Ancestor{ShardID: s.ID, LastSequence: s.Sequence})
}

func (s *ShardState) listScalars() []*uint64 {
	return []*uint64{
		&s.ID, &s.Range.First, &s.Range.Last, &s.AppliedIndex, &s.Sequence, &s.Version,
		&s.Weight, &s.RecordCount, &s.ClockMillis, &s.ClockTerm, &s.PurgeFloor,
	}
}

func (s *ShardState) encode() []byte {
	if s.Epochs == (EpochTable{}) {
		return s.encodeWithoutEpochs()
	}
	return s.Epochs.appendTo(append(s.encodeWithoutEpochs(), epochTableTag))
}

func (s *ShardState) encodeWithoutEpochs() []byte {
	buffer := wire.AppendBytes(make([]byte, 0, 256), s.Raft)
	for _, scalar := range s.listScalars() {
		buffer = wire.AppendUvarints(buffer, *scalar)
	}
	buffer = wire.AppendUvarints(buffer, uint64(len(s.Generations)))
	for _, generation := range s.Generations {
		buffer = wire.AppendUvarints(buffer, generation.ShardID, generation.Number, generation.OpenedAtMillis)
	}
	buffer = wire.AppendUvarints(buffer, uint64(len(s.Ancestors)))
	for _, ancestor := range s.Ancestors {
		buffer = wire.AppendUvarints(buffer, ancestor.ShardID, ancestor.LastSequence)
	}
	buffer = wire.AppendUvarints(buffer, uint64(len(s.Purges)))
	for _, purge := range s.Purges {
		buffer = wire.AppendUvarints(buffer, purge.ID, purge.DeletedCount)
		buffer = wire.AppendBool(append(buffer, purge.Cursor[:]...), purge.Done)
	}
	for _, split := range s.Splits {
		buffer = wire.AppendUvarints(append(buffer, splitsTag), split.Index, split.Term)
	}
	for _, branch := range s.Branches {
		buffer = wire.AppendUvarints(append(buffer, branchTag), branch.AfterSequence, branch.Offset, branch.VersionGap)
	}
	buffer = s.EmbeddingDrop.appendTo(buffer)
	buffer = s.Markers.Append(buffer)
	for i, purge := range s.Purges {
		if purge.FailedCount > 0 {
			buffer = wire.AppendUvarints(append(buffer, failedCountTag), uint64(i), purge.FailedCount)
		}
	}
	if s.LogicalTypes != "" {
		buffer = wire.AppendBytes(append(buffer, logicalTypesTag), []byte(s.LogicalTypes))
	}
	if s.VersionEpoch != 0 {
		buffer = binary.BigEndian.AppendUint64(append(buffer, versionEpochTag), s.VersionEpoch)
	}
	return buffer
}

// skipTag consumes the next byte if it equals tag, and reports whether it did.
func skipTag(decoder *wire.Decoder, tag byte) bool {
	return decoder.Err() == nil && decoder.HasMore() && decoder.Remaining()[0] == tag && decoder.ReadUint8() == tag
}

func decodeShardState(data []byte) (*ShardState, error) {
	decoder := wire.NewDecoder(data)
	return readShardState(&decoder)
}

func readShardState(decoder *wire.Decoder) (*ShardState, error) {
	state := &ShardState{Raft: slices.Clone(decoder.ReadBytes())}
	for _, scalar := range state.listScalars() {
		*scalar = decoder.ReadUvarint()
	}
	for range decoder.ReadCount() {
		state.Generations = append(state.Generations, Generation{
			decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint(),
		})
	}
	for range decoder.ReadCount() {
		state.Ancestors = append(state.Ancestors, Ancestor{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	for range decoder.ReadCount() {
		state.Purges = append(state.Purges, Purge{
			ID: decoder.ReadUvarint(), DeletedCount: decoder.ReadUvarint(),
			Cursor: record.ReadKey(decoder), Done: decoder.ReadBool(),
		})
	}
	for skipTag(decoder, splitsTag) {
		state.Splits = append(state.Splits, SplitEntry{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	for skipTag(decoder, branchTag) {
		state.Branches = append(state.Branches, Branch{decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	state.EmbeddingDrop = readEmbeddingDrop(decoder)
	state.Markers = readMarkerTable(decoder)
	for skipTag(decoder, failedCountTag) {
		if index := decoder.ReadUvarint(); index < uint64(len(state.Purges)) {
			state.Purges[index].FailedCount = decoder.ReadUvarint()
		} else {
			decoder.Fail()
		}
	}
	if skipTag(decoder, logicalTypesTag) {
		state.LogicalTypes = record.LogicalTypeTable(decoder.ReadBytes())
	}
	if skipTag(decoder, versionEpochTag) {
		state.VersionEpoch = decoder.ReadUint64()
	}
	if skipTag(decoder, epochTableTag) {
		state.Epochs = readEpochTable(decoder)
	}
	if decoder.Err() != nil || len(state.Generations) == 0 || state.Range.First > state.Range.Last {
		return nil, fmt.Errorf("%w: the state of shard %d is malformed", ErrCorrupt, state.ID)
	}
	return state, nil
}
