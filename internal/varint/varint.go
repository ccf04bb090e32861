// Package varint encodes and decodes sequences of unsigned varints and
// length-prefixed byte strings.
package varint

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports a truncated or overlong value.
var ErrMalformed = errors.New("truncated or malformed varint data")

// Append appends each value to buffer.
func Append(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends the length of data and then data to buffer.
func AppendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// Reader decodes a byte slice. After the first error every read returns zero.
type Reader struct {
	// Unread is the input that remains.
	Unread []byte
	// Err is nil or ErrMalformed.
	Err error
}

// ReadUint returns the next value.
func (r *Reader) ReadUint() uint64 {
	value, size := binary.Uvarint(r.Unread)
	if size <= 0 {
		*r = Reader{Err: ErrMalformed}
		return 0
	}
	r.Unread = r.Unread[size:]
	return value
}

// ReadCount returns the next value as the number of items that follow. Each
// item takes at least itemBytes, so the count is safe to allocate for.
func (r *Reader) ReadCount(itemBytes int) int {
	count := r.ReadUint()
	if count > uint64(len(r.Unread)/itemBytes) {
		*r = Reader{Err: ErrMalformed}
		return 0
	}
	return int(count)
}

// ReadBytes returns the next byte string, which aliases the input.
func (r *Reader) ReadBytes() []byte {
	size := r.ReadCount(1)
	data := r.Unread[:size:size]
	r.Unread = r.Unread[size:]
	return data
}

// Finish returns ErrMalformed if a read failed or input remains.
func (r *Reader) Finish() error {
	if len(r.Unread) > 0 {
		return ErrMalformed
	}
	return r.Err
}
