package store

import (
	"encoding/binary"
	"iter"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// maxInlinePartBytes is the size up to which copying a part with each edit is
// cheaper than a second read.
const maxInlinePartBytes = 512

// needsBlob reports whether a value of part id with byteCount bytes is stored outside its item.
// An item has no room for the values of the parts without a fixed slot.
func (s *Store) needsBlob(id record.PartID, byteCount int) bool {
	return byteCount > s.maxInlineBytes || byteCount > 0 && !id.HasFixedSlot()
}

// PartFilter selects the parts that are read besides a record. A nil PartFilter selects none.
type PartFilter func(record.PartID) bool

func (f PartFilter) selects(id record.PartID) bool { return f != nil && f(id) }

// SelectAllParts is the PartFilter for whole records.
func SelectAllParts(record.PartID) bool { return true }

// part is one part of an item or a change. It is either value, or the blob
// at pointer, which successive items of a key share. With neither, it is absent.
type part struct {
	id      record.PartID
	value   []byte
	pointer datalog.Pointer
}

func (p *part) isBlob() bool { return p.pointer.Size > 0 }

// appendContent appends a flag, followed by the part's value or its pointer.
func (p *part) appendContent(buffer []byte) []byte {
	if buffer = wire.AppendBool(buffer, p.isBlob()); p.isBlob() {
		return p.pointer.Append(buffer)
	}
	return wire.AppendBytes(buffer, p.value)
}

func (p *part) readContent(decoder *wire.Decoder) {
	if decoder.ReadBool() {
		p.pointer = datalog.ReadPointer(decoder)
	} else if value := decoder.ReadBytes(); len(value) > 0 {
		p.value = value
	}
}

// partList is the encoded parts of an item, in ascending order of ID. It starts with the content of the two
// that have a fixed slot, even if they are absent. Each further part is its ID as a uvarint, and its content.
type partList []byte

// emptyPartList has two absent parts.
var emptyPartList = partList{0, 0, 0, 0}

// appendPart adds the part that follows those of l.
func (l partList) appendPart(next *part) partList {
	switch {
	case next.id.HasFixedSlot():
		return next.appendContent(l)
	case next.isBlob() || len(next.value) > 0:
		return next.appendContent(binary.AppendUvarint(l, uint64(next.id)))
	default:
		return l
	}
}

// all stops at malformed bytes, which the checksum of an item excludes.
func (l partList) all() iter.Seq[part] {
	return func(yield func(part) bool) {
		decoder := wire.NewDecoder(l)
		for index := record.PartID(0); decoder.HasMore(); index++ {
			next := part{id: index}
			if !index.HasFixedSlot() {
				next.id = record.PartID(decoder.ReadUvarint())
			}
			if next.readContent(&decoder); decoder.Err() != nil || !yield(next) {
				return
			}
		}
	}
}

func (l partList) findPart(id record.PartID) part {
	for stored := range l.all() {
		if stored.id == id {
			return stored
		}
	}
	return part{id: id}
}

// partValues holds the values of one item's parts. Those that were not selected are empty.
type partValues struct {
	embedding, payload []byte
	// others lists every part without a fixed slot.
	others record.Parts
	buffer []byte
}

// readParts sets values, whose memory it reuses, to the selected parts of source.
func (v *View) readParts(values *partValues, source *item, selected PartFilter) (err error) {
	*values = partValues{others: values.others[:0], buffer: values.buffer[:0]}
	for stored := range source.parts.all() {
		var value []byte
		if selected.selects(stored.id) {
			if value, err = v.readPart(&values.buffer, source.key, &stored); err != nil {
				return err
			}
		}
		switch stored.id {
		case record.EmbeddingPart:
			values.embedding = value
		case record.PayloadPart:
			values.payload = value
		default:
			values.others = values.others.Append(stored.id, value)
		}
	}
	return nil
}

// completeRecord gives the item's decoded record the values, apart from the embedding.
func (p *partValues) completeRecord(decoded *record.Record) {
	if len(p.others) > 0 {
		decoded.Parts = p.others
	}
	if p.payload != nil {
		decoded.Payload = p.payload
	}
}
