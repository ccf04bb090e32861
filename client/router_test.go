package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestCoordinatorsTakeTurnsInTheOrderOfTheRoutes(t *testing.T) {
	store := newFakeStore()
	a, b := (&fakeNode{store: store}).start(t), (&fakeNode{store: store}).start(t)
	store.routes = []*lagboundv1.Route{{GrpcAddress: a.address}, {FirstHash: 1 << 63, GrpcAddress: b.address}}
	client := newTestClient(t, Config{}, b.address, a.address)
	client.router.refreshTable()
	require.Nil(t, client.router.findCoordinator(time.Now()))

	client.router.turnMicroseconds.Store(4000)
	for milliseconds, expected := range map[int64]string{0: a.address, 3: a.address, 4: b.address, 8: a.address} {
		require.Equal(t, expected, client.router.findCoordinator(time.UnixMilli(milliseconds)).address)
	}
	client.pool.configured[1].markDown()
	require.Nil(t, client.router.findCoordinator(time.UnixMilli(0)))
	require.Equal(t, b.address, client.selectEndpoint(indexQueryPolicy, nil).address)
}
