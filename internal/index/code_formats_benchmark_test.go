package index

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// formatPair is an index of int8 codes and one of 4-bit codes. They do each piece of work in turn, so that a busy
// machine slows both alike.
type formatPair struct {
	indexes [2]*Index
	times   [2]time.Duration
}

var formatNames = [2]string{"int8", "4-bit"}

func (p *formatPair) runInTurn(work func(x *Index)) {
	for i, x := range p.indexes {
		start := process.GetCPUTime()
		work(x)
		p.times[i] += process.GetCPUTime() - start
	}
}

func (p *formatPair) reportTimes(b *testing.B, operation string, count int) {
	for i, name := range formatNames {
		b.ReportMetric(float64(p.times[i].Microseconds())/float64(count), name+"-µs/"+operation)
	}
	p.times = [2]time.Duration{}
}

// BenchmarkCodeFormats reports the CPU time of the last quarter of the inserts, of the mix, and of deleting and
// repairing a twentieth. It takes the flags of BenchmarkClasses.
func BenchmarkCodeFormats(b *testing.B) {
	const batchSize, searchCount, searchesPerTurn = 2000, 4000, 100
	f, rowCount := newEmptyWorkloadFixture(b), *workloadRowCount
	var pair formatPair
	for i, isPostponed := range [2]*atomic.Bool{newPostponement(), nil} {
		config := f.config
		config.Budget, config.PostponesConversion = newHalfFullBudget(b, config.Budget.Limit()/2), isPostponed
		pair.indexes[i] = newIndex(b, config)
	}
	changes := make([]Change, batchSize)
	for first := 0; first < rowCount; first += batchSize {
		if first <= rowCount*3/4 {
			pair.times = [2]time.Duration{}
		}
		concurrent.RunParts(len(changes), f.config.Workers, func(_, start, end int) {
			for i := start; i < end; i++ {
				changes[i] = f.buildChange(getListing(first+i), true)
			}
		})
		pair.runInTurn(func(x *Index) { require.NoError(b, x.Apply(append([]Change(nil), changes...))) })
	}
	pair.reportTimes(b, "insert", rowCount/4)
	for i, x := range pair.indexes {
		b.ReportMetric(float64(x.config.Budget.Used()-x.config.Budget.Limit()/2)/float64(rowCount), formatNames[i]+"-bytes/record")
	}
	random, requests := rand.New(rand.NewPCG(*classSeed, 2)), make([]SearchRequest, searchesPerTurn)
	for range searchCount / searchesPerTurn {
		for i := range requests {
			drawn, limit := f.drawMixedSearch(random), searchShapes[0].limit
			requests[i] = SearchRequest{
				Scope: convertFilter(drawn.Filter), Embedding: drawn.Embedding, Limit: limit,
				ExtraLimit: vectorindex.ComputeExtraLimit(limit),
			}
		}
		pair.runInTurn(func(x *Index) {
			for _, request := range requests {
				_, err := x.Search(b.Context(), request)
				require.NoError(b, err)
			}
		})
	}
	pair.reportTimes(b, "search", searchCount)
	changes = changes[:0]
	for i := range rowCount / 20 {
		changes = append(changes, Change{Key: getListingKey(getListing(i)), Deleted: true})
	}
	pair.runInTurn(func(x *Index) { require.NoError(b, x.Apply(append([]Change(nil), changes...))) })
	for pair.indexes[0].GetStats().TombstoneCount+pair.indexes[1].GetStats().TombstoneCount > 0 {
		pair.runInTurn(func(x *Index) { x.Reclaim(50 * time.Millisecond) })
	}
	pair.reportTimes(b, "delete", len(changes))
}
