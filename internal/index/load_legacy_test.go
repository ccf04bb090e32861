package index

import (
	"bytes"
	_ "embed"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// legacyCheckpoint has a few rows of 4 dimensions, from the last writer of that format.
//
//go:embed testdata/legacy-checkpoint
var legacyCheckpoint []byte

func TestLegacyCheckpointMigrates(t *testing.T) {
	config := newConfig(t, 4, 16<<20)
	legacy, err := LoadLegacy(config, bytes.NewReader(legacyCheckpoint), bytes.NewReader(legacyCheckpoint))
	require.NoError(t, err)
	defer legacy.Close()
	migrated := loadCheckpoint(t, config, writeCheckpoint(t, legacy, func() {}))
	requireValidStructure(t, migrated)
	require.Equal(t, legacy.GetStats(), migrated.GetStats())
	request := SearchRequest{Scope: fullScope, Embedding: make([]float32, 4), Limit: 20, Exact: true}
	expected, err := legacy.Search(t.Context(), request)
	require.NoError(t, err)
	require.NotEmpty(t, expected)
	actual, err := migrated.Search(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for row := range uint32(legacy.table.GetRowLimit()) {
		require.Equal(t, legacy.table.AppendFields(nil, row), migrated.table.AppendFields(nil, row))
	}
}

// panickingReader stands for a bug that a checkpoint triggers in the middle of its load.
type panickingReader struct{}

func (panickingReader) Read([]byte) (int, error) { panic("planted failure") }

// The rebuild that follows a failed load needs the whole budget.
func TestPanicDuringLoadReleasesAllMemory(t *testing.T) {
	data := legacyCheckpoint
	for _, length := range []int{len(data) / 10, len(data) - 1} {
		config := newConfig(t, 4, 16<<20)
		newReader := func() io.Reader { return io.MultiReader(bytes.NewReader(data[:length]), panickingReader{}) }
		_, err := LoadLegacy(config, newReader(), newReader())
		require.ErrorContains(t, err, "planted failure")
		require.Zero(t, config.Budget.Used())
	}
}

func FuzzLoad(f *testing.F) {
	valid := legacyCheckpoint
	f.Add(valid)
	for i := 0; i < len(valid); i += 23 {
		damaged := slices.Clone(valid)
		damaged[i] ^= 1 << (i % 8)
		f.Add(damaged)
		f.Add(valid[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		config := newConfig(t, 4, 16<<20)
		loaded, err := LoadLegacy(config, bytes.NewReader(data), bytes.NewReader(data))
		require.NotErrorIs(t, err, concurrent.ErrPanic)
		if err == nil {
			requireValidStructure(t, loaded)
			_, err = loaded.Search(t.Context(), SearchRequest{Scope: fullScope, Embedding: make([]float32, 4), Limit: 3})
			require.NoError(t, err)
			loaded.Close()
		}
		require.Zero(t, config.Budget.Used())
	})
}
