package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// fakeBackupServer keeps the version of each shard, and no records. Each shard reports shardRecordCount.
type fakeBackupServer struct {
	peerpb.UnimplementedBackupServer
	mutex            sync.Mutex
	versions         map[record.Range]uint64
	shardRecordCount atomic.Uint64
	// onSeal, if set, is called after a shard is sealed.
	onSeal atomic.Pointer[func() error]
	// onCall, if set, is called at the start of each call.
	onCall atomic.Pointer[func()]
}

func (s *fakeBackupServer) Restore(_ context.Context, request *peerpb.RestoreRequest) (*peerpb.RestoreResponse, error) {
	if onCall := s.onCall.Load(); onCall != nil {
		(*onCall)()
	}
	version := s.raiseVersion(request.Range.ToRange(), request.VersionFloor)
	if onSeal := s.onSeal.Load(); onSeal != nil && request.VersionFloor > 0 {
		if err := (*onSeal)(); err != nil {
			return nil, err
		}
	}
	return &peerpb.RestoreResponse{MaxVersion: version, RecordCount: s.shardRecordCount.Load()}, nil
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

const testVersionLimit = 100 + restoreVersionGap

// newRestoreFixture returns three shards that have begun to restore backup b1.
func newRestoreFixture(t *testing.T) *fixture {
	f := newFixture(t, 3)
	f.requireBegin(false, false, "b1")
	return f
}

func TestRestorePassesABrokenLinkToALeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRestoreFixture(t)
		f.transports[1].SetAddress(3, "unreachable:1")
		_, err := f.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b1"})
		require.NoError(t, err)
	})
}

func (f *fixture) requireBegin(isDone, isResumed bool, expectedBackupID string) {
	f.t.Helper()
	response, err := f.BeginRestore(f.t.Context(),
		&lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(f.metadata.state.Load().Schema), MaxVersion: 100})
	require.NoError(f.t, err)
	require.Equal(f.t, isDone, response.Done, "done")
	require.Equal(f.t, isResumed, response.Resumed, "resumed")
	status, err := f.Status(f.t.Context(), &lagboundv1.StatusRequest{})
	require.NoError(f.t, err)
	require.Equal(f.t, expectedBackupID, status.RestoringBackupId)
}

// finishWithFault calls FinishRestore on shards that hold all records, with onSeal in effect.
func (f *fixture) finishWithFault(onSeal func() error) error {
	f.backups.shardRecordCount.Store(10)
	f.backups.onSeal.Store(&onSeal)
	defer f.backups.onSeal.Store(nil)
	_, err := f.FinishRestore(f.t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b1", RecordCount: 30})
	return err
}

func failSeal() error { return apierror.New(apierror.InvalidArgument, "injected") }

func TestBeginRestoreCompletesAnInterruptedFinish(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRestoreFixture(t)
		shards := f.metadata.state.Load().Shards
		f.backups.raiseVersion(shards[1].Range, testVersionLimit-1)
		f.requireBegin(false, false, "b1")

		require.ErrorContains(t, f.finishWithFault(failSeal), "injected")
		f.requireBegin(true, true, "")
		for _, shard := range shards {
			require.EqualValues(t, testVersionLimit, f.backups.raiseVersion(shard.Range, 0))
		}
		f.requireBegin(true, false, "")
	})
}

func TestRestoreLoadsAgainIfRecordsAreLostAfterTheComparison(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRestoreFixture(t)
		loseRecords := func() error {
			f.backups.shardRecordCount.Store(9)
			return nil
		}
		require.ErrorContains(t, f.finishWithFault(loseRecords), "holds only 27 records")
		f.requireBegin(false, false, "b1")
		require.Equal(t, metadata.Restore{BackupID: "b1", VersionFloor: testVersionLimit}, f.metadata.state.Load().Restore)
	})
}

func TestRestoreLoadsAgainAfterARecoveryThatLosesNoRecord(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRestoreFixture(t)
		f.backups.raiseVersion(f.metadata.state.Load().Shards[1].Range, 1<<40)
		require.ErrorContains(t, f.finishWithFault(func() error { return nil }), "may have lost records or delete markers")
		f.requireBegin(false, false, "b1")
		require.NoError(t, f.finishWithFault(func() error { return nil }))
		f.requireBegin(true, false, "")
	})
}

func TestBeginRestoreIsRefusedDuringAPurge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		state := f.metadata.state.Load().Clone()
		state.Purges = []metadata.Purge{{ID: 7, State: metadata.PurgeRunning}}
		request := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(state.Schema)}
		require.ErrorContains(t, f.reserveCluster(t.Context(), state, request), "purge 7 is running")
	})
}

func TestRestoredVersionsExceedWritesBeforeTheConfirmation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		state := f.metadata.state.Load().Clone()
		request := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(state.Schema), MaxVersion: 5}
		require.NoError(t, f.reserveCluster(t.Context(), state, request))
		f.backups.raiseVersion(state.Shards[1].Range, 9)
		require.NoError(t, f.confirmRestore(t.Context(), state, "b1"))
		expected := metadata.Restore{BackupID: "b1", MinVersion: 10, VersionFloor: 10}
		require.Equal(t, expected, state.Restore)

		// A resumed restore keeps its versions, although its records have raised those of the shards.
		f.backups.raiseVersion(state.Shards[1].Range, 10)
		require.NoError(t, f.confirmRestore(t.Context(), state, "b1"))
		require.Equal(t, expected, state.Restore)
	})
}

func TestBeginRestoreCompletesAnInterruptedAbort(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newRestoreFixture(t)
		f.backups.onSeal.Store(new(failSeal))
		_, err := f.AbortRestore(t.Context(), &lagboundv1.AbortRestoreRequest{BackupId: "b1", IfEmpty: true})
		require.ErrorContains(t, err, "injected")
		f.backups.onSeal.Store(nil)
		f.requireBegin(false, false, "b1")
		require.Greater(t, f.metadata.state.Load().Restore.VersionFloor, uint64(testVersionLimit))
	})
}

func TestRestoreIntoManySlowShards(t *testing.T) {
	t.Parallel()
	const shardCount = 4 * maxRestoreCalls
	for callDuration, expectedError := range map[time.Duration]string{
		2 * time.Second: "", 4 * time.Second: "only 64 of 128 shards",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 1)
			state := f.metadata.state.Load().Clone()
			template := state.Shards[0]
			state.Shards = nil
			for i, keyRange := range record.FullRange.Divide(shardCount) {
				template.ID, template.Range = uint64(i+1), keyRange
				state.Shards = append(state.Shards, template)
			}
			f.metadata.state.Store(state)
			var callCount atomic.Int64
			var exceedsLimit atomic.Bool
			f.backups.onCall.Store(new(func() {
				exceedsLimit.CompareAndSwap(false, callCount.Add(1) > maxRestoreCalls)
				time.Sleep(callDuration)
				callCount.Add(-1)
			}))
			_, err := f.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{
				BackupId: "b1", Schema: describeSchema(state.Schema),
			})
			if expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedError)
			}
			require.False(t, exceedsLimit.Load(), "more than maxRestoreCalls calls were in progress")
			time.Sleep(callDuration)
		})
	}
}
