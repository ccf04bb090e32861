package textindex

import (
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// savedState is a checkpoint, and the table that the same manifest would hold.
type savedState struct {
	manifest []byte
	// watermark is the length of the log when the checkpoint began.
	watermark int
	records   map[uint32]modelRecord
}

// writeCheckpoint saves the table either before the text index or after it.
func (m *model) writeCheckpoint(directory Directory) (saved savedState, err error) {
	saved = savedState{watermark: len(m.log), records: maps.Clone(m.records)}
	saved.manifest, err = m.index.WriteCheckpoint(m.t.Context(), directory)
	if m.random.IntN(2) == 0 {
		saved.records = maps.Clone(m.records)
	}
	return saved, err
}

// restartFrom loads a checkpoint into a table with other row numbers, replays the log, and checks the result.
func (m *model) restartFrom(directory Directory, saved savedState) *model {
	table := newTestTable(modelIDLimit)
	for _, id := range slices.Sorted(maps.Keys(saved.records)) {
		row := table.allocator.Allocate()
		table.rows[id], table.ids[row], table.values[row] = row, id, saved.records[id].value
	}
	index, err := loadIndex(newConfig(m.t, table, 256<<20, listingLengths), directory, saved.manifest)
	require.NoError(m.t, err)
	m.t.Cleanup(index.Close)
	restarted := wrapInModel(&fixture{m.t, table, index}, m.random.Uint64())
	m.t.Cleanup(restarted.finishBatch)
	restarted.records, restarted.log = maps.Clone(m.records), slices.Clone(m.log)
	require.NoError(m.t, restarted.applyChanges(m.log[saved.watermark:]))
	restarted.checkIndex()
	return restarted
}

func listFiles(t *testing.T, directory Directory) []string {
	names, err := directory.FS.List(directory.Path)
	require.NoError(t, err)
	return slices.Sorted(slices.Values(names))
}

func TestReplayMakesAConcurrentCheckpointExact(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, m *model) {
		fileSystem := vfs.NewCrashableMem()
		for range 8 {
			var saved savedState
			for range 1 + m.random.IntN(2) {
				m.runWriterSteps(m.random.IntN(60))
				m.table.beforeRead = func() { m.runWriterSteps(m.random.IntN(8)) }
				var err error
				saved, err = m.writeCheckpoint(Directory{fileSystem, "text"})
				require.NoError(t, err)
				m.table.beforeRead = nil
				m.commitCheckpoint(Directory{fileSystem, "text"})
			}
			m.runWriterSteps(m.random.IntN(20))
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
			m = m.restartFrom(Directory{fileSystem, "text"}, saved)
		}
	})
}

func TestCheckpointWritesEachSegmentOnce(t *testing.T) {
	f, directory := newFixture(t, 100, 64<<20, listingLengths), Directory{vfs.NewMem(), "text"}
	saveChanges := func(changes ...change) (segmentFiles []string) {
		require.NoError(t, f.applyChanges(changes))
		f.compactRows()
		manifest, err := f.index.WriteCheckpoint(t.Context(), directory)
		require.NoError(t, err)
		f.commitCheckpoint(directory)
		return slices.DeleteFunc(listFiles(t, directory), func(name string) bool { return name == string(manifest) })
	}
	first := saveChanges(change{id: 0, document: newTitle("coat")}, change{id: 1, document: newTitle("hat")})
	require.Len(t, first, 1)
	assert.Equal(t, first, saveChanges(change{id: 0}))
	second := saveChanges(change{id: 2, document: newTitle("scarf")})
	assert.Len(t, second, 2)
	assert.Contains(t, second, first[0])
	f.finishMerges()
	assert.NotContains(t, saveChanges(), first[0])
}

func TestRemovedTextDoesNotReturnFromAnOlderSegmentFile(t *testing.T) {
	m, directory := newModel(t, 0), Directory{vfs.NewMem(), "text"}
	for _, document := range []Document{newTitle("coat"), {nil, nil}} {
		require.NoError(t, m.applyChanges([]change{{document: document}}))
		m.recordChange(change{document: document})
		saved, err := m.writeCheckpoint(directory)
		require.NoError(t, err)
		m.commitCheckpoint(directory)
		m.restartFrom(directory, saved)
	}
}

func TestFailedCheckpointKeepsThePreviousOne(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, m *model) {
		fileSystem, remainingCount := vfs.NewCrashableMem(), -1
		directory := Directory{Path: "text", FS: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount == 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))}
		committed, err := m.writeCheckpoint(directory)
		require.NoError(t, err)
		m.commitCheckpoint(directory)
		failureCount := 0
		for operationCount := range 40 {
			m.runWriterSteps(4)
			remainingCount = operationCount * (operationCount % 4) / 2
			saved, err := m.writeCheckpoint(directory)
			if remainingCount = -1; err != nil {
				require.ErrorIs(t, err, errorfs.ErrInjected)
				failureCount++
			} else if operationCount%8 == 0 {
				m.commitCheckpoint(directory)
				committed = saved
			}
			crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.random})
			m.restartFrom(Directory{crashed, "text"}, committed)
			m.restartFrom(Directory{fileSystem, "text"}, committed)
		}
		assert.Greater(t, failureCount, 15)
	})
}

func TestLoadRefusesDamageAndReleasesItsMemory(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, m *model) {
		m.runWriterSteps(200)
		directory := Directory{vfs.NewMem(), "text"}
		saved, err := m.writeCheckpoint(directory)
		require.NoError(t, err)
		tryLoad := func(budgetBytes int64, meanLengths [2]float64) error {
			_, err := loadIndex(newConfig(t, m.table, budgetBytes, meanLengths), directory, saved.manifest)
			return err
		}
		assert.ErrorContains(t, tryLoad(64<<20, [2]float64{8, 40}), "mean_length=8")
		assert.ErrorIs(t, tryLoad(1200<<10, listingLengths), memory.ErrExhausted)
		var otherContent []byte
		for _, name := range listFiles(t, directory) {
			content := readFile(t, directory, name)
			flipped := slices.Clone(content)
			flipped[len(flipped)/2]++
			for _, damaged := range [][]byte{flipped, content[:len(content)-1], otherContent} {
				writeFile(t, directory, name, damaged)
				assert.Error(t, tryLoad(64<<20, listingLengths))
			}
			require.NoError(t, directory.FS.Remove(directory.joinPath(name)))
			assert.Error(t, tryLoad(64<<20, listingLengths))
			writeFile(t, directory, name, content)
			otherContent = content
		}
		m.restartFrom(directory, saved)
	})
}

func readFile(t *testing.T, directory Directory, name string) []byte {
	file, err := directory.FS.Open(directory.joinPath(name))
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, directory Directory, name string, content []byte) {
	file, err := directory.FS.Create(directory.joinPath(name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, err)
}
