package coordinator

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// restoreVersionGap separates a restore's version floor from its limit. It
	// leaves room for the writes of nodes that have yet to learn of the restore.
	restoreVersionGap = 1 << 24
	// metadataTimeout bounds an update of the cluster's metadata.
	metadataTimeout = 10 * time.Second
	// restoreStepTimeout is how long a step waits for leaders and for admission while no shard completes it.
	restoreStepTimeout = 5 * time.Second
	// maxRestoreCalls bounds the concurrent shard calls of a step, each of which takes memory on several nodes.
	maxRestoreCalls = 32
)

// getVersionLimit returns the version at which a shard is sealed, and refuses restored records.
func getVersionLimit(restore metadata.Restore) uint64 {
	return restore.VersionFloor + restoreVersionGap
}

func newConcurrentRestoreError(backupID string) error {
	return apierror.New(apierror.Unavailable, "a concurrent call has advanced the restore of backup %s", backupID)
}

func (c *Coordinator) validateBackupID(backupID string) error {
	if _, err := c.getTable(); err != nil {
		return err
	}
	return request.ValidateID("backup_id", backupID)
}

// updateRestore commits mutate, and returns the restore as mutate left it. For a repeated
// request of newAdminContext, it returns the current restore.
func (c *Coordinator) updateRestore(
	ctx context.Context, mutate func(*metadata.State) error,
) (restore metadata.Restore, err error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	isRepeated := true
	current, err := c.cluster.Update(ctx, func(state *metadata.State) error {
		err := mutate(state)
		restore, isRepeated = state.Restore, false
		return err
	})
	if err != nil {
		return restore, apierror.From(err, apierror.OutcomeUnknown)
	}
	if isRepeated {
		return current.Restore, nil
	}
	return restore, nil
}

// findRestore returns the current state, if the restore of backupID has begun in it.
func (c *Coordinator) findRestore(ctx context.Context, backupID string) (*metadata.State, error) {
	if err := c.validateBackupID(backupID); err != nil {
		return nil, err
	}
	state, err := c.refreshState(ctx)
	if err != nil {
		return nil, err
	}
	if state.Restore.BackupID != backupID || state.Restore.Unconfirmed || state.Restore.Aborting {
		return nil, apierror.New(apierror.NotFound,
			"backup_id %.100q names no restore that has begun and was not aborted", backupID)
	}
	return state, nil
}

// RestoreRecords creates those of the records that are absent, with their versions or Restore.MinVersion.
func (c *Coordinator) RestoreRecords(
	ctx context.Context, message *lagboundv1.RestoreRecordsRequest,
) (*lagboundv1.RestoreRecordsResponse, error) {
	state, err := c.findRestore(ctx, message.BackupId)
	if err != nil {
		return nil, err
	}
	floor := state.Restore.VersionFloor
	records, err := request.ParseRestoredRecords(state.Schema, message.Records,
		state.Restore.MinVersion, floor, peerpb.MaxShardWriteBytes)
	if err != nil {
		return nil, err
	}
	if len(records) > 0 {
		keyRange := record.Range{First: records[0].Hash, Last: records[len(records)-1].Hash}
		_, err = c.stepRestore(ctx, keyRange,
			&peerpb.RestoreRequest{VersionFloor: floor, VersionLimit: getVersionLimit(state.Restore)}, records)
	}
	if err != nil {
		return nil, err
	}
	return &lagboundv1.RestoreRecordsResponse{}, nil
}

// FinishRestore opens the cluster if it holds the expected records.
func (c *Coordinator) FinishRestore(
	ctx context.Context, message *lagboundv1.FinishRestoreRequest,
) (*lagboundv1.FinishRestoreResponse, error) {
	found, err := c.findRestore(ctx, message.BackupId)
	if err != nil {
		return nil, err
	}
	if restore := found.Restore; restore.Done && restore.Compared {
		if err := checkRestoredCount(restore.RecordCount, message.RecordCount); err != nil {
			return nil, err
		}
		return &lagboundv1.FinishRestoreResponse{RecordCount: restore.RecordCount}, nil
	}
	totals, err := c.readShardTotals(ctx)
	if err != nil {
		return nil, err
	}
	response := &lagboundv1.FinishRestoreResponse{RecordCount: totals.RecordCount}
	if found.Restore.Done {
		return response, nil
	}
	restore, err := c.updateRestore(ctx, func(state *metadata.State) error {
		if state.Restore != found.Restore {
			return newConcurrentRestoreError(message.BackupId)
		}
		state.Restore.Compared, state.Restore.RecordCount = true, totals.RecordCount
		return checkRestoredCount(totals.RecordCount, message.RecordCount)
	})
	if err == nil {
		err = c.sealRestore(ctx, restore, totals.RecordCount)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// checkRestoredCount proves that every record is stored, because the shards were empty
// at the confirmation, and have taken only the backup's records since.
func checkRestoredCount(storedCount, expectedCount uint64) error {
	if storedCount < expectedCount {
		return apierror.New(apierror.InvalidArgument,
			"record_count is %d, but the cluster holds only %d records, not counting deleted ones; repeat the restore",
			expectedCount, storedCount)
	}
	return nil
}

// sealRestore seals every shard, and marks the restore as done if they still hold recordCount records,
// and none was recovered. A recovery raises a shard's version above that of a seal.
func (c *Coordinator) sealRestore(ctx context.Context, restore metadata.Restore, recordCount uint64) error {
	totals, err := c.sealShards(ctx, restore)
	if err != nil {
		return err
	}
	_, err = c.updateRestore(ctx, func(state *metadata.State) error {
		if state.Restore != restore {
			return newConcurrentRestoreError(restore.BackupID)
		}
		// Delete markers are not counted, so only this check shows that a recovery may have lost some.
		if totals.MaxVersion > getVersionLimit(restore) {
			return apierror.New(apierror.InvalidArgument,
				"a recovery during the restore may have lost records or delete markers; repeat the restore")
		}
		state.Restore.Done = true
		return checkRestoredCount(totals.RecordCount, recordCount)
	})
	return err
}

// sealShards makes every shard refuse the records of restore, also delayed ones.
func (c *Coordinator) sealShards(ctx context.Context, restore metadata.Restore) (*peerpb.RestoreResponse, error) {
	return c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{VersionFloor: getVersionLimit(restore)}, nil)
}

// clearDeleteMarkers removes the markers from before restore, also in the shards that get no record.
// A shard does so at the first command that has the restore's floor and limit.
func (c *Coordinator) clearDeleteMarkers(ctx context.Context, restore metadata.Restore) error {
	template := &peerpb.RestoreRequest{VersionFloor: restore.VersionFloor, VersionLimit: getVersionLimit(restore)}
	_, err := c.stepRestore(ctx, record.FullRange, template, nil)
	return err
}

// readShardTotals includes every command that a leader has queued before the call.
func (c *Coordinator) readShardTotals(ctx context.Context) (*peerpb.RestoreResponse, error) {
	return c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{}, nil)
}

// stepRestore sends the versions in template to the shards in keyRange, each with
// its part of records. If there are records, shards without any are left out. It
// returns the sum of the record counts and the highest version.
func (c *Coordinator) stepRestore(
	ctx context.Context, keyRange record.Range, template *peerpb.RestoreRequest, records []request.RestoredRecord,
) (*peerpb.RestoreResponse, error) {
	var mutex sync.Mutex
	answeredCount := 0
	totals, deadline := &peerpb.RestoreResponse{}, time.Now().Add(restoreStepTimeout)
	step := func(ctx context.Context, _ peerpb.DataClient, shardRange record.Range) (bool, *peerpb.Refusal, error) {
		message := &peerpb.RestoreRequest{
			Range: peerpb.NewRange(shardRange), VersionFloor: template.VersionFloor, VersionLimit: template.VersionLimit,
		}
		for _, restored := range records {
			if shardRange.Contains(restored.Hash) {
				message.Operations = append(message.Operations, restored.Encoded...)
			}
		}
		if len(records) > 0 && len(message.Operations) == 0 {
			return true, nil, nil
		}
		leader := c.router.GetLeaderConnection(c.router.GetTable().FindShard(shardRange.First))
		response, err := peerpb.NewBackupClient(leader).Restore(ctx, message)
		if err != nil || response.Refusal != nil {
			return false, response.GetRefusal(), err
		}
		mutex.Lock()
		defer mutex.Unlock()
		totals.RecordCount, totals.MaxVersion = totals.RecordCount+response.RecordCount, max(totals.MaxVersion, response.MaxVersion)
		totals.HasDeleteMarkers = totals.HasDeleteMarkers || response.HasDeleteMarkers
		answeredCount, deadline = answeredCount+1, time.Now().Add(restoreStepTimeout)
		return true, nil, nil
	}
	limit := routing.StepLimit{Semaphore: semaphore.NewWeighted(maxRestoreCalls), Weight: 1}
	err := c.router.StepShardsWithin(ctx, limit, keyRange, step, func(cause *apierror.Error) bool {
		mutex.Lock()
		defer mutex.Unlock()
		return cause.Code != apierror.InvalidArgument && cause.Code != apierror.CapacityExceeded && time.Now().Before(deadline)
	})
	if err != nil && ctx.Err() != nil && time.Now().Before(deadline) && answeredCount > maxRestoreCalls {
		return totals, apierror.New(apierror.From(err, apierror.OutcomeUnknown).Code,
			"only %d of %d shards answered before the timeout, so the nodes are too slow for that many: "+
				"raise --memory-limit, or restore into fewer shards",
			answeredCount, len(c.router.GetTable().FindOverlapping(keyRange)))
	}
	if err != nil {
		return totals, apierror.From(err, apierror.OutcomeUnknown)
	}
	return totals, nil
}
