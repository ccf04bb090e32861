package index

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload/workloadtest"
)

var (
	filePrefix = flag.String("file-prefix", "", "BenchmarkFiles reads PREFIX.base.fvecs and PREFIX.query.fvecs")
	fileMetric = flag.String("file-metric", "cosine", "metric of BenchmarkFiles")
)

// fileFixture indexes vectors from a file. The price of a vector is its number modulo 100.
type fileFixture struct {
	index            *Index
	vectors, queries [][]float32
	// The vectors before firstLive are deleted.
	firstLive int
}

func newFileFixture(b *testing.B) *fileFixture {
	if *filePrefix == "" {
		b.Skip("needs -file-prefix")
	}
	vectors, err := workloadtest.ReadFvecs(*filePrefix + ".base.fvecs")
	require.NoError(b, err)
	queries, err := workloadtest.ReadFvecs(*filePrefix + ".query.fvecs")
	require.NoError(b, err)
	config := newConfig(b, len(vectors[0]), int64(len(vectors)*(2*len(vectors[0])+500)+64<<20))
	config.Schema.Metric, err = vector.ParseMetric(*fileMetric)
	require.NoError(b, err)
	f := &fileFixture{index: newIndex(b, config), vectors: vectors, queries: queries}
	f.writeRange(b, 0, len(vectors), false)
	return f
}

func (f *fileFixture) writeRange(b *testing.B, start, end int, isDeleted bool) {
	var changes []Change
	for number := start; number < end; number++ {
		changes = append(changes, Change{
			Key: getListingKey(getListing(number)), Deleted: isDeleted, EmbeddingChanged: true,
			Fields:    record.Fields{}.Append(priceField, record.NewInt64(int64(number%100))),
			Embedding: record.Embedding{}.AppendValues(f.vectors[number]),
		})
		if len(changes) == 1000 || number == end-1 {
			require.NoError(b, f.index.Apply(changes))
			changes = changes[:0]
		}
	}
}

// computeNearestDistances returns, for each query, the sorted float32 distances of its 100 nearest matches.
func (f *fileFixture) computeNearestDistances(percent int) [][]float32 {
	nearest := make([][]float32, len(f.queries))
	concurrent.RunParts(len(nearest), *workloadWorkers, func(_, start, end int) {
		for i := start; i < end; i++ {
			var distances []float32
			for number := f.firstLive; number < len(f.vectors); number++ {
				if number%100 < percent {
					distances = append(distances,
						vector.ComputeDistance(f.index.config.Schema.Metric, f.queries[i], f.vectors[number]))
				}
			}
			slices.Sort(distances)
			nearest[i] = slices.Clone(distances[:100])
		}
	})
	return nearest
}

func (f *fileFixture) measureSearches(b *testing.B) {
	for _, percent := range []int{100, 50, 5} {
		scope, nearest := newScope(newRangeCondition(priceField, 0, int64(percent))), f.computeNearestDistances(percent)
		for _, shape := range searchShapes {
			b.Run(fmt.Sprintf("%d%%/%s", percent, shape.name), func(b *testing.B) {
				results, start := make([][]Candidate, len(f.queries)), process.GetCPUTime()
				for b.Loop() {
					for i, query := range f.queries {
						var err error
						results[i], err = f.index.Search(b.Context(), SearchRequest{
							Scope: scope, Embedding: query, Limit: shape.limit,
						})
						require.NoError(b, err)
					}
				}
				b.ReportMetric((process.GetCPUTime()-start).Seconds()*1000/float64(b.N*len(results)), "cpu-ms")
				b.ReportMetric(f.computeRecall(results, nearest, shape.resultCount), "recall")
			})
		}
	}
}

func (f *fileFixture) computeRecall(results [][]Candidate, nearest [][]float32, resultCount int) float64 {
	foundCount := 0
	for i, candidates := range results {
		foundCount += min(resultCount, len(slices.DeleteFunc(candidates, func(candidate Candidate) bool {
			stored := f.vectors[parseListingKey(candidate.Key).Slot]
			return vector.ComputeDistance(f.index.config.Schema.Metric, f.queries[i], stored) > nearest[i][resultCount-1]
		})))
	}
	return float64(foundCount) / float64(resultCount*len(results))
}

// BenchmarkFiles measures searches in a fresh index, after three turnovers, and while half of the rows are tombstones.
func BenchmarkFiles(b *testing.B) {
	const partCount = 20
	f := newFileFixture(b)
	b.Run("fresh", f.measureSearches)
	for part := range 3 * partCount {
		start, end := part%partCount*len(f.vectors)/partCount, (part%partCount+1)*len(f.vectors)/partCount
		f.writeRange(b, start, end, true)
		reclaimAll(f.index)
		f.writeRange(b, start, end, false)
	}
	b.Run("churned", f.measureSearches)
	f.firstLive = len(f.vectors) / 2
	f.writeRange(b, 0, f.firstLive, true)
	b.Run("deleting", f.measureSearches)
}
