package textindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// countingBooster counts the rows whose values are read, for factors and for levels.
type countingBooster struct {
	Booster
	factorRowCount, levelRowCount int
}

func (b *countingBooster) ComputeFactors(rows []uint32, factors []float64) {
	b.factorRowCount += len(rows)
	b.Booster.ComputeFactors(rows, factors)
}

func (b *countingBooster) GetBounds() (float64, []BoostInput) {
	maxFactor, inputs := b.Booster.GetBounds()
	readValues := inputs[0].ReadValues
	inputs[0].ReadValues = func(rows []uint32, values []int64, isPresent []bool) {
		b.levelRowCount += len(rows)
		readValues(rows, values, isPresent)
	}
	return maxFactor, inputs
}

func TestBoostsAndTheirLevelsStayWithinTheRowsOfASlice(t *testing.T) {
	const recordCount = 6000
	f, changes := newFixture(t, recordCount, 256<<20, listingLengths), make([]change, recordCount)
	for i := range changes {
		changes[i] = change{id: uint32(i), document: newTitle("coat"), value: int64(i)}
	}
	require.NoError(t, f.applyChanges(changes))
	// Only the second limit allows a step that finds the levels of the segment.
	for _, maxRowCount := range []int{3, 200} {
		booster := &countingBooster{Booster: newValueBooster(f.table, recordCount, func(value int64) float64 { return float64(1 + value) })}
		maxLevelRowCount := 0
		source := rowtable.Source{MaxRowsPerSlice: maxRowCount, RunSlice: func(step func()) error {
			booster.factorRowCount, booster.levelRowCount = 0, 0
			step()
			require.LessOrEqual(t, booster.factorRowCount, maxRowCount)
			maxLevelRowCount = max(maxLevelRowCount, booster.levelRowCount)
			return nil
		}}
		for range 3 {
			reader, err := f.index.OpenReader(newTermQuery("coat"))
			require.NoError(t, err)
			collector := &testCollector{table: f.table, limit: 1}
			require.NoError(t, reader.Search(source, booster, collector))
			reader.Close()
			require.EqualValues(t, recordCount-1, collector.hits[0].id)
		}
		require.LessOrEqual(t, maxLevelRowCount, rowtable.MaxSlicesPerStep*maxRowCount)
		require.Equal(t, maxRowCount == 200, maxLevelRowCount > 0)
	}
}
