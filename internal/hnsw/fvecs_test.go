package hnsw

import (
	"encoding/binary"
	"flag"
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/vector"
)

var (
	vectorsPath = flag.String("graph.vectors", "", "the .fvecs file that BenchmarkFvecs inserts")
	queriesPath = flag.String("graph.queries", "", "the .fvecs file that BenchmarkFvecs searches for")
)

// readFvecs reads vectors that are each a little-endian int32 length and that many float32 values.
func readFvecs(b *testing.B, path string) (vectors [][]float32) {
	data, err := os.ReadFile(path)
	require.NoError(b, err)
	for len(data) > 0 {
		require.GreaterOrEqual(b, len(data), 4, "%s is truncated", path)
		length := int(binary.LittleEndian.Uint32(data))
		require.GreaterOrEqual(b, len(data), 4+4*length, "%s is truncated", path)
		values := make([]float32, length)
		for i := range values {
			values[i] = math.Float32frombits(binary.LittleEndian.Uint32(data[4+4*i:]))
		}
		vectors, data = append(vectors, values), data[4+4*length:]
	}
	require.NotEmpty(b, vectors, "%s has no vector", path)
	return vectors
}

// BenchmarkFvecs builds a graph on one thread, and searches it at the smallest
// ef whose recall@10 reaches 0.95. A query includes the float32 distances of its
// best 16 results, so that its recall compares with that of a float32 index.
// With -graph.widen=false, every query takes one search.
//
//	go test ./internal/hnsw -run '^$' -bench Fvecs -benchtime 1x -v \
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

	limits, ef := f.computeLimits(queries), resultCount
	for f.measureRecall(queries, limits, ef) < minRecall {
		ef += 1 + ef/16
		require.Less(b, ef, maxEf, "recall stays below %v", minRecall)
	}
	var neighbors []Neighbor
	for searches.operationCount < minSearchCount {
		searches.measure(len(queries), func() {
			for _, query := range queries {
				searcher := f.AcquireSearcher(query)
				neighbors, _ = searcher.Search(neighbors[:0], ef, nil, 0)
				for *widensSearches && searcher.Widen() {
					neighbors, _ = searcher.Search(neighbors[:0], ef, nil, 0)
				}
				for i := range neighbors[:min(rerankCount, len(neighbors))] {
					neighbors[i].Distance = f.computeDistance(query, neighbors[i].Slot)
				}
				searcher.Release()
			}
		})
	}
	b.ReportMetric(float64(inserts.operationCount)/inserts.cpuTime.Seconds(), "inserts/CPU-s")
	b.ReportMetric(float64(searches.operationCount)/searches.wallTime.Seconds(), "queries/s")
	b.ReportMetric(float64(searches.operationCount)/searches.cpuTime.Seconds(), "queries/CPU-s")
	b.ReportMetric(float64(ef), "ef")
	b.ReportMetric(f.measureRecall(queries, limits, ef), "recall")
}
