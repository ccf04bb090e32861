package shortcode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
)

// All numbers are little-endian.
//
//	code:    scale f32, squaredNorm f32, anchorID u16, unitBits u16, errorNormBits u16, anchorErrorBits u16, levels
//	anchors: for each but the origin: step f64, and the int8 components

// maxStep exceeds the step of any finite point or anchor.
const maxStep = 2 * math.MaxFloat32

// GetSerializedSize returns the number of bytes that AppendCode appends.
func (t *Table) GetSerializedSize() int { return factorBytes + t.length/2 }

// AppendCode appends the serialized code of slot to buffer.
func (t *Table) AppendCode(buffer []byte, slot uint32) []byte {
	code := t.GetCode(slot)
	buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(code.scale))
	buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(code.squaredNorm))
	for _, value := range [...]uint16{uint16(code.anchorID), code.unitBits, code.errorNormBits, code.anchorErrorBits} {
		buffer = binary.LittleEndian.AppendUint16(buffer, value)
	}
	return append(buffer, code.levels...)
}

// ParseCode validates the output of AppendCode, and copies it into code, which must not come from GetCode.
func (t *Table) ParseCode(code *Code, data []byte) error {
	if len(data) != t.GetSerializedSize() {
		return fmt.Errorf("code has %d bytes, expected %d", len(data), t.GetSerializedSize())
	}
	order := binary.LittleEndian
	f := factors{
		scale: math.Float32frombits(order.Uint32(data)), squaredNorm: math.Float32frombits(order.Uint32(data[4:])),
		anchorID: AnchorID(order.Uint16(data[8:])), unitBits: order.Uint16(data[10:]),
		errorNormBits: order.Uint16(data[12:]), anchorErrorBits: order.Uint16(data[14:]),
	}
	if int(f.anchorID) >= t.GetAnchorCount() {
		return fmt.Errorf("code has anchor %d, expected less than %d", f.anchorID, t.GetAnchorCount())
	}
	for _, magnitude := range [...]float64{
		float64(f.scale), float64(f.squaredNorm), f.getUnit(), expandHalf(f.errorNormBits), math.Abs(expandHalf(f.anchorErrorBits)),
	} {
		if !(magnitude >= 0 && magnitude <= maxStep) {
			return fmt.Errorf("code has the factor %v, expected 0 to %v", magnitude, maxStep)
		}
	}
	*code = Code{levels: append(code.levels[:0], data[factorBytes:]...), factors: f}
	return nil
}

// AppendAnchors appends the serialized anchors. Serialized codes need the anchors of the same or a later moment.
func (t *Table) AppendAnchors(buffer []byte) []byte {
	for id := 1; id < t.GetAnchorCount(); id++ {
		buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(t.anchors.factors.Items[id].step))
		buffer = append(buffer, t.getAnchorComponents(AnchorID(id))...)
	}
	return buffer
}

// ParseAnchors reads the output of AppendAnchors into a new table.
func (t *Table) ParseAnchors(data []byte) error {
	anchorBytes := 8 + t.length
	if len(data)%anchorBytes != 0 {
		return fmt.Errorf("anchors have %d bytes, expected a multiple of %d", len(data), anchorBytes)
	}
	for ; len(data) > 0; data = data[anchorBytes:] {
		step, components := math.Float64frombits(binary.LittleEndian.Uint64(data)), data[8:anchorBytes]
		if !(step > 0 && step <= maxStep) {
			return fmt.Errorf("anchor %d has step %v, expected a positive value up to %v", t.GetAnchorCount(), step, maxStep)
		}
		if index := bytes.IndexByte(components, 0x80); index >= 0 {
			return fmt.Errorf("component %d of anchor %d is -128, expected at least -127", index, t.GetAnchorCount())
		}
		if err := t.addAnchor(components, step); err != nil {
			return err
		}
	}
	return nil
}
