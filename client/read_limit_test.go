package client

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestExcessReadsAreRefusedAndDoNotDelayWrites(t *testing.T) {
	var started, readers sync.WaitGroup
	started.Add(record.MaxCallsPerConnection)
	release := make(chan struct{})
	node := (&fakeNode{store: newFakeStore(), onVerify: func(context.Context) error {
		started.Done()
		<-release
		return nil
	}}).start(t)
	client, err := New(Config{Endpoints: []string{node.address}, DisableRetries: true})
	require.NoError(t, err)
	defer client.Close()
	defer readers.Wait()
	defer close(release)
	for range record.MaxCallsPerConnection {
		readers.Go(func() {
			_, err := client.Verify(t.Context(), &lagboundv1.VerifyRequest{})
			assert.NoError(t, err)
		})
	}
	started.Wait()

	_, err = client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
	require.Equal(t, Overloaded, GetCode(err))
	_, err = client.Put(t.Context(), &lagboundv1.PutRequest{Id: "a", Payload: "1"})
	require.NoError(t, err)
}

func TestReadsAvoidAnEndpointAtItsLimit(t *testing.T) {
	store := newFakeStore()
	stalled, healthy := (&fakeNode{store: store}).start(t), (&fakeNode{store: store}).start(t)
	client, err := New(Config{Endpoints: []string{stalled.address, healthy.address}, DisableRetries: true})
	require.NoError(t, err)
	defer client.Close()
	for range record.MaxCallsPerConnection {
		require.NotNil(t, client.pool.configured[0].startCall(readCall))
	}
	for range 4 {
		_, err = client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
		require.Equal(t, NotFound, GetCode(err))
	}
}
