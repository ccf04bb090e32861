package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

func (n *fakeNode) Search(ctx context.Context, _ *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	n.onSearch(ctx)
	return &lagboundv1.SearchResponse{}, nil
}

// Query has an index that never catches up.
func (n *fakeNode) Query(ctx context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	if request.GetConsistency() == lagboundv1.Consistency_CONSISTENCY_STRONG {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &lagboundv1.QueryResponse{}, n.queryError
}

func (n *fakeNode) ReadChanges(context.Context, *lagboundv1.ReadChangesRequest) (*lagboundv1.ReadChangesResponse, error) {
	return &lagboundv1.ReadChangesResponse{}, n.changesError
}

func (n *fakeNode) Read(ctx context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	for _, id := range request.Ids {
		n.onGet(ctx, id)
	}
	return &lagboundv1.ReadResponse{}, nil
}

func waitForRelease(ctx context.Context, release <-chan struct{}) {
	select {
	case <-release:
	case <-ctx.Done():
	}
}

// H885 and R1121.
func TestSlowQueriesOfAvailableShardsStallNoOthers(t *testing.T) {
	const searchCount = 2 * (maxUnansweredCount + stalledAttemptCount)
	var arrivedCount atomic.Int64
	release := make(chan struct{})
	node := (&fakeNode{store: newFakeStore(), onSearch: func(ctx context.Context) {
		arrivedCount.Add(1)
		waitForRelease(ctx, release)
	}}).start(t)
	client := newTestClient(t, Config{Timeout: time.Hour}, node.address)
	var searches sync.WaitGroup
	defer searches.Wait()
	defer close(release)
	for i := range int64(searchCount) {
		searches.Go(func() {
			_, err := client.Search(t.Context(), &lagboundv1.SearchRequest{})
			assert.NoError(t, err)
		})
		require.Eventually(t, func() bool { return arrivedCount.Load() > i }, 30*time.Second, time.Millisecond)
	}
}

func TestQueryProbeNeedsAnIndexAndAMajority(t *testing.T) {
	unavailable := apierror.New(apierror.Unavailable, "shard 1 does not answer")
	for _, node := range []*fakeNode{{queryError: unavailable}, {changesError: unavailable}} {
		node.store = newFakeStore()
		client := newTestClient(t, Config{}, node.start(t).address)
		require.False(t, isAnswer(client.sendQueryProbe(t.Context())))
	}
}

// H922.
func TestReadsOfSeveralIDsWaitInTheClientOnlyForTheStalledShard(t *testing.T) {
	var heldCount atomic.Int64
	store, release := newFakeStore(), make(chan struct{})
	node := (&fakeNode{store: store, onGet: func(ctx context.Context, id string) {
		if id == "stalled" {
			heldCount.Add(1)
			waitForRelease(ctx, release)
		}
	}}).start(t)
	store.routes = []*lagboundv1.Route{
		{GrpcAddress: node.address},
		{FirstHash: max(record.NewKey("stalled").Hash(), record.NewKey("other").Hash()), GrpcAddress: node.address},
	}
	client := newTestClient(t, Config{Timeout: time.Hour, RetryBudget: 4 * record.MaxCallsPerConnection}, node.address)
	request := &lagboundv1.ReadRequest{Ids: []string{"other", "stalled"}}
	require.Eventually(t, func() bool { return len(client.router.getTable(routeTTL)) == 2 }, time.Minute, time.Millisecond)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(release)
	for i := range int64(2 * record.MaxCallsPerConnection) {
		readers.Go(func() {
			_, err := client.Read(t.Context(), request)
			assert.NoError(t, err)
		})
		hasArrived := func() bool { return heldCount.Load() >= min(i+1, maxUnansweredCount+stalledAttemptCount) }
		require.Eventually(t, hasArrived, time.Minute, time.Millisecond)
	}
	_, err := client.Read(t.Context(), &lagboundv1.ReadRequest{Ids: []string{"other", "other"}})
	require.NoError(t, err)
	require.Less(t, len(client.pool.configured[0].readSlots), record.MaxCallsPerConnection/2)
}

// H884.
func TestReadSoonLeavesAHedgeWhoseEndpointIsSilentToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(clockOrigin.Add(time.Hour)))
		client := newTestClient(t, Config{}, "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3")
		client.router.isRefreshing.Store(true)
		for _, target := range client.pool.configured {
			target.isProbing.Store(true) // No probe is sent, so none is answered.
		}
		var attemptCount atomic.Int32
		get := func(_ lagboundv1.LagboundClient, ctx context.Context, _ *lagboundv1.GetRequest, _ ...grpc.CallOption) (any, error) {
			if attemptCount.Add(1) <= 2 {
				<-ctx.Done()
			}
			return nil, ctx.Err()
		}
		start := time.Now()
		_, err := call(t.Context(), client, readPolicy, get, &lagboundv1.GetRequest{Id: "a"})
		require.NoError(t, err)
		require.Less(t, time.Since(start), initialSilenceTimeout/2)
	})
}

// H922.
func TestEachReadHasTheGatesOfTheShardsThatItNeeds(t *testing.T) {
	client, shardGate := newTestClient(t, Config{}, DefaultEndpoint), newShardGate()
	client.router.isRefreshing.Store(true)
	client.router.table.Store(&routeTable{{readGate: shardGate}})
	require.Same(t, shardGate, client.listReadGates(&lagboundv1.SearchRequest{LikeId: "a", AllowPartial: true})[0].shardGate)
	require.Same(t, client.queryGate, client.listReadGates(&lagboundv1.SearchRequest{LikeId: "a"})[0].shardGate)
	require.Same(t, client.queryGate, client.listReadGates(&lagboundv1.ReadChangesRequest{})[0].shardGate)
	require.Empty(t, client.listReadGates(&lagboundv1.ReadChangesRequest{Cursor: "a"}))
	require.Empty(t, client.listReadGates(&lagboundv1.SearchRequest{AllowPartial: true}))
}
