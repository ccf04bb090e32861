package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

// replicaSet is graphs that each search for a share of the inserts, and take
// hints for the rest.
type replicaSet []*fixture

func newReplicaSet(count int, newReplica func() *fixture) replicaSet {
	replicas := make(replicaSet, count)
	for i := range replicas {
		replicas[i] = newReplica()
	}
	return replicas
}

// insertRound gives each replica a share of embeddings before it sees the other
// shares. measure runs each insert.
func (r replicaSet) insertRound(embeddings [][]float32, measure func(isHinted bool, count int, insert func())) {
	shares, hints := make([][][]float32, len(r)), make([][]Hint, len(r))
	for i, embedding := range embeddings {
		shares[i%len(r)] = append(shares[i%len(r)], embedding)
	}
	for leader, f := range r {
		measure(false, len(shares[leader]), func() {
			for _, slot := range f.insertEmbeddings(shares[leader]) {
				hints[leader] = append(hints[leader], f.AppendHint(make(Hint, 0, MaxHintLength), slot))
			}
		})
	}
	for follower, f := range r {
		for leader := range r {
			if leader != follower {
				measure(true, len(shares[leader]), func() { f.insertHinted(shares[leader], hints[leader]) })
			}
		}
	}
}

func runInsert(_ bool, _ int, insert func()) { insert() }

func TestHintedInsertsKeepRecall(t *testing.T) {
	for _, metric := range []vector.Metric{vector.Cosine, vector.L2} {
		replicas := newReplicaSet(3, func() *fixture { return newFixture(t, newConfig(metric, 32)) })
		for range 10 {
			replicas.insertRound(replicas[0].generateEmbeddings(300), runInsert)
			for _, f := range replicas {
				f.batch.recent = recentSlots{}
			}
		}
		for _, f := range replicas {
			f.requireHealthy(0.97)
			f.batch.recent = recentSlots{}
			l := &f.workers[0].linkers[0]
			l.prepareLink(f.liveSlots[0], admitLive, nil)
			l.applyHint(f.AppendHint(nil, l.source))
			require.ElementsMatch(t, f.edges.getRow(l.source, 0).loadTargets(new(edgeBuffer)), l.hintSeeds)
			require.True(t, l.isHintFinal)
			for _, slot := range l.hintSeeds[:len(l.hintSeeds)/4] {
				f.batch.recent.add(slot)
			}
			l.applyHint(f.AppendHint(nil, l.source))
			require.False(t, l.isHintFinal)
		}
	}
}

// Each leader's hints for a new cluster name only its own share of that cluster.
func TestClusterThatArrivesAtOnceIsConnectedAcrossLeaders(t *testing.T) {
	testtier.RequireIntegration(t)
	replicas := newReplicaSet(3, func() *fixture { return newFixture(t, newConfig(vector.Cosine, 32)) })
	source := newGenerator(32, 10)
	var queries [][]float32
	for range source.clusters {
		cluster := &generator{
			random: source.random, zipf: source.zipf, clusters: slices.Repeat(source.clusters[:1], len(source.clusters)),
		}
		source.clusters = append(source.clusters[1:], source.clusters[0])
		replicas.insertRound(cluster.generateEmbeddings(900), runInsert)
		queries = append(queries, cluster.generateEmbeddings(20)...)
	}
	for _, f := range replicas {
		f.requireRecall(queries, 0.99)
	}
}

func TestUnusableHintsAreIgnored(t *testing.T) {
	leader, follower := newFixture(t, newConfig(vector.Cosine, 32)), newFixture(t, newConfig(vector.Cosine, 32))
	embeddings := leader.generateEmbeddings(3000)
	slots := leader.insertEmbeddings(embeddings)
	follower.insertEmbeddings(embeddings[:1000])
	hints := make([]Hint, 2000)
	for i := range hints {
		own := leader.AppendHint(nil, slots[1000+i])
		// For another embedding, without neighbors, with unknown neighbors, and too long.
		hints[i] = []Hint{leader.AppendHint(nil, slots[i%1000]), own[:1], append(own[:1:1], 1, 2, 3), slices.Repeat(own, 100)}[i%4]
	}
	follower.insertHinted(embeddings[1000:], hints)
	follower.requireHealthy(0.97)
}

// A hint describes layer 0, so it must not shorten the search of the layers above.
func TestHintDoesNotChangeUpperNeighbors(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(5000)
	f.batch.recent = recentSlots{}
	l := &f.workers[0].linkers[0]
	for _, slot := range f.liveSlots {
		if f.edges.getLevel(slot) != 1 {
			continue
		}
		l.prepareLink(slot, admitLive, nil)
		l.searchDownTo(1)
		expected := slices.Clone(l.beam.items)
		l.prepareLink(slot, admitLive, nil)
		l.applyHint(f.AppendHint(nil, slot))
		require.NotEmpty(t, l.hintSeeds)
		l.searchDownTo(1)
		require.Equal(t, expected, l.beam.items)
	}
}

// insertWithPartialHints gives two graphs a third of embeddings each, and a sixth in common. measure runs the
// follower's inserts.
func insertWithPartialHints(
	leader, follower *fixture, embeddings [][]float32, measure func(isHinted bool, count int, insert func()),
) {
	count := len(embeddings) / 6
	leader.insertEmbeddings(embeddings[count : 3*count])
	var hints []Hint
	for _, slot := range leader.insertEmbeddings(embeddings[:count]) {
		hint := leader.AppendHint(nil, slot)
		hint.MarkPartial()
		hints = append(hints, hint)
	}
	measure(false, 2*count, func() { follower.insertEmbeddings(embeddings[3*count : 5*count]) })
	measure(true, count, func() { follower.insertHinted(embeddings[:count], hints) })
}

func TestPartialHintsKeepRecall(t *testing.T) {
	leader, follower := newFixture(t, newConfig(vector.Cosine, 32)), newFixture(t, newConfig(vector.Cosine, 32))
	for range 10 {
		insertWithPartialHints(leader, follower, leader.generateEmbeddings(600), runInsert)
		follower.batch.recent = recentSlots{}
	}
	follower.requireHealthy(0.97)

	// Even if all of its neighbors are here, the other graph may lack nearer ones.
	l := &follower.workers[0].linkers[0]
	l.prepareLink(follower.liveSlots[0], admitLive, nil)
	hint := follower.AppendHint(nil, l.source)
	hint.MarkPartial()
	l.applyHint(hint)
	require.NotEmpty(t, l.entrySeeds)
	require.Empty(t, l.hintSeeds)
	require.True(t, l.needsSearch(0))
}

// BenchmarkPartialHints builds a graph that shares a third of its embeddings with its leader's.
func BenchmarkPartialHints(b *testing.B) {
	const roundSize = 1200
	leader, follower := newBenchmarkFixture(b), newBenchmarkFixture(b)
	watches := map[bool]*stopwatch{false: {}, true: {}}
	for range 2 * *benchmarkSlots / roundSize {
		insertWithPartialHints(leader, follower, leader.generateEmbeddings(roundSize),
			func(isHinted bool, count int, insert func()) {
				watches[isHinted].measure(count, insert)
			})
	}
	b.Logf("searched insert %v; hinted insert %v", watches[false], watches[true])
	queries := leader.generateEmbeddings(*benchmarkQueryCount)
	logSearches(b, leader, "leader", queries)
	logSearches(b, follower, "follower", queries)
}

// BenchmarkHints replaces every slot of three graphs that exchange hints.
func BenchmarkHints(b *testing.B) {
	const roundSize = 600
	replicas := newReplicaSet(3, func() *fixture { return newBenchmarkFixture(b) })
	queries, stepSize := replicas[0].generateEmbeddings(*benchmarkQueryCount), *benchmarkSlots*8/100
	var searched, hinted, deletes stopwatch
	insert := func(count int) {
		searched, hinted = stopwatch{}, stopwatch{}
		for embeddings := range slices.Chunk(replicas[0].generateEmbeddings(count), roundSize) {
			replicas.insertRound(embeddings, func(isHinted bool, count int, insert func()) {
				map[bool]*stopwatch{false: &searched, true: &hinted}[isHinted].measure(count, insert)
			})
		}
	}
	insert(*benchmarkSlots)
	b.Logf("fresh: searched insert %v; hinted insert %v", searched, hinted)
	logSearches(b, replicas[0], "fresh", queries)
	for range *benchmarkTurnovers * *benchmarkSlots / stepSize {
		for _, f := range replicas {
			timeDeletes(f, &deletes, f.liveSlots[:stepSize])
		}
		insert(stepSize)
	}
	b.Logf("churned: searched insert %v; hinted insert %v; delete %v", searched, hinted, deletes)
	logSearches(b, replicas[0], "churned", queries)
}
