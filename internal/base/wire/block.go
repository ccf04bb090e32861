package wire

import (
	"encoding/binary"
	"fmt"
	"io"
)

// A block is a little-endian uint32 length and that many bytes.
const blockHeaderBytes = 4

// ReadBlock reads the content of one block into a prefix of buffer, and returns that
// prefix. len(buffer), which is at least 4, is the largest length that it accepts.
func ReadBlock(reader io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:blockHeaderBytes]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(buffer)
	if length > uint32(len(buffer)) {
		return nil, fmt.Errorf("block length is %d, expected at most %d", length, len(buffer))
	}
	if _, err := io.ReadFull(reader, buffer[:length]); err != nil {
		return nil, err
	}
	return buffer[:length], nil
}
