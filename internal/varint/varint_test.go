package varint

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheCompleteInputDecodes(t *testing.T) {
	data := AppendBytes(Append(nil, 1<<63), []byte("text"))
	for size := range len(data) + 2 {
		reader := Reader{Unread: append(data, 0)[:size]}
		value, text := reader.ReadUint(), reader.ReadBytes()
		if size != len(data) {
			require.ErrorIs(t, reader.Finish(), ErrMalformed)
			continue
		}
		require.NoError(t, reader.Finish())
		require.Equal(t, uint64(1<<63), value)
		require.Equal(t, "text", string(text))
	}
}
