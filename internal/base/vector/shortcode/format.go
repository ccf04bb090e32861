package shortcode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// All numbers are little-endian.
//
//	code:    norm f64, weight f32, scale f32, errorNorm f32, hash u32, prefixOffsets 2 u16, sourceStep u16,
//	         anchorID u16, levels
//	anchors: for each but the origin: step f64, parentID u16, and the int8 components
const (
	anchorHeaderBytes = 10
	// maxNorm exceeds the length of any finite point or anchor.
	maxNorm = vector.MaxDimensions * math.MaxFloat32
	// maxFactor exceeds the magnitude of any length in multiples of a norm.
	maxFactor = 1e6
)

// AppendCode appends the serialized code of slot, which has GetSlotBytes, to buffer.
func (t *Table) AppendCode(buffer []byte, slot uint32) []byte {
	code := t.GetCode(slot)
	buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(code.norm))
	for _, value := range [...]float32{code.weight, code.scale, code.errorNorm} {
		buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, code.hash)
	for _, value := range [...]half{code.prefixOffsets[0], code.prefixOffsets[1], code.sourceStep, half(code.anchorID)} {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(value))
	}
	return append(buffer, code.levels...)
}

// ParseCode validates the output of AppendCode. The result aliases data.
func (t *Table) ParseCode(data []byte) (Code, error) {
	if len(data) != GetSlotBytes(t.dimensions) {
		return Code{}, fmt.Errorf("code has %d bytes, expected %d", len(data), GetSlotBytes(t.dimensions))
	}
	order := binary.LittleEndian
	f := factors{
		norm: math.Float64frombits(order.Uint64(data)), weight: math.Float32frombits(order.Uint32(data[8:])),
		scale: math.Float32frombits(order.Uint32(data[12:])), errorNorm: math.Float32frombits(order.Uint32(data[16:])),
		hash: order.Uint32(data[20:]), prefixOffsets: [...]half{half(order.Uint16(data[24:])), half(order.Uint16(data[26:]))},
		sourceStep: half(order.Uint16(data[28:])), anchorID: AnchorID(order.Uint16(data[30:])),
	}
	if int(f.anchorID) >= t.GetAnchorCount() {
		return Code{}, fmt.Errorf("code has anchor %d, expected less than %d", f.anchorID, t.GetAnchorCount())
	}
	if !(f.norm >= 0 && f.norm <= maxNorm) {
		return Code{}, fmt.Errorf("code has norm %v, expected 0 to %v", f.norm, maxNorm)
	}
	for _, magnitude := range [...]float64{
		math.Abs(float64(f.weight)), float64(f.scale), float64(f.errorNorm), f.sourceStep.expand(),
		math.Abs(f.prefixOffsets[0].expand()), math.Abs(f.prefixOffsets[1].expand()),
	} {
		if !(magnitude >= 0 && magnitude <= maxFactor) {
			return Code{}, fmt.Errorf("code has the factor %v, expected 0 to %v", magnitude, maxFactor)
		}
	}
	return Code{levels: data[factorBytes:], factors: f}, nil
}

// AppendAnchors appends the serialized anchors. Serialized codes need the anchors of the same or a later moment.
func (t *Table) AppendAnchors(buffer []byte) []byte {
	for id, a := range t.anchors.factors.Items[1:t.GetAnchorCount()] {
		buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(a.step))
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(a.parentID))
		buffer = append(buffer, t.getAnchorComponents(AnchorID(id+1))...)
	}
	return buffer
}

// ParseAnchors reads the output of AppendAnchors into a new table.
func (t *Table) ParseAnchors(data []byte) error {
	size := anchorHeaderBytes + t.length
	if len(data)%size != 0 {
		return fmt.Errorf("anchors have %d bytes, expected a multiple of %d", len(data), size)
	}
	for ; len(data) > 0; data = data[size:] {
		step, parentID := math.Float64frombits(binary.LittleEndian.Uint64(data)), binary.LittleEndian.Uint16(data[8:])
		components, id := data[anchorHeaderBytes:size], t.GetAnchorCount()
		if !(step > 0 && step <= maxNorm) {
			return fmt.Errorf("anchor %d has step %v, expected a positive value up to %v", id, step, maxNorm)
		}
		if int(parentID) >= id || t.anchors.factors.Items[parentID].depth == maxAnchorDepth {
			return fmt.Errorf("anchor %d has parent %d, expected an earlier one below depth %d", id, parentID, maxAnchorDepth)
		}
		if index := bytes.IndexByte(components, 0x80); index >= 0 {
			return fmt.Errorf("component %d of anchor %d is -128, expected at least -127", index, id)
		}
		if err := t.addAnchor(AnchorID(parentID), components, step); err != nil {
			return err
		}
	}
	return nil
}
