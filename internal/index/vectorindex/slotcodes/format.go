package slotcodes

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

// A table of int8 codes writes exactly the formats of vector.CodeTable, which release 0.5.0 reads. Any other writes these:
//
//	code:     see shortcode.Table.AppendCode for a slot below Format.ShortLimit. Its length differs from an int8 code's.
//	manifest: see vector.CodeTable.AppendCenters, then shortFormat u8, ShortLimit u32, see shortcode.Table.AppendAnchors
const shortFormat = 2

// AppendCode appends the serialized code of slot to buffer.
func (t *Table) AppendCode(buffer []byte, slot uint32) []byte {
	if t.IsSlotShort(slot) {
		return t.short.AppendCode(buffer, slot)
	}
	return t.int8Codes.AppendCode(buffer, slot)
}

// ParseCode validates the output of AppendCode, and stores it in slot. It skips an int8 code that a conversion has
// superseded.
func (e *Encoder) ParseCode(slot uint32, data []byte) (isStored bool, _ error) {
	t := e.table
	if !t.IsSlotShort(slot) {
		if err := t.int8Codes.ParseCode(&e.int8Code, data); err != nil {
			return false, err
		}
		t.int8Codes.SetCode(slot, &e.int8Code)
		return true, nil
	}
	if len(data) == t.int8Codes.GetSerializedSize() {
		return false, nil
	}
	code, err := t.short.ParseCode(data)
	if err != nil {
		return false, err
	}
	t.short.SetCode(slot, &code)
	t.raiseMaxNorm(slot)
	return true, nil
}

// AppendManifest appends the centers and the anchors. Serialized codes need those of the same or a later moment, and
// the same Format.ShortLimit.
func (t *Table) AppendManifest(buffer []byte) []byte {
	buffer = t.int8Codes.AppendCenters(buffer)
	if limit := t.shortLimit.Load(); limit > 0 {
		buffer = t.short.AppendAnchors(binary.LittleEndian.AppendUint32(append(buffer, shortFormat), limit))
	}
	return buffer
}

// ParseManifest reads the output of AppendManifest into a new table.
func (t *Table) ParseManifest(data []byte) (err error) {
	reader := bytes.NewBuffer(data)
	if err := t.int8Codes.ReadCenters(reader); err != nil || reader.Len() == 0 {
		return err
	}
	var header struct {
		Format     uint8
		ShortLimit uint32
	}
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return fmt.Errorf("code format: %w", err)
	}
	if header.Format != shortFormat {
		return fmt.Errorf("code format is %d, expected %d", header.Format, shortFormat)
	}
	if limit := header.ShortLimit; limit == 0 || limit != AllSlots && int(limit) > t.maxSlots {
		return fmt.Errorf("%d slots have 4-bit codes, expected 1 to %d", limit, t.maxSlots)
	}
	if t.short, err = shortcode.NewTable(t.budget, t.metric, t.dimensions, t.maxSlots); err != nil {
		return err
	}
	t.CommitConversion(header.ShortLimit)
	return t.short.ParseAnchors(reader.Bytes())
}
