package request

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/wire"
)

// A token is base64url of: its format, the cluster ID, its content and a CRC-32.
// Each kind of token, and each version of one, has its own format.
const (
	backupCursorFormat = 0x81
	changeCursorFormat = 0x82
)

func encodeToken(format byte, clusterID uint64, content []byte) string {
	data := append(binary.BigEndian.AppendUint64([]byte{format}, clusterID), content...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// decodeToken passes the content of text to read, which must consume all of it.
func decodeToken(format byte, clusterID uint64, text string, read func(*wire.Decoder)) error {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if end := len(data) - crc32.Size; err == nil && end > 0 && data[0] == format && crc32.ChecksumIEEE(data[:end]) == binary.BigEndian.Uint32(data[end:]) {
		decoder := wire.NewDecoder(data[1:end])
		if decoder.ReadUint64() != clusterID {
			return newInvalidError("cursor is %.32q, which another cluster returned", text)
		}
		if read(&decoder); decoder.Err() == nil && !decoder.HasMore() {
			return nil
		}
	}
	return newInvalidError("cursor is %.32q, expected the unchanged cursor of an earlier response to this call", text)
}

// BackupCursor is a position in a snapshot that one node holds.
type BackupCursor struct {
	Node, LeaseID        uint64
	LastHash, MaxVersion uint64
	// After is the last key returned, or the zero Key.
	After record.Key
}

// Encode returns the text that ParseBackupCursor reads.
func (c BackupCursor) Encode(clusterID uint64) string {
	var content []byte
	for _, value := range []uint64{c.Node, c.LeaseID, c.LastHash, c.MaxVersion} {
		content = binary.BigEndian.AppendUint64(content, value)
	}
	return encodeToken(backupCursorFormat, clusterID, append(content, c.After[:]...))
}

// ParseBackupCursor is the inverse of BackupCursor.Encode.
func ParseBackupCursor(clusterID uint64, text string) (cursor BackupCursor, err error) {
	err = decodeToken(backupCursorFormat, clusterID, text, func(decoder *wire.Decoder) {
		cursor = BackupCursor{decoder.ReadUint64(), decoder.ReadUint64(), decoder.ReadUint64(), decoder.ReadUint64(), record.ReadKey(decoder)}
	})
	return cursor, err
}

// ChangePosition says that a consumer has every change in Range up to Sequence.
type ChangePosition struct {
	Range    record.Range
	Sequence uint64
}

// ChangeCursor is a consumer's position in every shard.
type ChangeCursor struct {
	// Positions are in key order and cover all keys.
	Positions []ChangePosition
	// Next is the index of the position to read first, so that none is starved.
	Next int
}

// Encode returns the text that ParseChangeCursor reads.
func (c ChangeCursor) Encode(clusterID uint64) string {
	content := binary.AppendUvarint(nil, uint64(c.Next))
	for _, position := range c.Positions {
		content = binary.AppendUvarint(binary.BigEndian.AppendUint64(content, position.Range.Last), position.Sequence)
	}
	return encodeToken(changeCursorFormat, clusterID, content)
}

// ParseChangeCursor is the inverse of ChangeCursor.Encode.
func ParseChangeCursor(clusterID uint64, text string, maxPositionCount int) (cursor ChangeCursor, err error) {
	err = decodeToken(changeCursorFormat, clusterID, text, func(decoder *wire.Decoder) {
		next := decoder.ReadUvarint()
		for first, isComplete := uint64(0), false; !isComplete && decoder.Err() == nil; {
			position := ChangePosition{record.Range{First: first, Last: decoder.ReadUint64()}, decoder.ReadUvarint()}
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
