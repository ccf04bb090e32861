package recall_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
	"github.com/lagbound/lagbound/test/testtier"
)

func encodeRows(t *testing.T, metric vector.Metric, rows []row) *shortcode.Table {
	table, err := shortcode.NewTable(memory.NewBudget("codes", 1<<30), metric, len(rows[0].embedding), len(rows))
	require.NoError(t, err)
	t.Cleanup(table.Close)
	require.NoError(t, table.Grow(len(rows)))
	points := make([]shortcode.Point, len(rows))
	for i, r := range rows {
		table.SetPoint(&points[i], r.embedding)
	}
	anchorCount := shortcode.ChooseAnchorCount(len(rows))
	var sample []shortcode.Point
	for _, index := range rand.New(rand.NewPCG(3, 4)).Perm(len(rows))[:shortcode.SamplesPerAnchor*anchorCount] {
		sample = append(sample, points[index])
	}
	require.NoError(t, table.TrainAnchors(sample, anchorCount))
	var code shortcode.Code
	for i, point := range points {
		table.Encode(&code, &point, table.FindAnchor(&point))
		table.SetCode(uint32(i), &code)
	}
	return table
}

// rerankByBounds reads rows in the order of their bounds, until the next bound excludes a better result. It returns
// the distances of the results.
func rerankByBounds(bounds, exactDistances []float64) (results []float64, readCount int) {
	order := make([]int, len(bounds))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(bounds[a], bounds[b]) })
	for _, index := range order {
		if len(results) == resultCount && bounds[index] >= results[resultCount-1] {
			break
		}
		readCount++
		position, _ := slices.BinarySearch(results, exactDistances[index])
		results = slices.Insert(results, position, exactDistances[index])
		results = results[:min(len(results), resultCount)]
	}
	return results, readCount
}

// boundMeasurement holds sums over searches.
type boundMeasurement struct {
	searchCount, foundCount, readCount, exactReadCount, rowCount, violationCount int
}

func (m *boundMeasurement) addSearch(t *testing.T, table *shortcode.Table, metric vector.Metric, rows []row, embedding []float32) {
	var query shortcode.Query
	require.NoError(t, table.EncodeQuery(&query, embedding))
	slots, exactDistances := make([]uint32, len(rows)), make([]float64, len(rows))
	for i, r := range rows {
		slots[i], exactDistances[i] = uint32(i), vector.ComputePreciseDistance(metric, embedding, r.embedding)
	}
	bounds, lowerBounds := make([]float64, len(rows)), make([]float64, len(rows))
	table.EstimateDistances(&query, slots, shortcode.BoundErrors, bounds)
	table.ComputeLowerBounds(&query, slots, lowerBounds)
	for i, distance := range exactDistances {
		if !(lowerBounds[i] <= distance) {
			require.Failf(t, "invalid lower bound", "row %d has the bound %v and the distance %v", i, lowerBounds[i], distance)
		}
		if !(bounds[i] <= distance) {
			m.violationCount++
		}
	}
	expected, exactReadCount := rerankByBounds(lowerBounds, exactDistances)
	results, readCount := rerankByBounds(bounds, exactDistances)
	for _, distance := range results {
		if distance <= expected[resultCount-1] {
			m.foundCount++
		}
	}
	m.searchCount, m.rowCount = m.searchCount+1, m.rowCount+len(rows)
	m.readCount, m.exactReadCount = m.readCount+readCount, m.exactReadCount+exactReadCount
}

// TestShortCodeBounds ranks all rows of each data set by the bounds of their 4-bit codes alone, with no other rule.
func TestShortCodeBounds(t *testing.T) {
	testtier.RequireLong(t)
	// 0.14% of independent errors violate their bound. The rounding of a query is one error for all rows of a dense group.
	const searchesPerClass, maxViolationShare, minBoundRecall = 40, 0.02, 0.99
	sets := slices.Concat(listRealSets(), listWorkloadSets(), geometrySets, listDistributionSets(0))
	for _, set := range append(sets, listDistributionSets(768)...) {
		t.Run(fmt.Sprintf("%s,%s", set.name, set.metric), func(t *testing.T) {
			t.Parallel()
			rows, classes := set.generate(t, rand.New(rand.NewPCG(1, 2)), set.rowCounts[0])
			table := encodeRows(t, set.metric, rows)
			for _, class := range classes {
				if filter := convertFilter(class.searches[0].Filter).Filter; len(filter) > 0 {
					continue
				}
				var m boundMeasurement
				for _, search := range class.searches[:searchesPerClass] {
					m.addSearch(t, table, set.metric, rows, search.Embedding)
				}
				recall := float64(m.foundCount) / float64(resultCount*m.searchCount)
				violationShare := float64(m.violationCount) / float64(m.rowCount)
				t.Logf("%s,%s,%s: recall %.3f, violated %.4f, reads %d, exact reads %d", set.name, set.metric,
					class.name, recall, violationShare, m.readCount/m.searchCount, m.exactReadCount/m.searchCount)
				assert.GreaterOrEqual(t, recall, minBoundRecall, "recall of %s", class.name)
				assert.LessOrEqual(t, violationShare, maxViolationShare, "share of violated bounds in %s", class.name)
			}
		})
	}
}
