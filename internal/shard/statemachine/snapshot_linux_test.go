package statemachine_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// copySnapshot encodes a snapshot of c while destination stages it.
func (c *churnShard) copySnapshot(b *testing.B, destination *store.Store) {
	snapshot, err := c.store.OpenSnapshot(machinetest.LoadState(b, c.store).ID)
	require.NoError(b, err)
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(snapshot.Encode(writer)) }()
	staged, err := destination.StageSnapshot(reader, acceptAll)
	require.NoError(b, err)
	require.NoError(b, destination.Flush())
	staged.Discard()
	require.NoError(b, snapshot.Close())
}

// BenchmarkSnapshot copies a shard between two stores, and reports the CPU time of both.
func BenchmarkSnapshot(b *testing.B) {
	for dimensions, recordCount := range map[int]int{64: 1_500_000, 768: 200_000} {
		shard := newChurnShard(b, dimensions)
		shard.applyChanges(b, recordCount, true)
		shard.applyChanges(b, recordCount/2, false)
		for _, isCold := range []bool{false, true} {
			b.Run(fmt.Sprintf("dimensions=%d/cold=%t", dimensions, isCold), func(b *testing.B) {
				destination, start := newChurnShard(b, dimensions).store, process.GetCPUTime()
				for range b.N {
					if isCold {
						shard.evictSegments(b)
					}
					shard.copySnapshot(b, destination)
				}
				b.ReportMetric(float64(process.GetCPUTime()-start)/float64(b.N*len(shard.ids)), "cpu-ns/record")
				require.NoError(b, destination.Close())
			})
		}
		require.NoError(b, shard.store.Close())
	}
}
