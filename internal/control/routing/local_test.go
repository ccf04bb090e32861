package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// hungServer ignores its context until resumed is closed, as a read of a hung disk does.
type hungServer struct {
	peerpb.UnimplementedDataServer
	resumed chan struct{}
}

func (s hungServer) Read(context.Context, *peerpb.ReadRequest) (*peerpb.ReadResponse, error) {
	<-s.resumed
	return &peerpb.ReadResponse{}, nil
}

func TestLocalCallEndsWithItsContextOnAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, state := hungServer{resumed: make(chan struct{})}, newRingState(3)
		router := NewRouter(func() *metadata.State { return state }, firstNode{}, server)
		defer router.Close()
		readRecords := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := router.GetClient(1).Read(ctx, &peerpb.ReadRequest{})
			return err
		}
		for range maxAbandonedCalls {
			require.ErrorIs(t, readRecords(), context.DeadlineExceeded)
		}
		require.Equal(t, apierror.Unavailable, apierror.From(readRecords(), apierror.OutcomeUnknown).Code)
		close(server.resumed)
		synctest.Wait()
		require.NoError(t, readRecords())
	})
}
