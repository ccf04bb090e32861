package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// livenessTimeout is how long a node may take to confirm a state that it has already stored.
const livenessTimeout = 500 * time.Millisecond

// BeginRestore reserves an empty cluster for one backup, or reports how far the
// restore of that backup is. It succeeds only once every node refuses reads and writes.
// The cluster adopts the text settings that it lacks, and the version of the backup's analyzer.
// It completes a FinishRestore that was interrupted after its comparison.
func (c *Coordinator) BeginRestore(
	ctx context.Context, message *lagboundv1.BeginRestoreRequest,
) (*lagboundv1.BeginRestoreResponse, error) {
	if err := c.validateBackupID(message.BackupId); err != nil {
		return nil, err
	}
	if message.MaxVersion > statemachine.MaxRestoredVersion {
		return nil, apierror.New(apierror.InvalidArgument, "max_version is %d, expected at most %d",
			message.MaxVersion, uint64(statemachine.MaxRestoredVersion))
	}
	// A failed `lagbound restore` may have left an abort unfinished.
	if c.cluster.GetState().Restore.Aborting {
		if _, err := c.updateRestore(ctx, func(state *metadata.State) error { return c.advanceAbort(ctx, state) }); err != nil {
			return nil, err
		}
	}
	// The request is recorded with the confirmation, so that a retry can follow a released reservation.
	adminContext, err := c.newAdminContext(ctx, "restore", message)
	if err != nil {
		return nil, err
	}
	// The reservation and the confirmation each call every shard, so each has its own timeout.
	reserveContext, cancelReserve := context.WithTimeout(ctx, metadataTimeout)
	defer cancelReserve()
	restore, err := c.updateRestore(reserveContext, func(state *metadata.State) error {
		switch {
		case !state.HasRequest(adminContext):
			return c.reserveCluster(reserveContext, state, message)
		case state.Restore.BackupID != message.BackupId || state.Restore.Aborting:
			return apierror.New(apierror.NotFound, "the restore of backup %s that this request began was aborted", message.BackupId)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if restore.Done {
		if _, err := c.updateRestore(adminContext, func(*metadata.State) error { return nil }); err != nil {
			return nil, err
		}
		return &lagboundv1.BeginRestoreResponse{Done: true}, nil
	}
	confirmContext, cancelConfirm := context.WithTimeout(ctx, metadata.ReservationTimeout)
	defer cancelConfirm()
	restore, err = c.updateRestore(adminContext, func(state *metadata.State) error {
		return c.confirmRestore(confirmContext, state, message.BackupId)
	})
	if err != nil {
		// If this fails too, the metadata leader releases the reservation.
		_, _ = c.updateRestore(context.WithoutCancel(ctx), func(state *metadata.State) error {
			state.ReleaseReservation(message.BackupId)
			return nil
		})
		return nil, err
	}
	if restore.BackupID != message.BackupId || restore.Unconfirmed || restore.Aborting || restore.Done {
		return nil, newConcurrentRestoreError(message.BackupId)
	}
	if restore.Compared {
		if err := c.sealRestore(ctx, restore, restore.RecordCount); err != nil {
			return nil, err
		}
		return &lagboundv1.BeginRestoreResponse{Done: true, Resumed: true}, nil
	}
	// A recovery from a node without the confirmation would release a reservation that has records.
	if err := c.publishRestore(ctx, metadata.ReservationTimeout); err != nil {
		return nil, err
	}
	totals, err := c.readShardTotals(ctx)
	if err == nil && totals.HasDeleteMarkers {
		err = c.clearDeleteMarkers(ctx, restore)
	}
	if err == nil {
		err = c.schemaChanges.AdoptTextSettings(ctx, message.Schema, totals.RecordCount == 0)
	}
	if err != nil {
		return nil, err
	}
	return &lagboundv1.BeginRestoreResponse{}, nil
}

// publishRestore returns an error unless every node has stored this node's copy of the state.
func (c *Coordinator) publishRestore(ctx context.Context, timeout time.Duration) error {
	if unconfirmed := c.cluster.PublishAndWait(ctx, timeout); len(unconfirmed) > 0 {
		return apierror.New(apierror.Unavailable, "node %s has not confirmed the restore, and could still accept writes; "+
			"start or replace it, or run `lagbound decommission %[1]s` if enough nodes remain", unconfirmed[0].Name)
	}
	return nil
}

// reserveCluster starts a restore in state, unless that of the same backup is in progress,
// or has finished and no write has followed it.
func (c *Coordinator) reserveCluster(
	ctx context.Context, state *metadata.State, message *lagboundv1.BeginRestoreRequest,
) error {
	switch id := state.GetRestoringBackupID(); {
	case id == "":
	case state.Restore.Aborting:
		return state.CheckWritable()
	case id == message.BackupId:
		return nil
	case state.Restore.Unconfirmed:
		return state.CheckWritable()
	default:
		return apierror.New(apierror.InvalidArgument,
			"backup_id is %s, but the cluster holds part of backup %s: finish that restore, or run `lagbound restore --abort`",
			message.BackupId, id)
	}
	if err := checkRestoredSchema(state.Schema, message.Schema); err != nil {
		return err
	}
	missingSettings, err := textschema.ListMissingSettings(state.Schema, message.Schema)
	if err != nil {
		return apierror.New(apierror.InvalidArgument,
			"the backup's text settings do not apply: %v; remove the cluster's own, and set them again after the restore", err)
	}
	totals, err := c.readShardTotals(ctx)
	isRepeated := state.Restore.BackupID == message.BackupId
	switch {
	case err != nil:
		return err
	case isRepeated && totals.MaxVersion == getVersionLimit(state.Restore) && totals.RecordCount >= state.Restore.RecordCount &&
		len(missingSettings) == 0:
		return nil
	case isRepeated && totals.RecordCount > 0:
		return apierror.New(apierror.InvalidArgument,
			"the cluster has changed since it restored backup %s, and holds %d records, expected an empty cluster to restore into",
			message.BackupId, totals.RecordCount)
	case totals.RecordCount > 0:
		return newNotEmptyError(totals.RecordCount)
	}
	if job := purge.FindActiveJob(state); job != nil {
		return apierror.New(apierror.Unavailable,
			"%s %d is running, and would change restored records: wait for it or cancel it", job.GetKind(), job.ID)
	}
	// Attempts while a node is down must not interrupt other clients.
	if err := c.publishRestore(ctx, livenessTimeout); err != nil {
		return err
	}
	state.Restore = metadata.Restore{BackupID: message.BackupId, VersionFloor: message.MaxVersion, Unconfirmed: true}
	raiseRestoredVersions(state, totals.MaxVersion)
	return nil
}

func newNotEmptyError(recordCount uint64) error {
	return apierror.New(apierror.InvalidArgument,
		"the cluster holds %d records, expected an empty cluster to restore into", recordCount)
}

// confirmRestore makes the shards accept the records of backupID, unless they are known to hold all of them.
// It runs inside an update, which commits only if state is still the one that the nodes have confirmed.
func (c *Coordinator) confirmRestore(ctx context.Context, state *metadata.State, backupID string) error {
	restore := &state.Restore
	if state.GetRestoringBackupID() != backupID || restore.Aborting {
		return newConcurrentRestoreError(backupID)
	}
	if restore.Unconfirmed {
		// Each node checks its own copy of the state before a write.
		if err := c.publishRestore(ctx, metadata.ReservationTimeout); err != nil {
			return err
		}
	}
	totals, err := c.readShardTotals(ctx)
	switch {
	case err != nil:
		return err
	case restore.Unconfirmed && totals.RecordCount > 0:
		return newNotEmptyError(totals.RecordCount)
	case restore.Unconfirmed:
		restore.Unconfirmed = false
		state.Expiry.MarkRestored()
		raiseRestoredVersions(state, totals.MaxVersion)
		return nil
	case restore.Compared && totals.RecordCount >= restore.RecordCount && totals.MaxVersion <= getVersionLimit(*restore):
		return nil
	}
	restore.Compared, restore.RecordCount = false, 0
	if totals.MaxVersion >= getVersionLimit(*restore) {
		// A recovery or an interrupted FinishRestore has sealed a shard, which may still lack records.
		restore.VersionFloor = totals.MaxVersion
	}
	return nil
}

// raiseRestoredVersions makes the restore in state store only versions above those that were given out.
// shardVersion is the highest version of any shard.
func raiseRestoredVersions(state *metadata.State, shardVersion uint64) {
	if shardVersion == 0 {
		return
	}
	state.Restore.MinVersion = shardVersion + 1
	state.Restore.VersionFloor = max(state.Restore.VersionFloor, state.Restore.MinVersion)
	if shardVersion == state.SkippedVersions.Last {
		state.Restore.MinVersion = state.SkippedVersions.After + 1
	}
}

// checkRestoredSchema accepts a cluster that has further fields or embeddings.
func checkRestoredSchema(existing *record.Schema, restored *lagboundv1.Schema) error {
	embeddings, err := metadata.ParseEmbeddings(restored)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "schema: %v", err)
	}
	if err := metadata.CheckEmbeddings(existing, embeddings, "the backup"); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(restored.GetFields())) {
		if field, found := existing.FindField(name); !found || field.GetTypeName() != restored.Fields[name] {
			return apierror.New(apierror.InvalidArgument, "the backup has the %.16s field %.64q, which the cluster lacks",
				restored.Fields[name], name)
		}
	}
	return nil
}
