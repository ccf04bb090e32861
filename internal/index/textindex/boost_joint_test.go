package textindex

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

const maxTestAge = 1 << 20

// pageBooster raises the score of promoted listings by half. It doubles that of the newest, and halves this gain in
// each thirtieth of the ages.
type pageBooster func(row uint32) (isPromoted bool, age int64)

func computeAgeFactor(age int64) float64 { return 1 + math.Exp2(-30*float64(age)/maxTestAge) }

func (b pageBooster) ComputeFactors(rows []uint32, factors []float64) {
	for i, row := range rows {
		isPromoted, age := b(row)
		factors[i] = (1 + 0.5*float64(toInt(isPromoted))) * computeAgeFactor(age)
	}
}

func (b pageBooster) GetBounds() (float64, []BoostInput) {
	newInput := func(isFilter bool, computeShare func(ValueRange) float64) BoostInput {
		return BoostInput{
			Key: InputKey{2 + byte(toInt(isFilter))}, Fields: record.NewFieldSet(valueField + record.FieldID(toInt(isFilter))),
			IsFilter: isFilter, ComputeShare: computeShare,
			ReadValues: func(rows []uint32, values []int64, isPresent []bool) {
				for i, row := range rows {
					isPresent[i], values[i] = b(row)
					isPresent[i] = isPresent[i] || !isFilter
				}
			},
		}
	}
	return 3 + 1e-9, []BoostInput{
		newInput(true, func(ValueRange) float64 { return 1 / 1.5 }),
		newInput(false, func(ages ValueRange) float64 { return computeAgeFactor(ages.Min) / 2 }),
	}
}

func TestFilterBoostWithADecayIsExactAfterEditsOfEither(t *testing.T) {
	const listingCount = 4000
	f, random := newFixture(t, listingCount, 64<<20, listingLengths), rand.New(rand.NewPCG(1, 2))
	changes, arePromoted := make([]change, listingCount), make([]bool, listingCount)
	for id := range changes {
		title := "coat" + strings.Repeat(" x", random.IntN(8))
		changes[id] = change{uint32(id), Document{[]byte(title), nil}, random.Int64N(maxTestAge)}
		arePromoted[id] = random.IntN(25) == 0
	}
	// The first segment sets the minimum score, by which the others select from their lists.
	for batch := range slices.Chunk(changes, listingCount/8) {
		require.NoError(t, f.applyChanges(batch))
	}
	search := func(booster Booster, limit int) []hit {
		reader, err := f.index.OpenReader(textquery.Query{Clauses: []textquery.Clause{{{{Text: "coat", Weight: 100}}}}})
		require.NoError(t, err)
		defer reader.Close()
		collector := &testCollector{table: f.table, limit: limit}
		require.NoError(t, reader.Search(f.table.newSource(), booster, collector))
		return collector.hits
	}
	booster := pageBooster(func(row uint32) (bool, int64) { return arePromoted[row], f.table.values[row] })
	textHits := search(nil, listingCount)
	for round := range 100 {
		// Each edit gives a listing that has one high factor the other.
		row := uint32(random.IntN(listingCount))
		for arePromoted[row] != (round%2 == 0) || !arePromoted[row] && f.table.values[row] > maxTestAge/50 {
			row = (row + 1) % listingCount
		}
		if arePromoted[row] {
			f.table.values[row] = random.Int64N(maxTestAge / 50)
			f.index.MarkEdited(row, record.NewFieldSet(valueField))
		} else {
			arePromoted[row] = true
			f.index.MarkEdited(row, record.NewFieldSet(valueField+1))
		}
		expected, factors := slices.Clone(textHits), []float64{0}
		for i := range expected {
			booster.ComputeFactors([]uint32{f.table.rows[expected[i].id]}, factors)
			expected[i].score *= factors[0]
		}
		slices.SortFunc(expected, compareHits)
		require.Equal(t, expected[:1+round%7], search(booster, 1+round%7), "round %d", round)
	}
}
