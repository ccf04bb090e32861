package hnsw

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Writers rotate a full row, which moves every edge. A lost update or a torn read loses one.
func TestRowLockHidesMovingEdges(t *testing.T) {
	const writerCount, rotationCount = 3, 20_000
	f := newFixture(t, newConfig(vector.Cosine, 8))
	f.insertGenerated(1)
	row := f.edges.getRow(0, 0)
	var expected []uint32
	for target := range uint32(row.getCapacity()) {
		expected = append(expected, target)
	}
	row.setEdges(expected)
	var finishedCount, tornCount atomic.Int64
	concurrent.RunParallel(writerCount+1, func(index int) {
		var buffer edgeBuffer
		if index == writerCount {
			for finishedCount.Load() < writerCount {
				targets := f.edges.loadStableTargets(0, 0, &buffer)
				if slices.Sort(targets); !slices.Equal(targets, expected) {
					tornCount.Add(1)
				}
			}
			return
		}
		for range rotationCount {
			edges := f.edges.lockRow(0, 0).loadEdges(&buffer)
			row.setEdges(append(edges[1:], edges[0]))
			row.unlock()
		}
		finishedCount.Add(1)
	})
	require.Zero(t, tornCount.Load())
	shift := writerCount * rotationCount % len(expected)
	require.Equal(t, slices.Concat(expected[shift:], expected[:shift]), row.loadEdges(new(edgeBuffer)))
}
