package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// restoreVersionGap separates a restore's version floor from its limit. It
	// leaves room for the writes of nodes that have yet to learn of the restore.
	restoreVersionGap = 1 << 24
	// maxRestoredVersion leaves half of the range below 2^53 for later versions.
	maxRestoredVersion = 1 << 52
	// minVersionEntryVersion is the log entry version of the first release that applies Restore.MinVersion.
	minVersionEntryVersion = 3
	// metadataTimeout bounds an update of the cluster's metadata.
	metadataTimeout = 10 * time.Second
	// restoreStepTimeout is how long a step waits for leaders and for admission.
	restoreStepTimeout = 5 * time.Second
)

// BeginRestore reserves an empty cluster for one backup, or reports how far the
// restore of that backup is. It succeeds only once every node refuses writes.
// It completes a FinishRestore that was interrupted, since a sealed shard takes no records.
func (c *Coordinator) BeginRestore(ctx context.Context, message *lagboundv1.BeginRestoreRequest) (*lagboundv1.BeginRestoreResponse, error) {
	if _, err := c.getTable(); err != nil {
		return nil, err
	}
	if err := request.ValidateID("backup_id", message.BackupId); err != nil {
		return nil, err
	}
	if message.MaxVersion > maxRestoredVersion {
		return nil, apierror.New(apierror.InvalidArgument, "max_version is %d, expected at most %d", message.MaxVersion, uint64(maxRestoredVersion))
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	state, err := c.cluster.Update(ctx, func(state *cluster.State) error { return c.reserveCluster(ctx, state, message) })
	if err != nil {
		return nil, apierror.From(err, apierror.OutcomeUnknown)
	}
	if state.Restore.Done {
		return &lagboundv1.BeginRestoreResponse{Done: true}, nil
	}
	// Each node checks its own copy of the state before a write.
	if unconfirmed := c.cluster.PublishAndWait(ctx); len(unconfirmed) > 0 {
		return nil, apierror.New(apierror.Unavailable, "node %s has not confirmed the restore, and could still accept writes; start it, or run `lagbound decommission %[1]s`", unconfirmed[0].Name)
	}
	reserved := state.Restore
	state, err = c.cluster.Update(ctx, func(state *cluster.State) error { return c.confirmRestore(ctx, state, reserved) })
	if err != nil {
		return nil, apierror.From(err, apierror.OutcomeUnknown)
	}
	totals, err := c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{}, nil)
	if err != nil {
		return nil, err
	}
	// Only a sealed shard proves that every record was sent. The record count includes
	// the creates of nodes that had yet to learn of the restore.
	if totals.MaxVersion < getVersionLimit(state.Restore) {
		return &lagboundv1.BeginRestoreResponse{}, nil
	}
	if err := c.sealRestore(ctx, state.Restore); err != nil {
		return nil, err
	}
	return &lagboundv1.BeginRestoreResponse{Done: true, Resumed: true}, nil
}

// reserveCluster starts a restore in state, unless that of the same backup is in progress,
// or has finished and no write has followed it.
func (c *Coordinator) reserveCluster(ctx context.Context, state *cluster.State, message *lagboundv1.BeginRestoreRequest) error {
	switch id := state.GetRestoringBackupID(); {
	case id == message.BackupId:
		return nil
	case id != "":
		return apierror.New(apierror.InvalidArgument,
			"backup_id is %s, but the cluster holds part of backup %s: finish that restore, or use a new cluster",
			message.BackupId, id)
	}
	if err := checkRestoredSchema(state.Schema, message.Schema); err != nil {
		return err
	}
	totals, err := c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{}, nil)
	isRepeated := state.Restore.BackupID == message.BackupId
	switch {
	case err != nil:
		return err
	case isRepeated && totals.MaxVersion == getVersionLimit(state.Restore):
		return nil
	case isRepeated && totals.RecordCount > 0:
		return apierror.New(apierror.InvalidArgument,
			"the cluster has changed since it restored backup %s, and holds %d records, expected an empty cluster to restore into",
			message.BackupId, totals.RecordCount)
	case totals.RecordCount > 0:
		return apierror.New(apierror.InvalidArgument,
			"the cluster holds %d records, expected an empty cluster to restore into", totals.RecordCount)
	}
	if job := purge.FindActiveJob(state); job != nil {
		return apierror.New(apierror.Unavailable,
			"purge %d is running, and would delete restored records: wait for it or cancel it", job.ID)
	}
	state.Restore = cluster.Restore{BackupID: message.BackupId, VersionFloor: message.MaxVersion, Unconfirmed: true}
	state.Expiry.MarkRestored()
	return raiseRestoredVersions(state, totals.MaxVersion)
}

// confirmRestore sets the final versions of reserved, for which every node refuses writes.
func (c *Coordinator) confirmRestore(ctx context.Context, state *cluster.State, reserved cluster.Restore) error {
	if state.Restore != reserved {
		return apierror.New(apierror.Unavailable, "a concurrent call has advanced the restore of backup %s", reserved.BackupID)
	}
	if !reserved.Unconfirmed {
		return nil
	}
	totals, err := c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{}, nil)
	if err != nil {
		return err
	}
	state.Restore.Unconfirmed = false
	return raiseRestoredVersions(state, totals.MaxVersion)
}

// raiseRestoredVersions makes the restore in state store only versions above usedVersion.
func raiseRestoredVersions(state *cluster.State, usedVersion uint64) error {
	if usedVersion == 0 {
		return nil
	}
	for _, node := range state.Nodes {
		if node.EntryVersion < minVersionEntryVersion {
			return apierror.New(apierror.Unavailable,
				"node %s has not reported release 0.4.0 or later, and could lower the versions of restored ids: "+
					"upgrade it, or use a new cluster", node.Name)
		}
	}
	state.Restore.MinVersion = usedVersion + 1
	state.Restore.VersionFloor = max(state.Restore.VersionFloor, state.Restore.MinVersion)
	return nil
}

// getVersionLimit returns the version at which a shard is sealed, and refuses restored records.
func getVersionLimit(restore cluster.Restore) uint64 {
	return restore.VersionFloor + restoreVersionGap
}

// checkRestoredSchema accepts a cluster that has further fields.
func checkRestoredSchema(existing *record.Schema, restored *lagboundv1.Schema) error {
	if existing.Dimensions != int(restored.GetDimensions()) || existing.Metric.String() != restored.GetMetric() {
		return apierror.New(apierror.InvalidArgument, "the backup has %d dimensions and the metric %.16q, but the cluster has %d and %q",
			restored.GetDimensions(), restored.GetMetric(), existing.Dimensions, existing.Metric)
	}
	for _, name := range slices.Sorted(maps.Keys(restored.GetFields())) {
		if field, found := existing.FindField(name); !found || field.Type.String() != restored.Fields[name] {
			return apierror.New(apierror.InvalidArgument, "the backup has the %.16s field %.64q, which the cluster lacks", restored.Fields[name], name)
		}
	}
	return nil
}

// findRestore returns a state in which the restore of backupID has begun.
func (c *Coordinator) findRestore(ctx context.Context, backupID string) (*cluster.State, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	if err := request.ValidateID("backup_id", backupID); err != nil {
		return nil, err
	}
	state := table.State
	if state.Restore.BackupID != backupID || state.Restore.Unconfirmed {
		ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
		defer cancel()
		if state, err = c.cluster.Refresh(ctx); err != nil {
			return nil, apierror.From(err, apierror.Unavailable)
		}
	}
	if state.Restore.BackupID != backupID || state.Restore.Unconfirmed {
		return nil, apierror.New(apierror.NotFound, "backup_id %.100q names no restore that has begun", backupID)
	}
	return state, nil
}

// RestoreRecords creates those of the records that are absent, with their versions or Restore.MinVersion.
func (c *Coordinator) RestoreRecords(ctx context.Context, message *lagboundv1.RestoreRecordsRequest) (*lagboundv1.RestoreRecordsResponse, error) {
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
		_, err = c.stepRestore(ctx, keyRange, &peerpb.RestoreRequest{VersionFloor: floor, VersionLimit: getVersionLimit(state.Restore)}, records)
	}
	if err != nil {
		return nil, err
	}
	return &lagboundv1.RestoreRecordsResponse{}, nil
}

// FinishRestore opens the cluster for writes if it holds the expected records.
func (c *Coordinator) FinishRestore(ctx context.Context, message *lagboundv1.FinishRestoreRequest) (*lagboundv1.FinishRestoreResponse, error) {
	state, err := c.findRestore(ctx, message.BackupId)
	if err != nil {
		return nil, err
	}
	totals, err := c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{}, nil)
	if err != nil {
		return nil, err
	}
	// Until a shard is sealed, the missing records can still be sent.
	if totals.RecordCount < message.RecordCount && totals.MaxVersion < getVersionLimit(state.Restore) {
		return nil, apierror.New(apierror.InvalidArgument, "record_count is %d, but the cluster holds only %d records", message.RecordCount, totals.RecordCount)
	}
	if err := c.sealRestore(ctx, state.Restore); err != nil {
		return nil, err
	}
	return &lagboundv1.FinishRestoreResponse{RecordCount: totals.RecordCount}, nil
}

// sealRestore seals every shard, and then marks the restore as done.
func (c *Coordinator) sealRestore(ctx context.Context, restore cluster.Restore) error {
	if _, err := c.stepRestore(ctx, record.FullRange, &peerpb.RestoreRequest{VersionFloor: getVersionLimit(restore)}, nil); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	_, err := c.cluster.Update(ctx, func(state *cluster.State) error {
		state.Restore.Done = state.Restore.Done || state.Restore == restore
		return nil
	})
	if err != nil {
		return apierror.From(err, apierror.OutcomeUnknown)
	}
	return nil
}

// stepRestore sends the versions in template to the shards in keyRange, each with
// its part of records. If there are records, shards without any are left out. It
// returns the sum of the record counts and the highest version.
func (c *Coordinator) stepRestore(ctx context.Context, keyRange record.Range, template *peerpb.RestoreRequest, records []request.RestoredRecord) (*peerpb.RestoreResponse, error) {
	var mutex sync.Mutex
	totals, deadline := &peerpb.RestoreResponse{}, time.Now().Add(restoreStepTimeout)
	step := func(ctx context.Context, _ peerpb.DataClient, shardRange record.Range) (bool, *peerpb.Refusal, error) {
		message := &peerpb.RestoreRequest{Range: peerpb.NewRange(shardRange), VersionFloor: template.VersionFloor, VersionLimit: template.VersionLimit}
		for _, restored := range records {
			if shardRange.Contains(restored.Hash) {
				message.Operations = append(message.Operations, restored.Encoded...)
			}
		}
		if len(records) > 0 && len(message.Operations) == 0 {
			return true, nil, nil
		}
		leader := c.router.GetTable().FindShard(shardRange.First).Leader
		response, err := peerpb.NewBackupClient(c.router.GetConnection(leader)).Restore(ctx, message)
		if err != nil || response.Refusal != nil {
			return false, response.GetRefusal(), err
		}
		mutex.Lock()
		defer mutex.Unlock()
		totals.RecordCount, totals.MaxVersion = totals.RecordCount+response.RecordCount, max(totals.MaxVersion, response.MaxVersion)
		return true, nil, nil
	}
	err := c.router.StepShards(ctx, keyRange, step, func(cause *apierror.Error) bool {
		return cause.Code != apierror.InvalidArgument && cause.Code != apierror.CapacityExceeded && time.Now().Before(deadline)
	})
	if err != nil {
		return totals, apierror.From(err, apierror.OutcomeUnknown)
	}
	return totals, nil
}
