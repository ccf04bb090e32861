package cluster

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/placement"
)

const (
	// The smallest node holds minPlacedRecordCount records of any size, so fewer per node justify no move.
	minPlacedRecordCount = 1000
	// emptyMoveTimeout bounds the wait for the nodes and for the moves of empty shards. Later moves overlap the load.
	emptyMoveTimeout = 20 * time.Second
)

// placeEmptyShards exchanges the nodes of an existing cluster's shards, as Init does in a new one that expects counts.
// It does nothing unless every node answers and has no records. A concurrent write only makes a move longer.
func (m *Manager) placeEmptyShards(ctx context.Context, counts []uint64) error {
	state := m.GetState()
	if estimateRecordCount(counts, record.FullRange)*uint64(state.ReplicaCount) < minPlacedRecordCount*uint64(len(state.Nodes)) {
		return nil
	}
	timeout := emptyMoveTimeout
	if deadline, exists := ctx.Deadline(); exists {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !m.confirmEmptiness(waitContext) {
		return nil
	}
	m.waitForMoves(waitContext)
	_, err := m.Update(ctx, func(current *metadata.State) error {
		if !current.HasPendingChanges() {
			model := metadata.NewModel(current, nil, nil)
			setExpectedRecordCounts(model, current, counts)
			model.ExchangeEmptyShards()
			current.ApplyModel(model)
		}
		return nil
	})
	if err == nil {
		m.waitForMoves(waitContext)
	}
	return err
}

// confirmEmptiness reports whether all nodes have answered before the end of ctx, and none has a record.
func (m *Manager) confirmEmptiness(ctx context.Context) bool {
	for {
		state, reports := m.GetState(), m.CollectReports(ctx)
		hasRecords := func(shard placement.Shard) bool { return shard.RecordCount > 0 }
		if slices.ContainsFunc(metadata.NewModel(state, reports, nil).Shards, hasRecords) {
			return false
		}
		if !slices.ContainsFunc(state.Nodes, func(node metadata.Node) bool { return reports[node.ID] == nil }) {
			return true
		}
		if !concurrent.WaitForEvent(ctx, nil, initRetryInterval) {
			return false
		}
	}
}

// waitForMoves returns once no shard moves or splits, or when ctx ends.
func (m *Manager) waitForMoves(ctx context.Context) {
	for ctx.Err() == nil && m.GetState().HasPendingChanges() {
		concurrent.WaitForEvent(ctx, nil, initRetryInterval)
	}
}

// setExpectedRecordCounts takes a model that NewModel made from state.
func setExpectedRecordCounts(model *placement.Cluster, state *metadata.State, counts []uint64) {
	for i := range model.Shards {
		model.Shards[i].RecordCount = estimateRecordCount(counts, state.Shards[i].Range)
	}
}

// estimateRecordCount returns the part of counts, which divide the key space equally, that falls into keyRange.
func estimateRecordCount(counts []uint64, keyRange record.Range) uint64 {
	// In these units, each count has a range of length 1.
	scale := float64(len(counts)) / math.MaxUint64
	start, end := float64(keyRange.First)*scale, float64(keyRange.Last)*scale
	var sum float64
	for i, count := range counts {
		sum += float64(count) * max(0, min(float64(i+1), end)-max(float64(i), start))
	}
	return uint64(min(math.Round(sum), math.MaxUint32))
}
