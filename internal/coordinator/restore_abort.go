package coordinator

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
)

const abortPollInterval = 100 * time.Millisecond

// AbortRestore deletes the records of an unfinished restore, and returns once the empty cluster is open.
func (c *Coordinator) AbortRestore(
	ctx context.Context, message *lagboundv1.AbortRestoreRequest,
) (*lagboundv1.AbortRestoreResponse, error) {
	if err := c.validateBackupID(message.BackupId); err != nil {
		return nil, err
	}
	adminContext, err := c.newAdminContext(ctx, "restore", message)
	if err != nil {
		return nil, err
	}
	response, isRepeated := &lagboundv1.AbortRestoreResponse{}, true
	restore, err := c.updateRestore(adminContext, func(state *metadata.State) (err error) {
		isRepeated = false
		response.Aborted, err = c.beginAbort(ctx, state, message)
		return err
	})
	if isRepeated {
		response.Aborted = restore.BackupID == "" || restore.BackupID == message.BackupId && restore.Aborting
	}
	for err == nil && response.Aborted && restore.Aborting {
		restore, err = c.updateRestore(ctx, func(state *metadata.State) error { return c.advanceAbort(ctx, state) })
		if restore.Aborting && !concurrent.Sleep(ctx, abortPollInterval) {
			err = apierror.New(apierror.OutcomeUnknown, "the restored records are still being deleted; repeat the request")
		}
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// beginAbort records the abort before any record is deleted, so that no concurrent FinishRestore succeeds.
func (c *Coordinator) beginAbort(
	ctx context.Context, state *metadata.State, message *lagboundv1.AbortRestoreRequest,
) (isAborted bool, err error) {
	switch {
	case state.GetRestoringBackupID() != message.BackupId:
		return false, nil
	case state.Restore.Unconfirmed:
		state.ReleaseReservation(message.BackupId)
		return true, nil
	case message.IfEmpty:
		if totals, err := c.readShardTotals(ctx); err != nil || totals.RecordCount > 0 {
			return false, err
		}
	}
	state.Restore.Aborting = true
	return true, nil
}

// advanceAbort ends the restore in state if the sealed shards are empty, and otherwise keeps a purge running.
func (c *Coordinator) advanceAbort(ctx context.Context, state *metadata.State) error {
	if !state.Restore.Aborting || purge.FindActiveJob(state) != nil {
		return nil
	}
	totals, err := c.sealShards(ctx, state.Restore)
	if err != nil {
		return err
	}
	if totals.RecordCount > 0 || totals.HasDeleteMarkers {
		purge.AddUnfilteredJob(state)
		return nil
	}
	// The delete of a restored record would have exceeded the limit.
	if totals.MaxVersion == getVersionLimit(state.Restore) {
		state.SkippedVersions = metadata.SkippedVersions{After: max(state.Restore.MinVersion, 1) - 1, Last: totals.MaxVersion}
	}
	if state.Restore.CreatedExpiry {
		state.Expiry = metadata.Expiry{}
	}
	state.Restore = metadata.Restore{}
	return nil
}
