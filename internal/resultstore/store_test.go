package resultstore

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactDeletedFreesOnlyTheDeletedGroups(t *testing.T) {
	const resultCount, valueBytes = 1000, 1000
	s, err := Open(Config{
		FS: vfs.NewMem(), Directory: "/results", MemtableBytes: 4 << 20, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	for _, group := range []byte{1, 2} {
		for i := range resultCount {
			require.NoError(t, s.Restore(Key{0: group, 30: byte(i >> 8), 31: byte(i)}, make([]byte, valueBytes)))
		}
		require.NoError(t, s.Flush())
	}
	require.NoError(t, s.DeleteGroups([]Group{{1}}))
	require.NoError(t, s.CompactDeleted(t.Context()))
	require.InEpsilon(t, resultCount*valueBytes, s.db.Metrics().BlobFiles.LiveSize, 0.1)
	groups, err := s.ListGroups()
	require.NoError(t, err)
	require.Equal(t, []Group{{2}}, groups)
}
