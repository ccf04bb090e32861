package request

import (
	"encoding/binary"
	"hash/fnv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	cursorVersion  = 1
	maxCursorBytes = 256 << 10
)

// Cursor is where the next page of a query starts.
//
// Its text is base64url of: a version byte, the query's fingerprint, the
// position, the resolution of any "$text", the watermarks, and a CRC-32 of all of these.
type Cursor struct {
	// Position is that of the last record returned.
	Position record.Position
	// Watermarks are those of the first page. An index that is behind them could
	// hold an unchanged record at an outdated position.
	Watermarks []*peerpb.Watermark
}

// computeFingerprint hashes what must stay the same from page to page.
func (q *Query) computeFingerprint() uint64 {
	header := binary.BigEndian.AppendUint64(nil, q.clusterID)
	header = binary.BigEndian.AppendUint16(header, uint16(q.Order.Field))
	hash := fnv.New64a()
	hash.Write(wire.AppendBool(wire.AppendBool(header, q.Order.HasField), q.Order.Descending))
	hash.Write(q.Order.EncodeExtension())
	hash.Write(q.EncodedFilter)
	hash.Write(q.TextFilter.appendIdentity(nil, lagboundv1.TextKey))
	return hash.Sum64()
}

// EncodeCursor returns the text that continues q at cursor.
func (q *Query) EncodeCursor(cursor Cursor) string {
	data := binary.BigEndian.AppendUint64([]byte{cursorVersion}, q.computeFingerprint())
	data = q.TextFilter.appendResolution(cursor.Position.Append(data))
	for _, watermark := range cursor.Watermarks {
		data = binary.BigEndian.AppendUint64(data, watermark.GetRange().GetFirst())
		data = binary.BigEndian.AppendUint64(data, watermark.GetRange().GetLast())
		data = binary.AppendUvarint(data, watermark.GetSequence())
	}
	return encodeWithChecksum(data)
}

func (q *Query) decodeCursor(schema *record.Schema, text string) (*Cursor, error) {
	if len(text) > maxCursorBytes {
		return nil, newTooLargeError("cursor", len(text), maxCursorBytes)
	}
	data, ok := decodeWithChecksum(text)
	if !ok {
		return nil, newMalformedCursorError(text)
	}
	decoder := wire.NewDecoder(data)
	if version := decoder.ReadUint8(); version != cursorVersion {
		return nil, newInvalidError("cursor has version %d, expected %d: restart from the first page", version, cursorVersion)
	}
	if decoder.ReadUint64() != q.computeFingerprint() {
		return nil, newInvalidError(
			"cursor %.64q belongs to another filter, order_by or cluster, expected those of the first page", text)
	}
	cursor := &Cursor{Position: record.ReadPosition(&decoder)}
	q.TextFilter.readResolution(schema, &decoder)
	for decoder.HasMore() {
		keyRange := &peerpb.Range{First: decoder.ReadUint64(), Last: decoder.ReadUint64()}
		cursor.Watermarks = append(cursor.Watermarks, &peerpb.Watermark{Range: keyRange, Sequence: decoder.ReadUvarint()})
	}
	if decoder.Err() != nil || !hasOrderTypes(schema, q.Order, cursor.Position) {
		return nil, newMalformedCursorError(text)
	}
	return cursor, nil
}

func newMalformedCursorError(text string) error {
	return newInvalidError("cursor %.64q is malformed, expected the next_cursor of an earlier page", text)
}
