package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureGraphRecall compares traversals of the graph with exact searches.
func (c *catalog) measureGraphRecall(b *testing.B, x *Index) float64 {
	const searchCount, limit, width = 300, 10, 64
	foundCount := 0
	for range searchCount {
		query := c.generateVector(c.IntN(len(c.centers)))
		expected, err := x.Search(b.Context(), SearchRequest{Scope: fullScope, Embedding: query, Limit: limit, Exact: true})
		require.NoError(b, err)
		searcher := inspect(x).Graph.AcquireSearcher(query)
		neighbors, _ := searcher.Search(nil, width, 0)
		searcher.Release()
		for _, neighbor := range neighbors {
			key := x.table.GetKey(inspect(x).GetFirstRow(neighbor.Slot))
			if slices.ContainsFunc(expected, func(candidate Candidate) bool { return candidate.Key == key }) {
				foundCount++
			}
		}
	}
	return float64(foundCount) / (searchCount * limit)
}

// BenchmarkCompaction deletes nine tenths of an index, and measures the compaction without its sweeps.
func BenchmarkCompaction(b *testing.B) {
	const rowCount = 1_000_000
	for b.Loop() {
		config, c := newConfig(b, 64, 383<<20), newCatalog(rowCount, 64)
		x := newIndex(b, config)
		c.fillIndex(b, x, true)
		for numbers := range slices.Chunk(c.Perm(rowCount)[rowCount/10:], rowCount/50) {
			deletes := make([]Change, len(numbers))
			for i, number := range numbers {
				deletes[i] = Change{Key: getKey(number), Deleted: true}
			}
			require.NoError(b, x.Apply(deletes))
			reclaimAll(x)
		}
		b.ReportMetric(float64(config.Budget.Used()>>20), "MiB-before")
		b.ReportMetric(c.measureGraphRecall(b, x), "recall-before")
		var durations []time.Duration
		start := time.Now()
		for hasWorked := true; hasWorked; {
			sliceStart := time.Now()
			hasWorked = forceCompaction(b, x, 1)
			durations = append(durations, time.Since(sliceStart))
		}
		b.ReportMetric(time.Since(start).Seconds(), "compaction-s")
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "slice-p99-us")
		b.ReportMetric(float64(durations[len(durations)-1].Microseconds()), "slice-max-us")
		compactAndReclaim(b, x)
		b.ReportMetric(float64(config.Budget.Used()>>20), "MiB-after")
		b.ReportMetric(c.measureGraphRecall(b, x), "recall-after")
	}
}
