package resultstore

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLookupOfAnAbsentKeyReadsBoundedBytesWhenFiltersExceedTheCache(t *testing.T) {
	const resultCount, lookupCount, maxBytesPerLookup = 300_000, 500, 128 << 10
	s, err := Open(Config{
		FS: vfs.NewMem(), Directory: "/results", MemtableBytes: 1 << 20, CacheBytes: 16 << 10,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	newKey := func(index uint64) (key Key) {
		random := rand.NewPCG(index, 1)
		binary.BigEndian.PutUint64(key[16:], random.Uint64())
		binary.BigEndian.PutUint64(key[24:], random.Uint64())
		return key
	}
	result := []byte("result")
	for index := range uint64(resultCount) {
		require.NoError(t, s.Restore(newKey(index), result))
	}
	start, end := Group{}.getBounds()
	require.NoError(t, s.db.Compact(t.Context(), start, end, false))

	reader := s.NewReader()
	defer func() { require.NoError(t, reader.Close()) }()
	for index := range uint64(lookupCount) {
		value, err := reader.Get(newKey(resultCount + index))
		require.NoError(t, err)
		require.Nil(t, value)
	}
	stats := reader.iterator.Stats().InternalStats
	bytesPerLookup := int(stats.BlockBytes-stats.BlockBytesInCache) / lookupCount
	t.Logf("a lookup read %d bytes", bytesPerLookup)
	require.Positive(t, bytesPerLookup)
	require.LessOrEqual(t, bytesPerLookup, maxBytesPerLookup)

	for index := uint64(0); index < resultCount; index += resultCount / lookupCount {
		value, err := reader.Get(newKey(index))
		require.NoError(t, err)
		require.Equal(t, result, value)
	}
}
