package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

func TestWritesAreNotSentToANodeThatRefusesMost(t *testing.T) {
	node := (&fakeNode{store: newFakeStore()}).start(t)
	client, err := New(Config{Endpoints: []string{node.address}, DisableRetries: true})
	require.NoError(t, err)
	defer client.Close()
	// Samples from the future do not decay during the test.
	recordAttempts := func(acceptedShare float64) {
		for range 10_000 {
			client.pool.configured[0].shedder.Record(clockOrigin.Add(time.Hour), acceptedShare)
		}
	}
	request := &lagboundv1.PutRequest{Id: "a", Payload: "1"}
	recordAttempts(0)
	_, err = client.Put(t.Context(), request)
	require.Equal(t, Overloaded, GetCode(err))
	require.Zero(t, node.callCount.Load())

	recordAttempts(1)
	recordAttempts(1)
	_, err = client.Put(t.Context(), request)
	require.NoError(t, err)
}

func TestOnlyOverloadedOperationsCountAsRefused(t *testing.T) {
	results := []*lagboundv1.OperationResult{
		{}, {}, {Error: apierror.New(NotFound, "absent").ToProto()}, {Error: apierror.New(Overloaded, "busy").ToProto()},
	}
	require.InDelta(t, 0.75, computeAcceptedShare(writeOutcome{response: &lagboundv1.WriteResponse{Results: results}}), 0)
	require.InDelta(t, 1, computeAcceptedShare(writeOutcome{failure: newError(Unavailable, "down")}), 0)
	require.Zero(t, computeAcceptedShare(writeOutcome{failure: newError(Overloaded, "busy")}))
}
