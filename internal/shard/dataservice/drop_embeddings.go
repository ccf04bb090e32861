package dataservice

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	dropPollInterval = 500 * time.Millisecond
	// A step examines up to dropPageSize records, and a foreground write waits behind at most dropBatchSize removals.
	dropPageSize, dropBatchSize = 2048, 256
	dropStepTimeout             = 5 * time.Second
)

// removeDroppedEmbeddings advances the removal in each shard that this node leads, until ctx ends. The progress is in
// the shards' replicated states, so a new leader or the half of a split continues it.
func (s *Service) removeDroppedEmbeddings(ctx context.Context) {
	data := s.data.Load()
	for concurrent.WaitForTick(ctx, dropPollInterval) {
		for hasWorked := true; hasWorked && ctx.Err() == nil; {
			hasWorked = false
			for _, replica := range data.Replicas.List() {
				hasWorked = s.stepDrop(ctx, replica, data.Builder.GetSchema()) || hasWorked
			}
		}
	}
}

// stepDrop reports whether it has applied a command. After a failure, the next poll repeats the step.
func (s *Service) stepDrop(ctx context.Context, replica *shard.Replica, schema *record.Schema) bool {
	state := replica.GetState()
	progress := &state.EmbeddingDrop
	if !progress.IsBehind(schema) || !replica.GetRaftStatus().IsLeader {
		return false
	}
	isOutdated := progress.Dropped.Count < schema.DropCount
	command := &statemachine.DropEmbeddings{Dropped: progress.Dropped}
	if isOutdated {
		command.Dropped = schema.GetDroppedEmbeddings()
	} else if err := s.listDroppedValues(command, state); err != nil {
		return false
	}
	failpoint.Reach("drop-embeddings/before-propose")
	ctx, cancel := context.WithTimeout(ctx, dropStepTimeout)
	defer cancel()
	return s.execute(ctx, replica, state.Range, command, !isOutdated) == nil
}

// listDroppedValues sets the keys of command. The page's last key is listed in any case, to advance the cursor.
// The store needs no barrier: it holds all entries up to state, and later ones add no such value.
func (s *Service) listDroppedValues(command *statemachine.DropEmbeddings, state *store.ShardState) error {
	recordCount, pageSize, batchSize := 0, failpoint.Vary(dropPageSize, 1), failpoint.Vary(dropBatchSize, 1)
	command.IsLastBatch = true
	return s.config.Store.WithView(func(view *store.View) error {
		return view.ScanParts(state.Range, state.EmbeddingDrop.Cursor, nil,
			func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				if recordCount++; recordCount == pageSize || command.Dropped.IsInRecord(stored) {
					command.Keys = append(command.Keys, key)
				}
				command.IsLastBatch = recordCount < pageSize && len(command.Keys) < batchSize
				return command.IsLastBatch, nil
			})
	})
}
