package index

import (
	"context"
	"flag"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

var (
	churnMix         = flag.String("churn-mix", "churn", "mix of changes in BenchmarkChurn")
	churnChangeCount = flag.Int("churn-changes", 500_000, "number of changes in BenchmarkChurn")
	churnBatchSize   = flag.Int("churn-batch", 4096, "changes per call of Apply in BenchmarkChurn")
	churnWorkerCount = flag.Int("churn-workers", 4, "Config.Workers in BenchmarkChurn")
	churnSweepShare  = flag.Float64("churn-sweep-share", 0.1, "tombstones per row at which BenchmarkChurn sweeps")
)

// changeSource draws the writes of `lagbound bench`. A delete frees a listing's
// slot, which a later create fills with the next generation.
type changeSource struct {
	fixture   *workloadFixture
	mix       workload.Mix
	random    *rand.Rand
	listings  []workload.Listing
	isDeleted []bool
	freeSlots []int
}

func newChangeSource(b *testing.B, f *workloadFixture) *changeSource {
	mix, err := workload.FindMix(*churnMix)
	require.NoError(b, err)
	s := &changeSource{fixture: f, mix: mix, random: rand.New(rand.NewPCG(5, 6)), isDeleted: make([]bool, *workloadRowCount)}
	for number := range *workloadRowCount {
		s.listings = append(s.listings, getListing(number))
	}
	return s
}

func (s *changeSource) drawChange() Change {
	for {
		kind, slot := s.mix.SelectKind(s.random.Float64()), workload.ComputeZipfRank(s.random.Float64(), len(s.listings))
		switch {
		case kind == workload.Delete:
			slot = s.random.IntN(len(s.listings))
		case kind == workload.Create && len(s.freeSlots) > 0:
			slot, s.freeSlots = s.freeSlots[0], s.freeSlots[1:]
		}
		listing := &s.listings[slot]
		if s.isDeleted[slot] != (kind == workload.Create) || s.isDeleted[slot] && slices.Contains(s.freeSlots, slot) {
			continue
		}
		switch kind {
		case workload.PriceEdit:
			listing.PriceRevision++
		case workload.EmbeddingEdit:
			listing.EmbeddingRevision++
		case workload.Create:
			listing.Generation, s.isDeleted[slot] = listing.Generation+1, false
		default:
			s.isDeleted[slot], s.freeSlots = true, append(s.freeSlots, slot)
			return Change{Key: s.fixture.buildChange(*listing, false).Key, Deleted: true}
		}
		return s.fixture.buildChange(*listing, kind != workload.PriceEdit)
	}
}

// stopwatch sums the wall time and the process's CPU time of calls.
type stopwatch struct{ wallTime, cpuTime time.Duration }

// measureCall labels the profile's samples with step=name.
func (s *stopwatch) measureCall(b *testing.B, name string, call func()) {
	start, startCPUTime := time.Now(), process.GetCPUTime()
	pprof.Do(b.Context(), pprof.Labels("step", name), func(context.Context) { call() })
	s.wallTime, s.cpuTime = s.wallTime+time.Since(start), s.cpuTime+process.GetCPUTime()-startCPUTime
}

func (s *stopwatch) reportMetrics(b *testing.B, name string) {
	b.ReportMetric(float64(s.wallTime.Microseconds())/float64(*churnChangeCount), name+"-wall-us")
	b.ReportMetric(float64(s.cpuTime.Microseconds())/float64(*churnChangeCount), name+"-cpu-us")
}

func isSweepDue(x *Index) bool {
	stats := x.GetStats()
	return float64(stats.TombstoneCount) >= *churnSweepShare*float64(stats.RowCount)
}

// BenchmarkChurn measures the time per change of one node of three: a peer applies
// two thirds of each batch first, and supplies their hints. Use -benchtime 1x.
func BenchmarkChurn(b *testing.B) {
	f := newWorkloadFixture(b)
	f.config.Workers = *churnWorkerCount
	peer, source := f.index, newChangeSource(b, f)
	f.index = f.loadIndex(b)
	defer f.index.Close()
	var apply, sweep stopwatch
	for range *churnChangeCount / *churnBatchSize {
		var own, hinted []Change
		for range *churnBatchSize {
			if change := source.drawChange(); change.Key.Hash()%3 == 0 {
				own = append(own, change)
			} else {
				hinted = append(hinted, change)
			}
		}
		applyAndAttachHints(b, peer, hinted, len(hinted))
		apply.measureCall(b, "apply", func() {
			changes := slices.Concat(own, hinted)
			applyAndAttachHints(b, f.index, changes, len(own))
			own = changes[:len(own)]
		})
		require.NoError(b, peer.Apply(own))
		if isSweepDue(peer) {
			reclaimAll(peer)
			sweep.measureCall(b, "sweep", func() { reclaimAll(f.index) })
		}
	}
	sweep.measureCall(b, "sweep", func() { reclaimAll(f.index) })
	f.measureSearches(b, SearchRequest{Limit: rerankCount, Ef: 24}, 10, func(*rand.Rand) workload.Filter {
		return workload.Filter{}
	})
	apply.reportMetrics(b, "apply")
	sweep.reportMetrics(b, "sweep")
}
