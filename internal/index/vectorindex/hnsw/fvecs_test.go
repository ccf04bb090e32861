package hnsw

import (
	"cmp"
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload/workloadtest"
)

var (
	vectorsPath = flag.String("graph.vectors", "", "the .fvecs file that BenchmarkFvecs inserts")
	queriesPath = flag.String("graph.queries", "", "the .fvecs file that BenchmarkFvecs searches for")
	skipsRerank = flag.Bool("graph.skip-rerank", false,
		"take the nearest codes as the results, as a quantized index without a rerank does")
)

func readFvecs(b *testing.B, path string) [][]float32 {
	vectors, err := workloadtest.ReadFvecs(path)
	require.NoError(b, err)
	return vectors
}

// floatTable holds the embeddings by slot in one array, as a float32 index does.
type floatTable struct {
	metric vector.Metric
	values []float32
}

func newFloatTable(f *fixture) floatTable {
	length := len(f.embeddings) * f.config.Dimensions
	array, err := memory.NewArray[float32](f.config.Budget, length)
	require.NoError(f.t, err)
	f.t.Cleanup(array.Close)
	require.NoError(f.t, array.Grow(length))
	for slot, embedding := range f.embeddings {
		copy(array.Items[slot*f.config.Dimensions:], embedding)
	}
	return floatTable{metric: f.config.Metric, values: array.Items}
}

func (t floatTable) rerankNeighbors(query []float32, neighbors []Neighbor) {
	for _, neighbor := range neighbors {
		vector.PrefetchRows(t.values, len(query), []uint32{neighbor.Slot})
	}
	for i, neighbor := range neighbors {
		neighbors[i].Distance = vector.ComputeDistance(t.metric, query, t.values[int(neighbor.Slot)*len(query):])
	}
	slices.SortFunc(neighbors, func(a, b Neighbor) int { return cmp.Compare(a.Distance, b.Distance) })
}

// BenchmarkFvecs builds a graph on one thread, and searches it at the smallest
// ef whose recall@10 reaches 0.95. A query includes the exact rerank of its
// results, so that its recall compares with that of a float32 index.
//
//	go test ./internal/index/vectorindex/hnsw -run '^$' -bench Fvecs -benchtime 1x -v \
//		-graph.vectors base.fvecs -graph.queries query.fvecs -graph.metric l2
func BenchmarkFvecs(b *testing.B) {
	const minRecall, minSearchCount, maxEf = 0.95, 50_000, 4096
	if *vectorsPath == "" || *queriesPath == "" {
		b.Skip("-graph.vectors and -graph.queries are not set")
	}
	embeddings, queries := readFvecs(b, *vectorsPath), readFvecs(b, *queriesPath)
	metric, err := vector.ParseMetric(*benchmarkMetric)
	require.NoError(b, err)
	config := newConfig(metric, len(embeddings[0]))
	config.MaxSlots, config.Workers = len(embeddings), 1
	f := newFixture(b, config)
	var inserts, searches stopwatch
	timeInserts(f, &inserts, embeddings)

	limits := f.computeLimits(queries)
	for f.clientEf = resultCount; f.measureRecall(queries, limits, f.clientEf) < minRecall; f.clientEf += 1 + f.clientEf/16 {
		require.Less(b, f.clientEf, maxEf, "recall stays below %v", minRecall)
	}
	ef, table := f.clientEf, newFloatTable(f)
	neighbors := make([]Neighbor, 0, ef)
	for searches.operationCount < minSearchCount {
		searches.measure(len(queries), func() {
			for _, query := range queries {
				neighbors = appendNeighbors(neighbors[:0], f.Graph, query, ef)
				if !*skipsRerank {
					table.rerankNeighbors(query, f.selectReranked(neighbors))
				}
			}
		})
	}
	b.ReportMetric(float64(inserts.operationCount)/inserts.cpuTime.Seconds(), "inserts/CPU-s")
	b.ReportMetric(float64(searches.operationCount)/searches.wallTime.Seconds(), "queries/s")
	b.ReportMetric(float64(searches.operationCount)/searches.cpuTime.Seconds(), "queries/CPU-s")
	b.ReportMetric(float64(ef), "ef")
	b.ReportMetric(f.measureRecall(queries, limits, ef), "recall")
}
