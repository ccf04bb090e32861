package store

import (
	"encoding/binary"
	"sort"

	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	// MaxEpochCount is the number of epochs that an EpochTable keeps.
	MaxEpochCount = 1024
	// An entry of an EpochTable is an epoch and the sequence of its first change.
	epochEntryBytes = 16

	// versionEpochTag and epochTableTag differ from splitsTag, branchTag and every digestVersion.
	versionEpochTag = 0x83
	epochTableTag   = 0x84
)

// EpochTable maps a shard's changes to their epochs. An epoch is the random ID of one leadership. Sequences and
// Raft terms repeat after a rollback, but a sequence together with its epoch identifies one change.
//
// The table is immutable and stays encoded, so that states share it, and a commit neither copies nor decodes it.
type EpochTable struct {
	// entries are in ascending order of sequence.
	entries string
}

func (t EpochTable) getCount() int { return len(t.entries) / epochEntryBytes }

func (t EpochTable) getEntry(index int) (epoch, firstSequence uint64) {
	entry := []byte(t.entries[index*epochEntryBytes:][:epochEntryBytes])
	return binary.BigEndian.Uint64(entry), binary.BigEndian.Uint64(entry[8:])
}

// GetLastEpoch returns the epoch of the shard's last change, or 0 if no change has one.
func (t EpochTable) GetLastEpoch() (epoch uint64) {
	if t.entries != "" {
		epoch, _ = t.getEntry(t.getCount() - 1)
	}
	return epoch
}

// FindEpoch returns the epoch of the change with sequence, which is 0 before the shard's first epoch.
// isKnown is false if the table may have dropped that epoch.
func (t EpochTable) FindEpoch(sequence uint64) (epoch uint64, isKnown bool) {
	nextIndex := sort.Search(t.getCount(), func(index int) bool {
		_, firstSequence := t.getEntry(index)
		return firstSequence > sequence
	})
	if nextIndex == 0 {
		return 0, t.getCount() < MaxEpochCount
	}
	epoch, _ = t.getEntry(nextIndex - 1)
	return epoch, true
}

// RecordChange assigns epoch to the change with sequence, which must be the shard's last.
func (t *EpochTable) RecordChange(sequence, epoch uint64) {
	if epoch == t.GetLastEpoch() {
		return
	}
	droppedCount := max(0, t.getCount()+1-MaxEpochCount)
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), sequence)
	t.entries = t.entries[droppedCount*epochEntryBytes:] + string(entry)
}

func (t EpochTable) appendTo(buffer []byte) []byte {
	return wire.AppendBytes(buffer, []byte(t.entries))
}

func readEpochTable(decoder *wire.Decoder) EpochTable {
	entries := decoder.ReadBytes()
	if len(entries)%epochEntryBytes != 0 {
		decoder.Fail()
		return EpochTable{}
	}
	return EpochTable{string(entries)}
}
