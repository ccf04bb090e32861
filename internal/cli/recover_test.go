package cli

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
)

// interruptedSurvivor recovers shard 1 and the metadata in a call that fails, and shard 2 in the next.
type interruptedSurvivor struct {
	lagboundv1.UnimplementedLagboundServer
	wasInterrupted atomic.Bool
}

func (s *interruptedSurvivor) Recover(
	_ context.Context, request *lagboundv1.RecoverRequest,
) (*lagboundv1.RecoverResponse, error) {
	shards := []*lagboundv1.RecoveredShard{{Id: 1, SourceNode: "first-source"}, {Id: 2, SourceNode: "second-source"}}
	switch {
	case !request.AcceptDataLoss:
		return &lagboundv1.RecoverResponse{Shards: shards, MetadataSourceNode: "metadata-source"}, nil
	case !s.wasInterrupted.Swap(true):
		return nil, apierror.New(apierror.OutcomeUnknown, "the recovery was interrupted")
	}
	return &lagboundv1.RecoverResponse{Recovered: true, Shards: shards[1:]}, nil
}

func TestRecoverListsTheShardsOfAnInterruptedAttempt(t *testing.T) {
	t.Parallel()
	server, listener := grpc.NewServer(), porttest.Listen(t)
	lagboundv1.RegisterLagboundServer(server, &interruptedSurvivor{})
	go server.Serve(listener) //nolint:errcheck // A failure fails the call.
	t.Cleanup(server.Stop)
	flags := clientFlags{Endpoints: []string{listener.Addr().String()}, Timeout: time.Minute}
	command := recoverCommand{LostNodes: []string{"n2"}, AcceptDataLoss: true, clientFlags: flags}
	var output strings.Builder
	require.NoError(t, command.Run(t.Context(), &streams{stdout: &output}))
	for _, expected := range []string{"first-source", "second-source", "metadata-source", "Recovered."} {
		require.Equal(t, 1, strings.Count(output.String(), expected), "%q in %s", expected, output.String())
	}
}
