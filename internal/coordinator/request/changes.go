package request

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	maxChangeWait     = 30 * time.Second
	maxPartitionCount = 1024
)

// Changes is a validated ReadChangesRequest.
type Changes struct {
	Cursor ChangeCursor
	Limit  int
	Wait   time.Duration
}

// ParseChanges validates message. Without a cursor, the result has one position for all keys.
func ParseChanges(
	clusterID uint64, message *lagboundv1.ReadChangesRequest, maxPositionCount int,
) (changes Changes, err error) {
	if changes.Limit, err = parseCount("limit", message.Limit, record.MaxResultCount, record.MaxResultCount); err != nil {
		return changes, err
	}
	if changes.Wait = time.Duration(message.WaitMs) * time.Millisecond; changes.Wait > maxChangeWait {
		return changes, newInvalidError("wait_ms is %d, expected at most %d", message.WaitMs, maxChangeWait.Milliseconds())
	}
	if message.Cursor != "" {
		changes.Cursor, err = parseChangeCursor(clusterID, message.Cursor, maxPositionCount)
	} else {
		changes.Cursor.Partition, changes.Cursor.Positions = wholeFeed, []ChangePosition{{Range: record.FullRange}}
		if message.WithExisting {
			changes.Cursor.Positions[0].CopiedKey = make([]byte, record.KeySize)
		}
	}
	if err != nil || message.Partition == nil {
		return changes, err
	}
	partition := Partition{uint64(message.Partition.Index), uint64(message.Partition.Count)}
	if err := partition.validate(); err != nil {
		return changes, err
	}
	if current := changes.Cursor.Partition; message.Cursor != "" && partition != current {
		return changes, newInvalidError("partition has index %d and count %d, but cursor has %d and %d",
			partition.Index, partition.Count, current.Index, current.Count)
	}
	changes.Cursor.Partition = partition
	return changes, nil
}

// Partition holds the key hashes h for which h * Count / 2^64 rounds down to Index.
type Partition struct{ Index, Count uint64 }

var wholeFeed = Partition{Count: 1}

func (p Partition) validate() error {
	if p.Count == 0 || p.Count > maxPartitionCount {
		return newInvalidError("partition.count is %d, expected 1 to %d", p.Count, maxPartitionCount)
	}
	if p.Index >= p.Count {
		return newInvalidError("partition.index is %d, expected 0 to %d", p.Index, p.Count-1)
	}
	return nil
}

// GetRange returns the partition's key hashes.
func (p Partition) GetRange() record.Range {
	keyRange := record.FullRange
	// The low word rounds the quotient up.
	keyRange.First, _ = bits.Div64(p.Index, p.Count-1, p.Count)
	if p.Index+1 < p.Count {
		next, _ := bits.Div64(p.Index+1, p.Count-1, p.Count)
		keyRange.Last = next - 1
	}
	return keyRange
}

// ChangePosition says that a consumer has every change in Range up to Sequence.
type ChangePosition struct {
	// Range is that of a shard, and may exceed the cursor's partition.
	Range    record.Range
	Sequence uint64
	// Epoch is that of the change at Sequence. It is 0 for a change from before the shard's first epoch.
	Epoch uint64
	// CopiedKey is empty, or the record.Key above which the consumer has yet to get the existing records.
	// It gets no change to those keys before that.
	CopiedKey []byte
}

// AwaitsCopy reports whether the consumer has yet to get the first existing record of Range, and so needs no change in it.
func (p ChangePosition) AwaitsCopy() bool {
	if len(p.CopiedKey) == 0 {
		return false
	}
	copiedKey := record.Key(p.CopiedKey)
	return copiedKey == record.Key{} || copiedKey.Hash() < p.Range.First
}

// ChangeCursor is a consumer's position in every shard of a partition.
type ChangeCursor struct {
	Partition Partition
	// Positions are consecutive in key order, and cover Partition.
	Positions []ChangePosition
	// Next is the index of the position to read first, so that none is starved.
	Next int
}

// IsSelective reports whether the cursor omits changes.
func (c ChangeCursor) IsSelective() bool { return c.Partition.Count > 1 || c.IsCopying() }

// IsCopying reports whether the consumer has yet to get some of the existing records.
func (c ChangeCursor) IsCopying() bool {
	return slices.ContainsFunc(c.Positions, func(position ChangePosition) bool { return len(position.CopiedKey) > 0 })
}

// ListReadOrder returns the indexes of Positions in the order in which a page reads them. Existing records fill any page,
// so the shards that are copied come first, and those that await the copy last. Few shards are then partly
// copied at a time, and the position of each one keeps up with its log.
func (c ChangeCursor) ListReadOrder() []int {
	var copied, copying, awaiting []int
	for i := range c.Positions {
		switch index := (c.Next + i) % len(c.Positions); {
		case len(c.Positions[index].CopiedKey) == 0:
			copied = append(copied, index)
		case c.Positions[index].AwaitsCopy():
			awaiting = append(awaiting, index)
		default:
			copying = append(copying, index)
		}
	}
	return slices.Concat(copied, copying, awaiting)
}

// Encode returns the text that parseChangeCursor reads, in the oldest format that holds the cursor.
func (c ChangeCursor) Encode(clusterID uint64) string {
	format, content := byte(changeCursorFormat), binary.AppendUvarint(nil, uint64(c.Next))
	if c.IsSelective() {
		format = selectiveChangeCursorFormat
		content = wire.AppendUvarints(content, c.Partition.Index, c.Partition.Count, c.Positions[0].Range.First)
	} else if slices.ContainsFunc(c.Positions, func(position ChangePosition) bool { return position.Epoch != 0 }) {
		format = epochChangeCursorFormat
	}
	for _, position := range c.Positions {
		content = binary.AppendUvarint(binary.BigEndian.AppendUint64(content, position.Range.Last), position.Sequence)
		if format != changeCursorFormat {
			content = binary.BigEndian.AppendUint64(content, position.Epoch)
		}
		if format == selectiveChangeCursorFormat {
			content = wire.AppendBytes(content, position.CopiedKey)
		}
	}
	return encodeToken(format, clusterID, content)
}

// parseChangeCursor is the inverse of ChangeCursor.Encode.
func parseChangeCursor(clusterID uint64, text string, maxPositionCount int) (cursor ChangeCursor, err error) {
	format := byte(changeCursorFormat)
	if data, isValid := decodeWithChecksum(text); isValid &&
		(data[0] == epochChangeCursorFormat || data[0] == selectiveChangeCursorFormat) {
		format = data[0]
	}
	err = decodeToken(format, clusterID, text, func(decoder *wire.Decoder) {
		next, first := decoder.ReadUvarint(), uint64(0)
		if cursor.Partition = wholeFeed; format == selectiveChangeCursorFormat {
			cursor.Partition, first = Partition{decoder.ReadUvarint(), decoder.ReadUvarint()}, decoder.ReadUvarint()
		}
		if cursor.Partition.validate() != nil || first > cursor.Partition.GetRange().First {
			decoder.Fail()
			return
		}
		for isComplete := false; !isComplete && decoder.Err() == nil; {
			position := readChangePosition(decoder, format, first)
			if len(cursor.Positions) == maxPositionCount {
				decoder.Fail()
			}
			cursor.Positions = append(cursor.Positions, position)
			first, isComplete = position.Range.Last+1, position.Range.Last >= cursor.Partition.GetRange().Last
		}
		cursor.Next = int(next % uint64(max(len(cursor.Positions), 1)))
	})
	return cursor, err
}

func readChangePosition(decoder *wire.Decoder, format byte, first uint64) ChangePosition {
	position := ChangePosition{Range: record.Range{First: first, Last: decoder.ReadUint64()}, Sequence: decoder.ReadUvarint()}
	if format != changeCursorFormat {
		position.Epoch = decoder.ReadUint64()
	}
	if format == selectiveChangeCursorFormat {
		position.CopiedKey = append(position.CopiedKey, decoder.ReadBytes()...)
	}
	if position.Range.Last < first || len(position.CopiedKey) != 0 && len(position.CopiedKey) != record.KeySize {
		decoder.Fail()
	}
	return position
}
