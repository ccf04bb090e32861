package coordinator

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// fakeBackupServer keeps the version of each shard, and no records.
type fakeBackupServer struct {
	peerpb.UnimplementedBackupServer
	mutex    sync.Mutex
	versions map[record.Range]uint64
}

func (s *fakeBackupServer) Restore(_ context.Context, request *peerpb.RestoreRequest) (*peerpb.RestoreResponse, error) {
	return &peerpb.RestoreResponse{MaxVersion: s.raiseVersion(request.Range.ToRange(), request.VersionFloor)}, nil
}

func (s *fakeBackupServer) raiseVersion(keyRange record.Range, floor uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.versions == nil {
		s.versions = map[record.Range]uint64{}
	}
	s.versions[keyRange] = max(s.versions[keyRange], floor)
	return s.versions[keyRange]
}

func TestBeginRestoreCompletesAnInterruptedFinish(t *testing.T) {
	f := newFixture(t, 3)
	state := f.metadata.state.Load()
	request := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(state.Schema), MaxVersion: 100}
	limit := request.MaxVersion + restoreVersionGap
	requireBegin := func(isDone, isResumed bool, expectedBackupID string) {
		t.Helper()
		response, err := f.BeginRestore(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, isDone, response.Done, "done")
		require.Equal(t, isResumed, response.Resumed, "resumed")
		status, err := f.Status(t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		require.Equal(t, expectedBackupID, status.RestoringBackupId)
	}
	requireBegin(false, false, "b1")
	f.backups.raiseVersion(state.Shards[1].Range, limit-1)
	requireBegin(false, false, "b1")

	// FinishRestore has sealed one shard, and then failed.
	f.backups.raiseVersion(state.Shards[1].Range, limit)
	requireBegin(true, true, "")
	for _, shard := range state.Shards {
		require.Equal(t, limit, f.backups.raiseVersion(shard.Range, 0))
	}
	requireBegin(true, false, "")
}

func TestBeginRestoreIsRefusedDuringAPurge(t *testing.T) {
	f := newFixture(t, 3)
	state := f.metadata.state.Load().Clone()
	state.Purges = []cluster.Purge{{ID: 7, State: cluster.PurgeRunning}}
	request := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(state.Schema)}
	require.ErrorContains(t, f.reserveCluster(t.Context(), state, request), "purge 7 is running")
}

func TestRestoredVersionsExceedWritesBeforeTheConfirmation(t *testing.T) {
	f := newFixture(t, 3)
	state := f.metadata.state.Load().Clone()
	request := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(state.Schema), MaxVersion: 5}
	require.NoError(t, f.reserveCluster(t.Context(), state, request))
	f.backups.raiseVersion(state.Shards[1].Range, 9)
	require.ErrorContains(t, f.confirmRestore(t.Context(), state.Clone(), state.Restore), "upgrade it")
	for i := range state.Nodes {
		state.Nodes[i].EntryVersion = minVersionEntryVersion
	}
	require.NoError(t, f.confirmRestore(t.Context(), state, state.Restore))
	expected := cluster.Restore{BackupID: "b1", MinVersion: 10, VersionFloor: 10}
	require.Equal(t, expected, state.Restore)

	// A resumed restore keeps its versions, although its records have raised those of the shards.
	f.backups.raiseVersion(state.Shards[1].Range, 10)
	require.NoError(t, f.confirmRestore(t.Context(), state, state.Restore))
	require.Equal(t, expected, state.Restore)
}
