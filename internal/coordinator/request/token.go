package request

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// A token is base64url of: its format, the cluster ID, its content and a CRC-32.
// Each kind of token, and each version of one, has its own format.
const (
	backupCursorFormat = 0x81
	changeCursorFormat = 0x82
	searchCursorFormat = 0x84
	// epochChangeCursorFormat adds an epoch to each position of changeCursorFormat.
	epochChangeCursorFormat = 0x85
	// selectiveChangeCursorFormat adds a partition, and a copied key to each position, to epochChangeCursorFormat.
	selectiveChangeCursorFormat = 0x86
	// exampleSearchCursorFormat adds the embedding of like_id to searchCursorFormat.
	exampleSearchCursorFormat = 0x90
)

func encodeToken(format byte, clusterID uint64, content []byte) string {
	return encodeWithChecksum(append(binary.BigEndian.AppendUint64([]byte{format}, clusterID), content...))
}

func hasTokenFormat(text string, format byte) bool {
	data, ok := decodeWithChecksum(text)
	return ok && data[0] == format
}

// decodeToken passes the content of text to read, which must consume all of it.
func decodeToken(format byte, clusterID uint64, text string, read func(*wire.Decoder)) error {
	if data, ok := decodeWithChecksum(text); ok && data[0] == format {
		decoder := wire.NewDecoder(data[1:])
		if decoder.ReadUint64() != clusterID {
			return newInvalidError("cursor is %.32q, which another cluster returned", text)
		}
		if read(&decoder); decoder.Finish() == nil {
			return nil
		}
	}
	return newInvalidError("cursor is %.32q, expected the unchanged cursor of an earlier response to this call", text)
}

// encodeWithChecksum returns base64url of data and its CRC-32.
func encodeWithChecksum(data []byte) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// decodeWithChecksum is the inverse of encodeWithChecksum. It reports false if text is
// malformed or has no data.
func decodeWithChecksum(text string) (_ []byte, ok bool) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	size := len(data) - crc32.Size
	if err != nil || size < 1 || crc32.ChecksumIEEE(data[:size]) != binary.BigEndian.Uint32(data[size:]) {
		return nil, false
	}
	return data[:size], true
}
