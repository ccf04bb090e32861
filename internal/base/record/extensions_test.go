package record

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/wire"
)

func TestEncodingsWithoutExtensionsAreThoseOfVersion4(t *testing.T) {
	fields := Fields{}.Append(1, NewInt64(7))
	stored := Record{Version: 5, HasEmbedding: true, ID: []byte("a"), Fields: fields, Payload: []byte("1")}
	require.Equal(t, "0501016102050e31", hex.EncodeToString(stored.Append(nil)))
	put := Operation{Kind: Put, ID: stored.ID, Fields: fields, Payload: stored.Payload}
	require.Equal(t, "01"+hex.EncodeToString(put.Key[:])+"01610002050e000131", hex.EncodeToString(put.Append(nil)))
}

func TestExtensionsSurviveEncoding(t *testing.T) {
	parts := Parts{}.Append(TextPart, nil).Append(NewPartID(1<<28-1, Float16Embedding), []byte{1, 2})
	for _, extensions := range []Extensions{
		{Parts: parts}, {SourceVersion: 1<<63 - 1}, {Parts: parts, SourceVersion: 1, TextVersion: 2, ProtectedPart: 35},
		{ProtectedPart: 35, Increments: Fields{}.Append(1, NewInt64(-1))},
	} {
		stored := Record{Version: 5, ID: []byte("a"), Payload: []byte("1"), Extensions: extensions}
		decoded, err := DecodeRecord(stored.Append(nil))
		require.NoError(t, err)
		require.Equal(t, extensions, decoded.Extensions)
		require.Equal(t, stored.Payload, decoded.Payload)
		require.False(t, decoded.HasEmbedding)

		patch := Operation{Kind: Patch, Upsert: true, ID: stored.ID, Extensions: extensions}
		decoder := wire.NewDecoder(patch.Append(nil))
		decodedPatch := ReadOperation(&decoder)
		require.NoError(t, decoder.Finish())
		require.Equal(t, extensions, decodedPatch.Extensions)
		require.True(t, decodedPatch.Upsert && decodedPatch.NeedsVersion5())
	}
}

func TestUnknownExtensionIsRefused(t *testing.T) {
	_, err := DecodeRecord([]byte{5, extensionFlagLimit, 1, 'a', 0})
	require.ErrorIs(t, err, wire.ErrMalformed)
}
