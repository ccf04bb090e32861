package faults

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/test/driver"
)

const (
	// bulkRecordBytes is the memory that a local node gets for each bulk record, at 64 dimensions.
	bulkRecordBytes = 480
	bulkWriterCount = 6
	// bulkWriteTimeout ends a request to a node that lost power, which closes no connection.
	bulkWriteTimeout = 10 * time.Second
	// snapshotRecordCount bulk records can be read within the timeout of a snapshot.
	snapshotRecordCount = 10_000
)

var bulkCount = flag.Int("bulk-records", 0, "further records that the feature workload loads first, and partly purges")

// scaleForBulk lengthens the interval of a client whose work grows with the records.
func scaleForBulk(interval time.Duration) time.Duration {
	return interval * time.Duration(1+*bulkCount/100_000)
}

func (f *featureWorkload) writeBulkRecords() {
	writes := f.NewGenerator(rand.New(rand.NewPCG(f.seed, 4<<32))).GenerateBulkRecords(*bulkCount)
	nodes := f.getNodes()
	writers, ctx := errgroup.WithContext(f.t.Context())
	writers.SetLimit(bulkWriterCount)
	for chunk := range slices.Chunk(writes, driver.MaxBatchSize) {
		batch := driver.Batch{Key: driver.GenerateToken(), Writes: chunk}
		writers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return f.PollUntil(func() error {
				ctx, cancel := context.WithTimeout(f.t.Context(), bulkWriteTimeout)
				defer cancel()
				return batch.SendUnsettled(ctx, nodes[rand.IntN(len(nodes))])
			})
		})
	}
	require.NoError(f.t, writers.Wait(), "load of the bulk records")
	f.logEvent("loaded %d bulk records", len(writes))
	f.SnapshotDivisor = len(writes) / snapshotRecordCount
	// The checker evaluates equal records together only if every query must cover them.
	time.Sleep(f.lagBound)
}
