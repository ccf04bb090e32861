package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// fixtureVerificationServer answers like an earlier release until its node has a coordinator.
type fixtureVerificationServer struct {
	peerpb.UnimplementedVerificationServer
	fixture *fixture
	node    transport.NodeID
}

func (s *fixtureVerificationServer) VerifyCluster(
	ctx context.Context, request *peerpb.VerifyClusterRequest,
) (*peerpb.VerifyClusterResponse, error) {
	if coordinator, isStarted := s.fixture.coordinators.Load(s.node); isStarted {
		return NewVerificationServer(coordinator.(*Coordinator)).VerifyCluster(ctx, request)
	}
	return s.UnimplementedVerificationServer.VerifyCluster(ctx, request)
}

func TestCallsOfVerifyAtManyNodesShareVerifications(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 12
		f := newFixture(t, nodeCount)
		f.loadListings(100)
		f.change(func(data *fakeData) { data.paused[nodeCount] = true })
		var calls sync.WaitGroup
		for node := transport.NodeID(2); node <= nodeCount; node++ {
			coordinator := f.startCoordinator(node)
			calls.Go(func() {
				response, err := coordinator.Verify(t.Context(), &lagboundv1.VerifyRequest{})
				assert.NoError(t, err)
				assert.EqualValues(t, 100, response.GetRecordCount())
			})
			synctest.Wait()
		}
		f.change(func(data *fakeData) { data.paused[nodeCount] = false })
		calls.Wait()
		require.Len(t, takeCalls[*peerpb.VerifyRequest](f)[1], 2)
	})
}

func TestVerifySkipsVotersOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4)
		f.coordinators.Clear()
		response, err := f.startCoordinator(4).Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, response.Consistent)
	})
}

func TestForwardedVerificationNamesAnUnreachableNode(t *testing.T) {
	t.Parallel()
	for node, name := range map[transport.NodeID]string{1: "node n1", 3: "node n3"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 3)
			f.transports[node].Close()
			f.change(func(data *fakeData) { data.shards[node-1].electLeader(2) })
			_, err := f.startCoordinator(2).Verify(t.Context(), &lagboundv1.VerifyRequest{})
			require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, name)
		})
	}
}

func TestVerifyContinuesIfTheChosenCoordinatorCloses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) { data.paused[3] = true })
		coordinator := f.startCoordinator(2)
		var call sync.WaitGroup
		call.Go(func() {
			response, err := coordinator.Verify(t.Context(), &lagboundv1.VerifyRequest{})
			assert.NoError(t, err)
			assert.True(t, response.GetConsistent())
		})
		synctest.Wait()
		f.Close()
		f.change(func(data *fakeData) { data.paused[3] = false })
		call.Wait()
	})
}

func TestVerifySucceedsIfOnlyTheFirstVoterCannotReachAShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 6)
		for node := transport.NodeID(4); node <= 6; node++ {
			f.transports[1].SetAddress(node, "unreachable:1")
		}
		_, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		requireCode(t, apierror.Unavailable, err)
		response, err := f.startCoordinator(2).Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, response.Consistent)
	})
}
