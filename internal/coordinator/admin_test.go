package coordinator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestStatusCountsRecordsOnceAndMarksDownNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(100)
		f.change(func(data *fakeData) { data.splitShard(0); data.paused[3] = true })
		status, err := f.Status(t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 100, status.RecordCount)
		require.Empty(t, status.MissingShards)
		require.EqualValues(t, 4, status.TombstoneCount)
		require.EqualValues(t, 2, status.MaxIndexLagMs)
		require.Equal(t, lagboundv1.NodeState_NODE_STATE_DOWN, status.Nodes[2].State)
		require.EqualValues(t, 4, status.Nodes[2].ReplicaCount)
		var leaders []string
		for _, shard := range status.Shards {
			leaders = append(leaders, shard.Leader)
			require.Equal(t, lagboundv1.ReplicaState_REPLICA_STATE_SERVING, shard.Replicas[0].State)
			require.Equal(t, lagboundv1.ReplicaState_REPLICA_STATE_DOWN, shard.Replicas[2].State)
		}
		require.Equal(t, []string{"n1", "n2", "", "n1"}, leaders)
	})
}

func TestStatusNamesTheShardsThatItsRecordCountOmits(t *testing.T) {
	newReplicas := func(state lagboundv1.ReplicaState) []*lagboundv1.ReplicaStatus {
		return []*lagboundv1.ReplicaStatus{{State: state}}
	}
	status := &lagboundv1.StatusResponse{Shards: []*lagboundv1.ShardStatus{
		{Id: 1, RecordCount: 1, Replicas: newReplicas(lagboundv1.ReplicaState_REPLICA_STATE_SERVING)},
		{Id: 2, RecordCount: 10, Replicas: newReplicas(lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING), Leader: "n1"},
		{Id: 3, RecordCount: 100, Replicas: newReplicas(lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING)},
		{Id: 4, Replicas: newReplicas(lagboundv1.ReplicaState_REPLICA_STATE_DOWN)},
	}}
	addRecordTotal(status, nil)
	require.EqualValues(t, 11, status.RecordCount)
	require.Equal(t, []uint64{3, 4}, status.MissingShards)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "record_count leaves out 2 of 4 shards")
}

func TestGetRoutesNamesCurrentLeaders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) { data.shards[0].electLeader(3) })
		response, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
		require.NoError(t, err)
		require.Len(t, response.Routes, 3)
		require.Equal(t, "address3", response.Routes[0].GrpcAddress)
		require.Equal(t, f.metadata.state.Load().Shards[1].Range.First, response.Routes[1].FirstHash)
	})
}

func TestVerifyComparesReplicasThroughSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(100)
		f.change(func(data *fakeData) { data.splitShard(1) })
		response, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.Equal(t, (&lagboundv1.VerifyResponse{Consistent: true, RecordCount: 100}).String(), response.String())

		f.change(func(data *fakeData) { data.diverged[2] = true })
		response, err = f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.Equal(t, (&lagboundv1.VerifyResponse{RecordCount: 100, StaleCount: 1, DivergedReplicaCount: 4}).String(),
			response.String())
	})
}

func TestVerifyRetriesLostChecksumUnderNewID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.change(func(data *fakeData) {
			data.afterCall = func(fakeCall) error {
				data.afterCall = nil
				return errors.New("connection reset")
			}
		})
		response, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, response.Consistent)
		calls := takeCalls[*peerpb.StartChecksumRequest](f)[1]
		require.Len(t, calls, 2)
		require.NotEqual(t, calls[0].ChecksumId, calls[1].ChecksumId)
	})
}

func TestVerifyPassesABrokenLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.transports[1].SetAddress(3, "unreachable:1")
		response, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, response.Consistent)
	})
}

func TestVerifyFailsIfReplicaIsUnreachable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.retryTimeout = 300 * time.Millisecond
		f.transports[3].Close()
		f.change(func(data *fakeData) { data.shards[2].electLeader(1) })
		_, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "node n3")
	})
}

func TestVerifyReportsAFullDiskAfterTheRetryTimeout(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{apierror.NoSnapshotSpaceMessage, apierror.FullLeaderDiskMessage} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 1)
			f.change(func(data *fakeData) {
				data.afterCall = func(call fakeCall) error {
					if _, isVerify := call.message.(*peerpb.VerifyRequest); isVerify {
						return apierror.New(apierror.Unavailable, "%s", cause)
					}
					return nil
				}
			})
			start := time.Now()
			_, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
			require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, cause)
			require.Less(t, time.Since(start), 2*f.retryTimeout)
		})
	}
}

func TestDecommissionReportsBadNames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		_, err := f.Decommission(t.Context(), &lagboundv1.DecommissionRequest{})
		requireCode(t, apierror.InvalidArgument, err)
		_, err = f.Decommission(t.Context(), &lagboundv1.DecommissionRequest{Name: "n9"})
		requireCode(t, apierror.NotFound, err)
	})
}

func TestGetRoutesOmitsTheOldAddressOfAMovedLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.transports[1].SetAddress(1, "moved:1")
		response, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
		require.NoError(t, err)
		require.Len(t, response.Routes, 1)
		require.Empty(t, response.Routes[0].GrpcAddress)
	})
}
