package request

import (
	"encoding/binary"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const maxChangeWait = 30 * time.Second

// Changes is a validated ReadChangesRequest.
type Changes struct {
	Cursor ChangeCursor
	Limit  int
	Wait   time.Duration
}

// ParseChanges validates message. Without a cursor, the result has one position for all keys.
func ParseChanges(clusterID uint64, message *lagboundv1.ReadChangesRequest, maxPositionCount int) (changes Changes, err error) {
	if changes.Limit, err = parseCount("limit", message.Limit, record.MaxResultCount, record.MaxResultCount); err != nil {
		return changes, err
	}
	if changes.Wait = time.Duration(message.WaitMs) * time.Millisecond; changes.Wait > maxChangeWait {
		return changes, newInvalidError("wait_ms is %d, expected at most %d", message.WaitMs, maxChangeWait.Milliseconds())
	}
	if message.Cursor == "" {
		changes.Cursor.Positions = []ChangePosition{{Range: record.FullRange}}
		return changes, nil
	}
	changes.Cursor, err = parseChangeCursor(clusterID, message.Cursor, maxPositionCount)
	return changes, err
}

// ChangePosition says that a consumer has every change in Range up to Sequence.
type ChangePosition struct {
	Range    record.Range
	Sequence uint64
	// Epoch is that of the change at Sequence. It is 0 for a change from before the shard's first epoch.
	Epoch uint64
}

// ChangeCursor is a consumer's position in every shard.
type ChangeCursor struct {
	// Positions are in key order and cover all keys.
	Positions []ChangePosition
	// Next is the index of the position to read first, so that none is starved.
	Next int
}

// Encode returns the text that parseChangeCursor reads. Release 0.5.0 reads it too, unless a position has an epoch.
func (c ChangeCursor) Encode(clusterID uint64) string {
	format := byte(changeCursorFormat)
	if slices.ContainsFunc(c.Positions, func(position ChangePosition) bool { return position.Epoch != 0 }) {
		format = epochChangeCursorFormat
	}
	content := binary.AppendUvarint(nil, uint64(c.Next))
	for _, position := range c.Positions {
		content = binary.AppendUvarint(binary.BigEndian.AppendUint64(content, position.Range.Last), position.Sequence)
		if format == epochChangeCursorFormat {
			content = binary.BigEndian.AppendUint64(content, position.Epoch)
		}
	}
	return encodeToken(format, clusterID, content)
}

// parseChangeCursor is the inverse of ChangeCursor.Encode.
func parseChangeCursor(clusterID uint64, text string, maxPositionCount int) (cursor ChangeCursor, err error) {
	format := byte(changeCursorFormat)
	if data, isValid := decodeWithChecksum(text); isValid && data[0] == epochChangeCursorFormat {
		format = epochChangeCursorFormat
	}
	err = decodeToken(format, clusterID, text, func(decoder *wire.Decoder) {
		next := decoder.ReadUvarint()
		for first, isComplete := uint64(0), false; !isComplete && decoder.Err() == nil; {
			position := ChangePosition{Range: record.Range{First: first, Last: decoder.ReadUint64()}}
			position.Sequence = decoder.ReadUvarint()
			if format == epochChangeCursorFormat {
				position.Epoch = decoder.ReadUint64()
			}
			if position.Range.Last < first || len(cursor.Positions) == maxPositionCount {
				decoder.Fail()
			}
			cursor.Positions = append(cursor.Positions, position)
			first, isComplete = position.Range.Last+1, position.Range.Last == record.FullRange.Last
		}
		cursor.Next = int(next % uint64(max(len(cursor.Positions), 1)))
	})
	return cursor, err
}
