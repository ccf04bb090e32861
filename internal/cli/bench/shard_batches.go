package bench

import (
	"context"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// identityLister returns the identities that belong to the numbers from first up to end.
type identityLister func(first, end int) []workload.Identity

type batchProcessor func([]workload.Identity) error

// writePacer adapts a pause before each write, so that about one in three is refused.
// A refused write is sent again, which costs as much network time as the first attempt.
type writePacer struct{ pause atomic.Int64 }

func (p *writePacer) getPause() time.Duration { return time.Duration(p.pause.Load()) }

// recordOutcome may lose one of two concurrent updates.
func (p *writePacer) recordOutcome(wasRefused bool) {
	const step, maxPause = time.Millisecond, 500 * time.Millisecond
	pause := p.getPause() * 95 / 100
	if wasRefused {
		pause = min(p.getPause()*11/10+step, maxPause)
	}
	p.pause.Store(int64(pause))
}

// newLoader returns the processor that creates the listings of one shard.
func (r *runner) newLoader(ctx context.Context) batchProcessor {
	var pacer writePacer
	return func(identities []workload.Identity) error {
		concurrent.Sleep(ctx, pacer.getPause())
		outcome := r.sendPaced(ctx, r.clients.newTarget(writeRequest), r.model.PlanCreatesOf(identities))
		pacer.recordOutcome(outcome.counts.Refused > 0)
		return outcome.err
	}
}

// computePacedBatchSize returns the size of the batches of the load, client purges and
// the read-back. Its embeddings take at most 256 KiB.
func (r *runner) computePacedBatchSize() int {
	return min(500, 256<<10/(4*r.generator.GetDimensions()))
}

// processByShard lists the identities of [0, count), and processes them in batches. Each shard has
// its own batches, goroutines and batchProcessor, so one that stalls does not idle the others.
func (r *runner) processByShard(
	ctx context.Context, count int, list identityLister, newProcessor func() batchProcessor,
) error {
	groups, err := groupByHashRange(ctx, count, list, max(1, r.report.Environment.ShardCount))
	if err != nil {
		return err
	}
	concurrency := (r.config.Traffic.Concurrency + len(groups) - 1) / len(groups)
	tasks, ctx := errgroup.WithContext(ctx)
	for _, identities := range groups {
		process := newProcessor()
		tasks.Go(func() error {
			return processRanges(ctx, concurrency, len(identities), r.computePacedBatchSize(), func(first, end int) error {
				return process(identities[first:end])
			})
		})
	}
	return tasks.Wait()
}

// groupByHashRange divides the identities among rangeCount equal ranges, which are the shards until one splits.
func groupByHashRange(ctx context.Context, count int, list identityLister, rangeCount int) ([][]workload.Identity, error) {
	const listSize = 4096
	var mutex sync.Mutex
	groups := make([][]workload.Identity, rangeCount)
	err := processRanges(ctx, runtime.GOMAXPROCS(0), count, listSize, func(first, end int) error {
		identities := list(first, end)
		groupIndexes := make([]uint64, len(identities))
		for i, identity := range identities {
			groupIndexes[i], _ = bits.Mul64(record.NewKey(identity.FormatID()).Hash(), uint64(rangeCount))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i, index := range groupIndexes {
			groups[index] = append(groups[index], identities[i])
		}
		return nil
	})
	return groups, err
}
