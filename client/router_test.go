package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/turnclock"
)

func TestTurnsFollowTheClockOfTheFirstRoute(t *testing.T) {
	const turnDuration = time.Hour
	store := newFakeStore()
	first := (&fakeNode{store: store, clock: 2*turnDuration + time.Minute}).start(t)
	second := (&fakeNode{store: store, clock: 3*turnDuration + time.Minute}).start(t)
	store.routes = []*lagboundv1.Route{{GrpcAddress: first.address}, {FirstHash: 1 << 63, GrpcAddress: second.address}}
	store.turnDuration = turnDuration
	client := newTestClient(t, Config{}, second.address, first.address)
	require.Eventually(t, func() bool {
		_, isKnown := client.router.getClock().GetTurn(readClock())
		return client.router.findCoordinator() != nil && isKnown
	}, time.Minute, time.Millisecond)
	require.Equal(t, first.address, client.router.findCoordinator().address)

	client.pool.configured[1].markDown()
	require.Equal(t, second.address, client.routeAttempt(indexQueryPolicy, nil).address)
}

func TestKeyReadsOfALargeClusterGoToAllLeaders(t *testing.T) {
	store := newFakeStore()
	seed, other := (&fakeNode{store: store}).start(t), (&fakeNode{store: store}).start(t)
	store.routes = []*lagboundv1.Route{{GrpcAddress: seed.address}, {FirstHash: 1 << 63, GrpcAddress: other.address}}
	store.turnDuration = time.Hour
	client := newTestClient(t, Config{}, seed.address)
	for _, expected := range []string{other.address, seed.address} {
		isChosen := func() bool { return client.routeAttempt(newKeyReadPolicy("a", "b"), nil).address == expected }
		require.Eventually(t, isChosen, time.Minute, time.Millisecond)
	}
	leader := client.router.getShards(time.Hour).findLeader("a")
	for range 20 {
		require.Same(t, leader, client.routeAttempt(newKeyReadPolicy("a"), nil))
	}
	for range cap(leader.readSlots) / 2 {
		leader.readSlots <- struct{}{}
	}
	require.Eventually(t, func() bool { return client.router.findKeyReader("a") != leader }, time.Minute, time.Millisecond)
}

func TestQueriesSpreadOverTheUsableLeaders(t *testing.T) {
	store := newFakeStore()
	store.turnDuration = 3 * time.Millisecond
	seed := (&fakeNode{store: store}).start(t)
	for i := range uint64(3) {
		store.routes = append(store.routes, &lagboundv1.Route{
			FirstHash: i << 62, GrpcAddress: (&fakeNode{store: store}).start(t).address,
		})
	}
	client := newTestClient(t, Config{}, seed.address)
	for _, expected := range store.routes {
		isChosen := func() bool { return client.routeAttempt(indexQueryPolicy, nil).address == expected.GrpcAddress }
		require.Eventually(t, isChosen, time.Minute, time.Millisecond)
	}
	table := routeTable{{leader: &endpoint{}}, {}, {leader: &endpoint{}}, {leader: &endpoint{}}}
	setSlow := func(index int) {
		table[index].leader.isSlow.Store(true)
		table[index].leader.lastResponse.Store(readClock() + int64(time.Hour)) // No probe is due.
	}
	setSlow(3)
	require.Same(t, table[0].leader, table.findUsableLeader(3))
	require.Same(t, table[2].leader, table.findUsableLeader(1))
	setSlow(0)
	setSlow(2)
	require.Same(t, table[3].leader, table.findUsableLeader(3), "all are slow")
}

func TestDivertedQueryGoesToTheCoordinatorOfAnEarlierTurn(t *testing.T) {
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address)
	table := make(routeTable, 20)
	for i := range table {
		table[i].leader = &endpoint{readSlots: make(chan struct{}, 1)}
	}
	clock := turnclock.Clock{TurnDuration: 24 * time.Hour}.WithOffset(int64(5 * 24 * time.Hour))
	client.router.isRefreshing.Store(true)
	client.router.table.Store(&table)
	client.router.clock.Store(&clock)
	require.Same(t, table[4].leader, client.findOtherCoordinator(table[5].leader))
	require.Same(t, table[5].leader, client.findOtherCoordinator(table[2].leader), "a hedge in a later turn")
}

func TestFirstCallsWithoutRoutingFetchNoRoutes(t *testing.T) {
	node := (&fakeNode{store: newFakeStore()}).start(t)
	node.store.routes = []*lagboundv1.Route{{GrpcAddress: node.address}}
	client := newTestClient(t, Config{DisableRouting: true}, node.address)
	request := &lagboundv1.GetRequest{Id: "a"}
	for range ungatedCallCount / 2 {
		require.NoError(t, GetFirstError(writeOperations(t, client, newPut("b", "payload"))))
		_, err := client.Get(t.Context(), request)
		require.Equal(t, NotFound, GetCode(err))
	}
	require.False(t, client.router.isRefreshing.Load())
	require.Zero(t, client.router.lastRefresh.Load())
	require.Eventually(t, func() bool { return client.listReadGates(request) != nil }, time.Minute, time.Millisecond)
}
