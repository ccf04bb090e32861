package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestPartsReachTheLeadersLikeSeparateRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		listWrites := func() (writes []string, callCount int) {
			for _, calls := range takeCalls[*peerpb.WriteRequest](f) {
				for _, call := range calls {
					for _, write := range call.Writes {
						writes = append(writes, write.String())
					}
					callCount++
				}
			}
			return writes, callCount
		}
		var puts []*lagboundv1.Operation
		for _, id := range append(listIDs(0, 30), "m0") {
			puts = append(puts, newPut(id, 0))
		}
		f.writeBatch("reads the clocks", puts...)
		listWrites()
		f.writeBatch("a", puts...)
		f.writeBatch("b", puts[:20]...)
		expectedWrites, separateCallCount := listWrites()

		response, err := f.Write(t.Context(), &lagboundv1.WriteRequest{
			Operations: slices.Concat(puts, puts[:20]),
			Parts: []*lagboundv1.WritePart{
				{IdempotencyKey: "a", OperationCount: 31}, {IdempotencyKey: "empty"}, {IdempotencyKey: "b", OperationCount: 20},
			},
		})
		require.NoError(t, err)
		require.Equal(t, slices.Repeat([]apierror.Code{noError}, 51), listCodes(response.Results))
		writes, callCount := listWrites()
		require.ElementsMatch(t, expectedWrites, writes)
		require.Equal(t, separateCallCount/2, callCount)
	})
}

func TestInvalidParts(t *testing.T) {
	for expected, request := range map[string]*lagboundv1.WriteRequest{
		"both set":  {IdempotencyKey: "a", Parts: []*lagboundv1.WritePart{{IdempotencyKey: "b", OperationCount: 1}}},
		"is empty":  {Parts: []*lagboundv1.WritePart{{OperationCount: 1}}},
		"sums to 0": {Parts: []*lagboundv1.WritePart{{IdempotencyKey: "a"}}},
		"sums to 4294967297": {Parts: []*lagboundv1.WritePart{
			{IdempotencyKey: "a", OperationCount: 1<<32 - 1}, {IdempotencyKey: "b", OperationCount: 2},
		}},
	} {
		request.Operations = []*lagboundv1.Operation{newPut("m0", 0)}
		_, err := parseParts(request)
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidPartBarelyDelaysOthersWithoutMetadataGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		stale := &staleCluster{Cluster: f.cluster, isPartitioned: true}
		stale.local.Store(f.cluster.GetState())
		service := Service{New(Config{
			Cluster: stale, Transport: f.transports[2], LocalData: &fakeServer{data: f.data, node: 2}, Budget: f.budget,
			Logger: slog.New(slog.DiscardHandler),
		})}
		defer service.Close()
		invalid := newPut("m0", 0)
		invalid.Fields = map[string]*lagboundv1.Value{"undeclared": newInt64(1)}

		start := time.Now()
		response, err := service.Write(t.Context(), &lagboundv1.WriteRequest{
			Operations: []*lagboundv1.Operation{invalid, newPut("m1", 0)},
			Parts:      []*lagboundv1.WritePart{{IdempotencyKey: "a", OperationCount: 1}, {IdempotencyKey: "b", OperationCount: 1}},
		})
		require.NoError(t, err)
		require.Equal(t, []apierror.Code{apierror.Unavailable, noError}, listCodes(response.Results))
		require.Less(t, time.Since(start), schemaRefreshTimeout/4)
	})
}

// H888.
func TestPartWithAnOutdatedEmbeddingBarelyDelaysOthersWithoutMetadataGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		stale := &staleCluster{Cluster: f.cluster, isPartitioned: true}
		stale.local.Store(f.cluster.GetState())
		coordinator := New(Config{
			Cluster: stale, Transport: f.transports[2], LocalData: &fakeServer{data: f.data, node: 2}, Budget: f.budget,
			Logger: slog.New(slog.DiscardHandler),
		})
		defer coordinator.Close()
		operations := []operation{{err: apierror.New(apierror.InvalidArgument, "%s", apierror.DroppedEmbeddingMessage)}, {}}

		start := time.Now()
		operations = coordinator.repeatWithCurrentSchema(t.Context(), &dispatcher{parts: make([]writePart, 2)}, operations, nil, 0)
		require.Equal(t, apierror.Unavailable, operations[0].err.Code)
		require.Nil(t, operations[1].err)
		require.Less(t, time.Since(start), schemaRefreshTimeout/4)
	})
}
