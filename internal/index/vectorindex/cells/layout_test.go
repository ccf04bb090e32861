package cells

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// randomHost derives each row's embedding and tag from its number.
type randomHost struct{ Host }

func (randomHost) PrefetchEmbeddings([]uint32)      {}
func (randomHost) RecordAssignment(uint32, bool)    {}
func (randomHost) ComputeMaxError([]uint32) float32 { return 0 }
func (randomHost) GetCodeID(row uint32) uint32      { return row }

func (randomHost) RunExclusive(change func() error) error          { return change() }
func (randomHost) AppendNearRows(rows []uint32, _ uint32) []uint32 { return rows }

func (randomHost) DecodeEmbedding(row uint32, values []float32) {
	random := rand.New(rand.NewPCG(uint64(row), 1))
	for i := range values {
		values[i] = random.Float32() / float32(1+i)
	}
}

func (randomHost) GatherTags(_ int, rows []uint32, tags []uint16) {
	for i, row := range rows {
		tags[i] = uint16(row)
	}
}

func TestLayoutSweepJoinsBlocksAndKeepsTheirRows(t *testing.T) {
	rows := make([]uint32, 10_000)
	for i := range rows {
		rows[i] = uint32(i)
	}
	budget := memory.NewBudget("cells", 64<<20)
	p, err := New(Config{Dimensions: 384, Metric: vector.L2, MaxRows: len(rows), Budget: budget, Host: randomHost{}}, rows[:99])
	require.NoError(t, err)
	defer p.Close()
	require.NoError(t, p.SetColumns([]tags.Column{{ID: 1}}))
	require.NoError(t, p.Assign(rows))
	removed, kept := rows[:3000], rows[3000:]
	for _, row := range removed {
		p.Remove(row)
	}
	require.Positive(t, p.blocks.GetFreeCount())
	readRecords := func() (records []byte) {
		for _, row := range kept {
			position, _ := p.findPosition(row)
			require.True(t, p.cells[p.GetCell(row)].hasPosition(position))
			require.Equal(t, row, p.rows.Get(position))
			require.EqualValues(t, row, p.columns[0].tags.Items[position])
			records = p.records.appendRecord(records, position)
		}
		return records
	}
	expected := readRecords()

	p.layout = layoutSweep{}
	for range p.blocks.GetUsedCount() {
		p.layOutNextBlock()
	}
	var blocks []uint32
	for id := range p.cells {
		blocks = append(blocks, p.cells[id].blocks...)
	}
	require.IsIncreasing(t, blocks)
	require.Equal(t, expected, readRecords())
}

func (randomHost) DecodeRotated(uint32, []float32) (norm float64, isRotated bool) { return 0, false }
