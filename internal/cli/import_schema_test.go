package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
)

// recoveringNode has no metadata majority until it has returned its own copy of the schema.
type recoveringNode struct {
	lagboundv1.UnimplementedLagboundServer
	currentFields map[string]string
	hasMajority   atomic.Bool
}

func (n *recoveringNode) Status(_ context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	schema := &lagboundv1.Schema{Dimensions: 2, Metric: "l2", Fields: n.currentFields}
	if !request.Linearizable {
		schema.Fields = map[string]string{"price": "int64"}
		n.hasMajority.Store(true)
	} else if !n.hasMajority.Load() {
		return nil, status.Error(codes.Unavailable, "no majority")
	}
	return &lagboundv1.StatusResponse{Schema: schema, Linearizable: request.Linearizable}, nil
}

func TestImportConfirmsItsSchemaAfterAnOutage(t *testing.T) {
	t.Parallel()
	for expected, fields := range map[string]map[string]string{
		"Rejected rows: 0":                    {"price": "int64"},
		"the current schema has other fields": {"price": "int64", "Price": "keyword"},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			server, listener := grpc.NewServer(), porttest.Listen(t)
			lagboundv1.RegisterLagboundServer(server, &recoveringNode{currentFields: fields})
			go server.Serve(listener) //nolint:errcheck // A failure fails the command.
			t.Cleanup(server.Stop)
			result := runCommand("id,Price\na,1\n",
				"import", "-", "--format", "csv", "--dry-run", "--timeout", "5s", "--endpoints", listener.Addr().String())
			require.Contains(t, result.stdout+result.stderr, expected)
			require.Equal(t, len(fields) == 1, result.status == 0, result.stderr)
		})
	}
}
