package slotcodes

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// A table of int8 codes writes exactly the formats of vector.CodeTable. One of 4-bit codes writes these:
//
//	code:     hash u32, then see shortcode.Table.AppendCode
//	manifest: see vector.CodeTable.AppendCenters, then shortFormat u8, then see shortcode.Table.AppendAnchors
//
// It also reads int8 codes, which have another length. A checkpoint keeps those until its log is refreshed.
const (
	shortFormat = 1
	hashBytes   = 4
)

// AppendCode appends the serialized code of slot to buffer.
func (t *Table) AppendCode(buffer []byte, slot uint32) []byte {
	if t.short == nil {
		return t.int8Codes.AppendCode(buffer, slot)
	}
	return t.short.AppendCode(binary.LittleEndian.AppendUint32(buffer, t.short.hashes.Items[slot]), slot)
}

// ParseCode validates the output of AppendCode, and copies it into code, which must not come from GetCode.
func (t *Table) ParseCode(code *Code, data []byte) error {
	if t.short != nil && len(data) == hashBytes+t.short.GetSerializedSize() {
		code.shortHash = binary.LittleEndian.Uint32(data)
		return t.short.ParseCode(&code.short, data[hashBytes:])
	}
	err := t.int8Codes.ParseCode(&code.int8Code, data)
	if err == nil && t.short != nil {
		t.convertCode(t.short, code, &code.int8Code)
	}
	return err
}

// AppendManifest appends the centers and the anchors. Serialized codes need those of the same or a later moment.
func (t *Table) AppendManifest(buffer []byte) []byte {
	buffer = t.int8Codes.AppendCenters(buffer)
	if t.short == nil {
		return buffer
	}
	return t.short.AppendAnchors(append(buffer, shortFormat))
}

// ParseManifest reads the output of AppendManifest into a new table.
func (t *Table) ParseManifest(data []byte) (err error) {
	reader := bytes.NewBuffer(data)
	if err := t.int8Codes.ReadCenters(reader); err != nil || reader.Len() == 0 {
		return err
	}
	if format := reader.Next(1)[0]; format != shortFormat {
		return fmt.Errorf("code format is %d, expected %d", format, shortFormat)
	}
	if t.short, err = t.newShortTable(); err != nil {
		return err
	}
	return t.short.ParseAnchors(reader.Bytes())
}
