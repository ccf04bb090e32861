package keydir

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

func TestSorterMergesRuns(t *testing.T) {
	const runEntryCount = 2 * blockEntryCount
	for _, count := range []int{0, 1, runEntryCount - 1, runEntryCount, runEntryCount + 1, 7*runEntryCount + 5} {
		random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewMem()
		sorter := NewSorter(fs, "runs")
		sorter.runBlockCount = 2
		var expected, actual []Entry
		for range count {
			entry := Entry{Hash: random.Uint64N(2000), Location: datalog.Location(random.Uint64())}
			expected = append(expected, entry)
			require.NoError(t, sorter.Add(entry))
		}
		require.NoError(t, sorter.VisitSorted(func(entry Entry) error {
			actual = append(actual, entry)
			return nil
		}))
		slices.SortFunc(expected, Entry.Compare)
		require.Equal(t, expected, actual)
		require.NoError(t, sorter.Close())
		names, err := fs.List("")
		require.NoError(t, err)
		require.Empty(t, names)
	}
}
