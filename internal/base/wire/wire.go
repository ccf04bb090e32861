// Package wire holds the primitives of Lagbound's binary encodings: varints,
// length-prefixed byte strings and a bounds-checked decoder.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that no encoder produces.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendUvarints appends each value as an unsigned varint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Decoder reads values from a byte slice without copying. After the first
// failure every method returns a zero value and Err returns ErrMalformed.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a decoder positioned at the start of data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// HasMore reports whether unread bytes remain.
func (d *Decoder) HasMore() bool { return len(d.data) > 0 }

// Remaining returns the unread bytes without consuming them.
func (d *Decoder) Remaining() []byte { return d.data }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.data, d.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if any read failed or unread bytes remain.
func (d *Decoder) Finish() error {
	if d.HasMore() {
		return ErrMalformed
	}
	return d.Err()
}

// ReadFixed reads size bytes.
func (d *Decoder) ReadFixed(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.Fail()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// ReadBytes reads a length-prefixed byte string.
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadUvarint()) }

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if value := d.ReadFixed(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadBool reads a value written by AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadUint8() != 0 }

// ReadUint64 reads eight big-endian bytes.
func (d *Decoder) ReadUint64() uint64 {
	if value := d.ReadFixed(8); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadVarint reads a signed varint.
func (d *Decoder) ReadVarint() int64 {
	value := d.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the length of a list whose elements take at least one byte
// each, so that a corrupt length cannot cause a large allocation.
func (d *Decoder) ReadCount() int { return d.ReadListLength(1) }

// ReadListLength is ReadCount for elements of at least elementBytes each.
func (d *Decoder) ReadListLength(elementBytes int) int {
	count := d.ReadUvarint()
	if count > uint64(len(d.data)/elementBytes) {
		d.Fail()
		return 0
	}
	return int(count)
}
