package keydir

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

func newDirectory(t *testing.T, budget *memory.Budget) *Directory {
	directory, err := New(budget)
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	return directory
}

var distributions = map[string]func(*rand.Rand) uint64{
	"uniform":   (*rand.Rand).Uint64,
	"colliding": func(random *rand.Rand) uint64 { return math.MaxUint64 / 15 * random.Uint64N(16) },
	"skewed":    func(random *rand.Rand) uint64 { return random.Uint64() >> random.IntN(64) },
}

func listInSlices(t *testing.T, appendRange func(buffer []Entry, first uint64) ([]Entry, uint64)) (entries []Entry) {
	for first, covered := uint64(0), uint64(0); covered != math.MaxUint64; first = covered + 1 {
		entries, covered = appendRange(entries, first)
		require.GreaterOrEqual(t, covered, first)
	}
	return entries
}

func TestDirectoryMatchesASetBeyondItsBudget(t *testing.T) {
	for name, generateHash := range distributions {
		random, directory := rand.New(rand.NewPCG(1, 2)), newDirectory(t, memory.NewBudget("test", 64<<10))
		var expected []Entry
		location := datalog.Location(0)
		for _, insertPercent := range []int{80, 40, 5, 70} {
			for range 20_000 {
				location = datalog.Location(random.Uint64())
				if choice := random.IntN(100); choice < insertPercent || len(expected) == 0 {
					expected = append(expected, Entry{generateHash(random), location})
					require.True(t, directory.Insert(expected[len(expected)-1]))
					require.False(t, directory.Insert(expected[len(expected)-1]))
				} else if i := random.IntN(len(expected)); choice%4 == 0 {
					isRemoved, isInserted := directory.Move(expected[i], location)
					require.True(t, isRemoved && isInserted)
					expected[i].Location = location
				} else {
					require.True(t, directory.Remove(expected[i]))
					require.False(t, directory.Contains(expected[i]))
					expected[i], expected = expected[len(expected)-1], expected[:len(expected)-1]
				}
			}
			slices.SortFunc(expected, Entry.Compare)
			actual := listInSlices(t, func(buffer []Entry, first uint64) ([]Entry, uint64) {
				return directory.AppendRange(buffer, first, math.MaxUint64, 100)
			})
			require.True(t, slices.Equal(expected, actual), name)
			require.Equal(t, len(expected), directory.GetCount())
		}
	}
}

func TestReservationIsWhatAscendingInsertsUse(t *testing.T) {
	const entryCount = 100_000
	for _, limitBytes := range []int64{entryCount * BytesPerEntry, entryCount * BytesPerEntry / 2} {
		var usedBytes []int64
		for _, reservedCount := range []int{0, entryCount} {
			budget := memory.NewBudget("directory", limitBytes)
			directory := newDirectory(t, budget)
			directory.Reserve(reservedCount)
			for hash := range uint64(entryCount) {
				directory.Insert(Entry{Hash: hash << 40, Location: 1})
			}
			require.Equal(t, entryCount, directory.GetCount())
			usedBytes = append(usedBytes, budget.Used())
		}
		require.Equal(t, usedBytes[0], usedBytes[1], "limitBytes=%d", limitBytes)
	}
}

func TestDirectoryStaysWithinBytesPerEntry(t *testing.T) {
	const count = 200_000
	random, directory := rand.New(rand.NewPCG(1, 2)), newDirectory(t, memory.NewBudget("test", 16<<20))
	entries := make([]Entry, count)
	for round := range 3 {
		for i := range entries {
			directory.Remove(entries[i])
			entries[i] = Entry{random.Uint64() >> (round / 2), 1}
			directory.Insert(entries[i])
		}
		require.LessOrEqual(t, directory.arenaCount*pageCapacity*EntryBytes, count*BytesPerEntry, "round %d", round)
	}
	for _, entry := range entries[count/10:] {
		require.True(t, directory.Remove(entry))
	}
	require.Less(t, directory.arena.ChargedBytes(), int64(count*BytesPerEntry/7))
}

func TestTableReturnsItsEntriesAndDetectsDamage(t *testing.T) {
	for name, generateHash := range distributions {
		fs, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), make([]Entry, 20*blockEntryCount+7)
		for i := range expected {
			expected[i] = Entry{generateHash(random), datalog.Location(i + 1)}
		}
		slices.SortFunc(expected, Entry.Compare)
		written, err := CreateTable(fs, "table")
		require.NoError(t, err)
		for _, entry := range expected {
			require.NoError(t, written.Add(entry))
		}
		require.NoError(t, written.Finish())
		table, err := OpenTable(fs, "table", len(expected))
		require.NoError(t, err)
		require.Equal(t, expected, listInSlices(t, func(buffer []Entry, first uint64) ([]Entry, uint64) {
			buffer, covered, err := table.AppendRange(buffer, first, math.MaxUint64, 100)
			require.NoError(t, err)
			return buffer, covered
		}), name)

		_, err = written.file.WriteAt([]byte("damage"), 3*blockBytes+50)
		require.NoError(t, err)
		_, err = OpenTable(fs, "table", len(expected))
		require.ErrorIs(t, err, safefile.ErrCorrupt)
	}
}
