package index

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/test/testtier"
)

func putEmbedding(t *testing.T, x *Index, number int, values []float32) {
	embedding := record.Embedding{}.AppendValues(values)
	require.NoError(t, x.Apply([]Change{{Key: getKey(number), EmbeddingChanged: true, Embedding: embedding}}))
}

func newIndexWithMetric(t *testing.T, metric vector.Metric) *Index {
	config := newConfig(t, 64, 64<<20)
	config.Schema.Metric = metric
	return newIndex(t, config)
}

func (c *catalog) requireCellRecall(t *testing.T, x *Index) {
	for _, class := range c.getSearchCases() {
		recall := measureCellRecall(t, x, 20, func() SearchRequest { return c.generateSearch(class) })
		require.GreaterOrEqual(t, recall, 0.95, class.name)
	}
}

func TestHugeFirstEmbeddingDoesNotMoveTheOrigin(t *testing.T) {
	t.Parallel()
	x, c := newIndexWithMetric(t, vector.Dot), newCatalog(8000, 64)
	putEmbedding(t, x, -1, slices.Repeat([]float32{3e38}, 64))
	c.fillIndex(t, x, true)
	fillCells(t, x)
	c.requireCellRecall(t, x)
	require.False(t, inspect(x).IsOriginDistant())
}

// Release 0.4.0 saved such cells.
func TestCellsWithDistantOriginAnswerAndAreReplaced(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, metric := range []vector.Metric{vector.Dot, vector.L2} {
		x, c := newIndexWithMetric(t, metric), newCatalog(8000, 64)
		putEmbedding(t, x, -1, slices.Repeat([]float32{3e38}, 64))
		putEmbedding(t, x, -2, c.generateVector(0))
		partition, err := cells.New(inspect(x).CellConfig, []uint32{0, 1})
		require.NoError(t, err)
		require.NoError(t, inspect(x).InstallCells(partition))
		c.fillIndex(t, x, true)
		fillCells(t, x)
		c.requireCellRecall(t, x)
		require.True(t, inspect(x).IsOriginDistant())

		saved := writeCheckpoint(t, x, func() {})
		loaded := loadCheckpoint(t, x.config, saved)
		fillCells(t, loaded)
		loaded = loadCheckpoint(t, x.config, saveCheckpoint(t, loaded, saved.directory, func() {}))
		require.False(t, inspect(loaded).IsOriginDistant())
		requireValidStructure(t, loaded)
		c.requireCellRecall(t, loaded)
	}
}

func TestLargeEmbeddingsDoNotHideTheirCells(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, metric := range []vector.Metric{vector.L2, vector.Dot} {
		for _, factor := range []float64{1e6, 1e30} {
			x, c := newIndexWithMetric(t, metric), newCatalog(8000, 64)
			c.fillIndex(t, x, true)
			fillCells(t, x)
			large := c.generateVector(0)
			scaleVector(large, factor)
			putEmbedding(t, x, -1, large)
			partition, largeRow, query := inspect(x).Partition, x.table.FindRow(getKey(-1)), make([]float32, 64)
			if metric == vector.Dot {
				require.True(t, isProposedEarly(partition, c.generateVector(0), largeRow), "factor %v", factor)
				continue
			}
			for row := range uint32(c.rowCount) {
				if partition.GetCell(row) == partition.GetCell(largeRow) {
					inspect(x).CellConfig.Host.DecodeEmbedding(row, query)
					require.True(t, isProposedEarly(partition, query, row), "factor %v, row %d", factor, row)
				}
			}
		}
	}
}

// isProposedEarly reports whether a cursor proposes row before it has scanned a quarter of the rows.
func isProposedEarly(partition *cells.Partition, query []float32, row uint32) bool {
	cursor, buffer := partition.NewCursor(query, nil), make([]uint32, 0, partition.GetRowCount())
	defer cursor.Release()
	for cursor.GetProgress().RowCount < partition.GetRowCount()/4 && cursor.Advance(math.MaxFloat32) {
		if slices.Contains(cursor.PopCandidates(buffer, math.MaxFloat32), row) {
			return true
		}
	}
	return false
}
