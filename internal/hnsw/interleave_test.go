package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkInterleaving runs searches in lockstep groups of several sizes, which alternate
// in one process: first the searches of inserts, then queries. See journal/interleaving.md.
func BenchmarkInterleaving(b *testing.B) {
	const batchSize, roundCount, ef = 512, 40, 24
	f := newBenchmarkFixture(b)
	sizes := []int{1, 2, 4, groupSize}
	f.insertGenerated(*benchmarkSlots - roundCount*len(sizes)*batchSize)
	inserts, queries := make([]stopwatch, len(sizes)), make([]stopwatch, len(sizes))
	for range roundCount {
		for i, size := range sizes {
			embeddings := f.generateEmbeddings(batchSize)
			queries[i].measure(batchSize, func() {
				for group := range slices.Chunk(embeddings, size) {
					searchInLockstep(f.Graph, group, ef)
				}
			})
			embeddings, slots := f.generateEmbeddings(batchSize), make([]uint32, size)
			inserts[i].measure(batchSize, func() {
				for group := range slices.Chunk(embeddings, size) {
					require.NoError(b, f.InsertBatch(group, nil, slots))
				}
			})
		}
	}
	for i, size := range sizes {
		b.Logf("groups of %d: insert %v; query %v", size, inserts[i], queries[i])
	}
}

func searchInLockstep(g *Graph, queries [][]float32, ef int) {
	var (
		searchers [groupSize]*Searcher
		group     [groupSize]*traversal
	)
	for i, query := range queries {
		s := g.AcquireSearcher(query)
		s.traversal.begin(searchPlan{query: &s.query.Code, upperWidth: upperBeamWidth, width: ef})
		searchers[i], group[i] = s, &s.traversal
	}
	for layer := g.getTopLayer(); layer >= 0; layer-- {
		searchLayer(group[:len(queries)], layer)
	}
	for _, s := range searchers[:len(queries)] {
		s.Release()
	}
}
