package bench

import (
	"context"
	"math/bits"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// identityLister returns the identities that belong to the numbers from first up to end.
type identityLister func(first, end int) []workload.Identity

// computePacedBatchSize returns the size of the batches of the load, client purges and
// the read-back. Its embeddings take at most 256 KiB.
func (r *runner) computePacedBatchSize() int {
	return min(500, 256<<10/(4*r.generator.GetDimensions()))
}

// processByShard lists the identities of [0, count), and processes them in batches. Each shard has
// its own batches and goroutines, so one that stalls does not idle the others.
func (r *runner) processByShard(ctx context.Context, count int, list identityLister, process func([]workload.Identity) error) error {
	groups, err := groupByHashRange(ctx, count, list, max(1, r.report.Environment.ShardCount))
	if err != nil {
		return err
	}
	concurrency := (r.config.Traffic.Concurrency + len(groups) - 1) / len(groups)
	tasks, ctx := errgroup.WithContext(ctx)
	for _, identities := range groups {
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
