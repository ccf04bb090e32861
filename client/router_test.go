package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestTurnsFollowTheClockOfTheFirstRoute(t *testing.T) {
	const turnDuration = time.Hour
	store := newFakeStore()
	first := (&fakeNode{store: store, clock: 2*turnDuration + time.Minute}).start(t)
	second := (&fakeNode{store: store, clock: 3*turnDuration + time.Minute}).start(t)
	store.routes = []*lagboundv1.Route{{GrpcAddress: first.address}, {FirstHash: 1 << 63, GrpcAddress: second.address}}
	store.turnDuration = turnDuration
	client := newTestClient(t, Config{}, second.address, first.address)
	require.Eventually(t, func() bool { return client.router.findCoordinator() != nil }, time.Minute, time.Millisecond)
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
		isChosen := func() bool { return client.routeAttempt(keyReadPolicy, nil).address == expected }
		require.Eventually(t, isChosen, time.Minute, time.Millisecond)
	}
}
