package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/requesttrace"
	"github.com/lagbound/lagbound/internal/base/turnclock"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// fixtureForwardingServer serves the latest coordinator of node, unless that is paused.
type fixtureForwardingServer struct {
	peerpb.UnimplementedForwardingServer
	fixture *fixture
	node    transport.NodeID
}

func (s *fixtureForwardingServer) getServer(ctx context.Context) peerpb.ForwardingServer {
	var isPaused bool
	s.fixture.change(func(data *fakeData) { isPaused = data.paused[s.node] })
	if isPaused {
		<-ctx.Done()
	}
	if coordinator, isStarted := s.fixture.coordinators.Load(s.node); isStarted && !isPaused {
		return NewForwardingServer(coordinator.(*Coordinator))
	}
	return s.UnimplementedForwardingServer
}

func (s *fixtureForwardingServer) GetTurns(
	ctx context.Context, message *peerpb.GetTurnsRequest,
) (*peerpb.GetTurnsResponse, error) {
	return s.getServer(ctx).GetTurns(ctx, message)
}

func (s *fixtureForwardingServer) ForwardQuery(
	ctx context.Context, message *peerpb.ForwardQueryRequest,
) (*peerpb.ForwardQueryResponse, error) {
	if message.Request != nil {
		s.fixture.change(func(data *fakeData) { data.calls = append(data.calls, fakeCall{s.node, message}) })
	}
	return s.getServer(ctx).ForwardQuery(ctx, message)
}

const forwardingTarget = transport.NodeID(8)

func (f *fixture) updateState(update func(*metadata.State)) {
	state := *f.metadata.state.Load()
	update(&state)
	f.metadata.state.Store(&state)
}

// runForwardingTest calls test with a busy cluster in which every turn belongs to forwardingTarget.
func runForwardingTest(t *testing.T, test func(*testing.T, *fixture, Service)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		f.loadListings(100)
		f.startCoordinator(forwardingTarget)
		f.turns.isRefreshing.Store(true)
		f.turns.schedule.Store(&turnSchedule{
			clock:        turnclock.Clock{TurnDuration: time.Millisecond}.WithOffset(0),
			coordinators: []transport.NodeID{forwardingTarget}, receivedAt: time.Now().Add(time.Hour),
		})
		test(t, f, Service{f.Coordinator})
	})
}

func (f *fixture) takeForwardedCount() (count int) {
	for _, calls := range takeCalls[*peerpb.ForwardQueryRequest](f) {
		count += len(calls)
	}
	return count
}

// requireSearch searches outside any earlier batch, and checks the result and the number of forwarded queries.
func (f *fixture) requireSearch(expectedForwardedCount int) {
	f.t.Helper()
	time.Sleep(maxTurnDuration + turnJitter)
	response, err := Service{f.Coordinator}.Search(f.t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
	require.NoError(f.t, err)
	require.Equal(f.t, listIDs(0, 10), extractIDs(response.GetRecords()))
	require.Equal(f.t, expectedForwardedCount, f.takeForwardedCount())
}

func requireEqualWhenForwarded[Request any, Response proto.Message](
	f *fixture, local, forwarding func(context.Context, Request) (Response, error), message Request,
) {
	f.t.Helper()
	time.Sleep(maxTurnDuration)
	actual, err := forwarding(f.t.Context(), message)
	require.NoError(f.t, err)
	require.Equal(f.t, 1, f.takeForwardedCount())
	expected, err := local(f.t.Context(), message)
	require.NoError(f.t, err)
	require.True(f.t, proto.Size(expected) > 0 && proto.Equal(expected, actual), "%v, expected %v", actual, expected)

	time.Sleep(maxTurnDuration)
	undecoded, err := forwarding(request.WithEncodedRecords(f.t.Context()), message)
	require.NoError(f.t, err)
	require.Equal(f.t, 1, f.takeForwardedCount())
	encoded, err := proto.Marshal(undecoded)
	require.NoError(f.t, err)
	require.NoError(f.t, proto.Unmarshal(encoded, actual))
	require.True(f.t, proto.Equal(expected, actual), "%v, expected %v", actual, expected)
}

func TestForwardedQueriesHaveEqualResponses(t *testing.T) {
	runForwardingTest(t, func(_ *testing.T, f *fixture, service Service) {
		requireEqualWhenForwarded(f, f.Search, service.Search, &lagboundv1.SearchRequest{Embedding: origin})
		requireEqualWhenForwarded(f, f.Query, service.Query, &lagboundv1.QueryRequest{})
		requireEqualWhenForwarded(f, f.Count, service.Count, &lagboundv1.CountRequest{})
		f.buildRealIndex()
		requireEqualWhenForwarded(f, f.Facets, service.Facets, &lagboundv1.FacetsRequest{
			Facets: map[string]*lagboundv1.Facet{"seller": {}},
		})
	})
}

func TestOnlyABusyClusterForwards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		follower, state := f.startCoordinator(forwardingTarget), f.metadata.state.Load()
		for _, queryRate := range []float32{1000, 20} {
			f.applyLoad(&peerpb.NodeLoad{ProcessorUse: 0.5, QueryRate: queryRate}, follower)
			hasForwarded := false
			for range 100 {
				time.Sleep(time.Millisecond)
				hasForwarded = hasForwarded || follower.findForwardingTarget(state) != 0
			}
			require.Equal(t, queryRate == 1000, hasForwarded, "queryRate %v", queryRate)
		}
	})
}

func TestTurnOfAnUnhealthyNodeGoesToTheNext(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, _ Service) {
		const slowNode = transport.NodeID(5)
		f.turns.schedule.Load().coordinators = []transport.NodeID{slowNode, 0, forwardingTarget}
		f.router.ApplyReport(&peerpb.NodeReport{Node: uint64(slowNode), SlowCause: "processor"})
		for range 3 {
			time.Sleep(time.Millisecond)
			require.Equal(t, forwardingTarget, f.findForwardingTarget(f.metadata.state.Load()))
		}
	})
}

func TestCoordinatorThatCannotReachAShardFailsNoForwardedQuery(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, service Service) {
		target := f.startCoordinator(forwardingTarget)
		target.turns.isRefreshing.Store(true)
		for _, node := range f.data.shards[2].members {
			f.transports[forwardingTarget].SetAddress(node, "unreachable:1")
		}
		for _, allowPartial := range []bool{true, false, true} {
			time.Sleep(maxTurnDuration)
			start, isKnown := time.Now(), target.HasUnreachableShard()
			response, err := service.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: allowPartial})
			require.NoError(t, err)
			require.EqualValues(t, 100, response.GetCount())
			require.Empty(t, response.GetMissingRanges())
			require.Equal(t, 1, f.takeForwardedCount())
			require.True(t, !isKnown || time.Since(start) < maxTurnDuration, "the query waited for the retries")
		}
		require.True(t, target.HasUnreachableShard())
		require.False(t, f.HasUnreachableShard())
	})
}

func TestLateQueryIsDeclinedOnlyAFewTimes(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, _ Service) {
		// The target believes that every turn belongs to the first node, which believes the reverse.
		target := f.startCoordinator(forwardingTarget)
		schedule := *f.turns.schedule.Load()
		schedule.coordinators = []transport.NodeID{f.self}
		target.turns.isRefreshing.Store(true)
		target.turns.schedule.Store(&schedule)
		f.requireSearch(1 + maxDeclineCount)
		forwardedCount, repeatedCount := f.CountForwardedQueries()
		require.Equal(t, []uint64{1, 0}, []uint64{forwardedCount, repeatedCount})
	})
}

func TestPausedCoordinatorDelaysOneQueryBriefly(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, _ Service) {
		f.change(func(data *fakeData) { data.paused[forwardingTarget] = true })
		start := time.Now()
		f.requireSearch(1)
		require.Less(t, time.Since(start), 120*time.Millisecond)
		f.requireSearch(0)
		f.change(func(data *fakeData) { data.paused[forwardingTarget] = false })
		time.Sleep(2 * time.Second)
		f.requireSearch(1)
	})
}

func TestSlowForwardedQueryRunsOnceAndIsTraced(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, service Service) {
		f.data.searchDelay = time.Second
		trace, start := &requesttrace.Trace{MinReportedDuration: time.Second, NeedsEveryProfile: true}, time.Now()
		response, err := service.Search(requesttrace.WithTrace(t.Context(), trace),
			&lagboundv1.SearchRequest{Embedding: origin, Profile: true})
		require.NoError(t, err)
		require.Less(t, time.Since(start), f.data.searchDelay+10*time.Millisecond)
		require.Zero(t, f.CountIndexQueries(), "the forwarding node has coordinated a query")
		require.NotEmpty(t, response.GetProfile().GetNodes())
		require.True(t, proto.Equal(response.GetProfile(), trace.Source.BuildProfile()))
	})
}

func TestTimeoutEndsAForwardedQuery(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, service Service) {
		f.data.searchDelay = time.Minute
		start := time.Now()
		_, err := service.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin, TimeoutMs: new(uint32(300))})
		require.ErrorContains(t, err, "timeout_ms of 300")
		require.Equal(t, 300*time.Millisecond, time.Since(start))
		require.Equal(t, 1, f.takeForwardedCount())
		require.True(t, f.router.IsHealthy(forwardingTarget))
	})
}

func TestForwardedQueryReportsAnUnavailableShard(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, service Service) {
		f.change(func(data *fakeData) {
			data.refuse = func(_ transport.NodeID, shard *fakeShard) *apierror.Error {
				if shard.id == 3 {
					return apierror.New(apierror.Unavailable, "injected refusal")
				}
				return nil
			}
		})
		start := time.Now()
		_, err := service.Count(t.Context(), &lagboundv1.CountRequest{})
		require.ErrorContains(t, err, "injected refusal")
		require.Less(t, time.Since(start), 3*retryTimeout/2, "the query was repeated")
		response, err := service.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
		require.NoError(t, err)
		require.Equal(t, []uint64{3}, response.GetMissingShards())
		require.Equal(t, 2, f.takeForwardedCount())
	})
}

func TestQueryRunsLocallyIfTheCoordinatorLacksMemory(t *testing.T) {
	runForwardingTest(t, func(_ *testing.T, f *fixture, _ Service) {
		f.startCoordinatorWithBudget(forwardingTarget, 1<<10)
		f.requireSearch(1)
	})
}

func TestLargeResponseSuspendsForwarding(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, service Service) {
		f.putLargeRecords([]string{"large0", "large1"})
		response, err := service.Query(t.Context(), &lagboundv1.QueryRequest{Limit: new(uint32(110))})
		require.NoError(t, err)
		require.Len(t, response.GetRecords(), 102)
		require.Equal(t, 1, f.takeForwardedCount())
		f.requireSearch(0)
		time.Sleep(oversizeSuspension)
		f.requireSearch(1)
	})
}

func TestCoordinatorWithAnOlderSchemaRefusesAForwardedQuery(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *fixture, _ Service) {
		forwarded := newForwardedRequest(&lagboundv1.CountRequest{})
		forwarded.SchemaVersion = f.metadata.state.Load().Schema.Version + 1
		response, err := f.router.ForwardQuery(t.Context(), forwardingTarget, forwarded, 0)
		require.NoError(t, err)
		require.Contains(t, response.GetError().GetMessage(), "schema version")
	})
}

func TestNodesAgreeOnTheTurnsOfAGoClient(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		follower, state := f.startCoordinator(forwardingTarget), f.metadata.state.Load()
		f.applyLoad(&peerpb.NodeLoad{ProcessorUse: 1, QueryRate: 1000}, follower)
		forwardedCount := 0
		for range 1000 {
			time.Sleep(time.Millisecond)
			routes, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
			require.NoError(t, err)
			if target := follower.findForwardingTarget(state); target != 0 {
				expected := routes.Routes[routes.UnixUs/int64(routes.QueryTurnUs)%int64(len(routes.Routes))]
				require.Equal(t, expected.GetGrpcAddress(), state.FindNode(target).GRPCAddress)
				forwardedCount++
			}
		}
		require.Greater(t, forwardedCount, 880)
		require.EqualValues(t, 1, follower.turns.schedule.Load().source)
	})
}
