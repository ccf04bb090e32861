package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestWriteAppliesOnceAndInOrderDespiteFailures(t *testing.T) {
	store := newFakeStore()
	handler := func(_ context.Context, attempt int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		random := rand.New(rand.NewPCG(1, uint64(attempt)))
		response := store.applyWrite(request, func(*lagboundv1.Operation) *apierror.Error {
			if random.IntN(2000) == 0 {
				return apierror.NewOverloaded(time.Millisecond, "index lag is high")
			}
			return nil
		})
		if attempt%3 == 1 {
			return nil, apierror.New(apierror.OutcomeUnknown, "leadership was lost")
		}
		return response, nil
	}
	client := newTestClient(t, Config{}, (&fakeNode{store: store, onWrite: handler}).start(t).address)
	var operations []*lagboundv1.Operation
	expected := map[string][]string{}
	for i := range 7000 {
		id, payload := strconv.Itoa(i%1500), strconv.Itoa(i)
		if i%3 == 0 {
			id = "hot" // More operations than one request holds.
		}
		operations = append(operations, newPut(id, payload))
		expected[id] = append(expected[id], payload)
	}
	request := &lagboundv1.WriteRequest{Operations: operations, IdempotencyKey: strings.Repeat("k", 256)}
	for range 2 {
		response, err := client.Write(t.Context(), request)
		require.NoError(t, err)
		require.NoError(t, GetFirstError(response))
		for i, operation := range operations {
			require.Equal(t, operation.Payload, expected[operation.Id][response.Results[i].Version-1])
		}
		for id, payloads := range expected {
			require.Equal(t, payloads, store.getPayloads(id))
		}
	}
}

func TestWriteSplitsByBytes(t *testing.T) {
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address)
	var operations []*lagboundv1.Operation
	for i := range 300 {
		operations = append(operations, newPut(strconv.Itoa(i%2), strings.Repeat("1", record.MaxPayloadBytes)))
	}
	require.NoError(t, GetFirstError(writeOperations(t, client, operations...)))
}

func TestWriteSplitsByDecodedSize(t *testing.T) {
	testtier.RequireIntegration(t)
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	client := newTestClient(t, Config{Timeout: MaxWriteTimeout}, servers.GRPCAddress)
	fields := Fields{}
	for i := range record.MaxFieldCount {
		fields[fmt.Sprint("f", i)] = KeywordList(slices.Repeat([]string{"a"}, 18)...)
	}
	for _, idCount := range []int{1, MaxBatchSize} {
		operations := make([]*lagboundv1.Operation, MaxBatchSize)
		for i := range operations {
			operations[i] = newPut(strconv.Itoa(i%idCount), "1")
			operations[i].Fields = fields
		}
		require.NoError(t, GetFirstError(writeOperations(t, client, operations...)))
	}
}

func TestRetryResendsEveryOperationOfAffectedIDOnly(t *testing.T) {
	store := newFakeStore()
	requests := make(chan *lagboundv1.WriteRequest, 8)
	node := (&fakeNode{store: store, onWrite: func(
		_ context.Context, attempt int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		requests <- request
		return store.applyWrite(request, func(operation *lagboundv1.Operation) *apierror.Error {
			if operation.Id == "conflict" {
				return apierror.New(apierror.VersionConflict, "version is 7")
			}
			if attempt == 1 && operation.Payload == "2" {
				return apierror.NewOverloaded(200*time.Millisecond, "index lag is high")
			}
			return nil
		}), nil
	}}).start(t)
	start := time.Now()
	response := writeOperations(t, newTestClient(t, Config{}, node.address), newPut("a", "1"), newPut("b", "1"),
		newPut("a", "2"), newPut("conflict", "1"))
	require.GreaterOrEqual(t, time.Since(start), 200*time.Millisecond)
	require.Equal(t, []Code{0, 0, 0, VersionConflict}, getCodes(response))
	first, retry := <-requests, <-requests
	require.Equal(t, first.IdempotencyKey, retry.IdempotencyKey)
	require.Len(t, retry.Operations, 2)
	require.Equal(t, []string{"1", "2"}, store.getPayloads("a"))
}

func TestRefusalAfterUnknownOutcomeStaysUnknown(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, code := range []Code{Overloaded, VersionConflict, CapacityExceeded} {
		node := (&fakeNode{store: newFakeStore(), onWrite: func(
			_ context.Context, attempt int64, _ *lagboundv1.WriteRequest,
		) (*lagboundv1.WriteResponse, error) {
			if attempt == 1 {
				return nil, apierror.New(apierror.OutcomeUnknown, "leadership was lost")
			}
			return nil, apierror.New(code, "refused")
		}}).start(t)
		_, err := newTestClient(t, Config{Timeout: 2 * time.Second}, node.address).Put(t.Context(), &lagboundv1.PutRequest{Id: "a"})
		require.Equal(t, OutcomeUnknown, GetCode(err))
		require.ErrorContains(t, err, apierror.GetCodeName(code))
	}
}

func TestLostConnectionIsUnknownOnlyAfterSending(t *testing.T) {
	node := &fakeNode{store: newFakeStore()}
	node.onWrite = func(ctx context.Context, _ int64, _ *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		go node.server.Stop()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	node.start(t)
	for _, expected := range []Code{OutcomeUnknown, Unavailable} {
		_, err := newTestClient(t, Config{DisableRetries: true}, node.address).Delete(t.Context(),
			&lagboundv1.DeleteRequest{Id: "a"})
		require.Equal(t, expected, GetCode(err), err)
	}
}

func TestWriteRefusesParts(t *testing.T) {
	store := newFakeStore()
	_, err := newTestClient(t, Config{}, (&fakeNode{store: store}).start(t).address).Write(t.Context(), &lagboundv1.WriteRequest{
		Operations: []*lagboundv1.Operation{newPut("a", "1")},
		Parts:      []*lagboundv1.WritePart{{OperationCount: 1, IdempotencyKey: "key-a"}},
	})
	require.Equal(t, InvalidArgument, GetCode(err), err)
	require.Empty(t, store.getPayloads("a"))
}

func TestUnencodableOperationFailsAlone(t *testing.T) {
	store := newFakeStore()
	client := newTestClient(t, Config{}, (&fakeNode{store: store}).start(t).address)
	response := writeOperations(t, client,
		newPut("a", "1"), newPut("a", "\xff"), newPut("a", "3"), newPut("b", "1"),
		newPut("c", strings.Repeat("1", record.MaxRequestBytes)))
	require.Equal(t, []Code{0, InvalidArgument, InvalidArgument, 0, InvalidArgument}, getCodes(response))
	require.Equal(t, []string{"1"}, store.getPayloads("a"))
}

func TestInvalidUTF8InAnyStringFailsOnlyItsOperation(t *testing.T) {
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address)
	named, packed, number := newPut("b", "1"), newPut("c", "1"), newPut("d", "1")
	named.Embeddings = map[string]*lagboundv1.Embedding{"image\xff": {Values: []float32{0.1}}}
	packed.Float16Embeddings = map[string][]byte{"image\xff": {0, 60}}
	number.Fields = map[string]*lagboundv1.Value{"price": {Kind: &lagboundv1.Value_JsonNumber{JsonNumber: "\xff"}}}
	response := writeOperations(t, client, newPut("a", "1"), named, packed, number)
	require.Equal(t, []Code{0, InvalidArgument, InvalidArgument, InvalidArgument}, getCodes(response))
}

func TestOperationAboveTheNodesLimitIsNotSent(t *testing.T) {
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address)
	response := writeOperations(t, client, newPut("a", "1"), newPut("b", strings.Repeat("1", record.MaxGRPCFieldBytes)))
	require.Equal(t, []Code{0, InvalidArgument}, getCodes(response))
}

func TestWriteBypassesNodeThatHoldsIt(t *testing.T) {
	store := newFakeStore()
	partitioned := (&fakeNode{store: store, onWrite: func(
		ctx context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		store.applyWrite(request, nil)
		<-ctx.Done()
		return nil, ctx.Err()
	}}).start(t)
	client := newTestClient(t, Config{DisableRouting: true}, partitioned.address, (&fakeNode{store: store}).start(t).address)
	require.NoError(t, GetFirstError(writeOperations(t, client, newPut("a", "1"))))
	require.EqualValues(t, 1, partitioned.callCount.Load())
	require.Equal(t, []string{"1"}, store.getPayloads("a"))
}

func TestWritesAvoidLeaderOnlyIfItFailsWholeRequestsAsUnavailable(t *testing.T) {
	for name, test := range map[string]struct {
		code                 Code
		isPerOperation       bool
		expectedFailureCount int64
	}{
		"isolated node":     {Unavailable, false, 1},
		"overloaded node":   {Overloaded, false, 2},
		"unavailable shard": {Unavailable, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			store, failure := newFakeStore(), apierror.New(test.code, "injected failure")
			leader := (&fakeNode{store: store, onWrite: func(
				_ context.Context, _ int64, request *lagboundv1.WriteRequest,
			) (*lagboundv1.WriteResponse, error) {
				if test.isPerOperation {
					return store.applyWrite(request, func(*lagboundv1.Operation) *apierror.Error { return failure }), nil
				}
				return nil, failure
			}}).start(t)
			client := newTestClient(t, Config{DisableRetries: true}, leader.address, (&fakeNode{store: store}).start(t).address)
			client.router.table.Store(&routeTable{{leader: client.pool.configured[0]}})
			client.router.isRefreshing.Store(true) // Keeps the route stale.
			for range 2 {
				writeOperations(t, client, newPut("a", "1"))
			}
			require.Equal(t, test.expectedFailureCount, leader.callCount.Load())
			require.Len(t, store.getPayloads("a"), 2-int(test.expectedFailureCount))
		})
	}
}

func TestWriteGoesToLeadersAndSurvivesTheirLoss(t *testing.T) {
	store := newFakeStore()
	var misroutedCount atomic.Int64
	var nodes []*fakeNode
	var routes []*lagboundv1.Route
	for _, keyRange := range record.FullRange.Divide(3) {
		node := (&fakeNode{store: store, onWrite: func(
			_ context.Context, _ int64, request *lagboundv1.WriteRequest,
		) (*lagboundv1.WriteResponse, error) {
			for _, operation := range request.Operations {
				if !keyRange.Contains(record.NewKey(operation.Id).Hash()) {
					misroutedCount.Add(1)
				}
			}
			return store.applyWrite(request, nil), nil
		}}).start(t)
		nodes, routes = append(nodes, node), append(routes, &lagboundv1.Route{FirstHash: keyRange.First, GrpcAddress: node.address})
	}
	store.mutex.Lock()
	store.routes = routes
	store.mutex.Unlock()
	var operations []*lagboundv1.Operation
	for i := range 100 {
		operations = append(operations, newPut(strconv.Itoa(i), "1"))
	}
	client := newTestClient(t, Config{}, nodes[0].address)
	require.Eventually(t, func() bool {
		misroutedCount.Store(0)
		return GetFirstError(writeOperations(t, client, operations...)) == nil && misroutedCount.Load() == 0
	}, 20*time.Second, 10*time.Millisecond)

	nodes[0].server.Stop() // The only configured endpoint.
	require.NoError(t, GetFirstError(writeOperations(t, client, operations...)))
	require.Positive(t, misroutedCount.Load())
}

func TestSmallBatchOverManyLeadersIsOneRequest(t *testing.T) {
	var table routeTable
	for _, keyRange := range record.FullRange.Divide(60) {
		table = append(table, route{firstHash: keyRange.First, leader: &endpoint{}})
	}
	countPartitions := func(idCount int) int {
		var groups []*idGroup
		for i := range idCount {
			groups = append(groups, &idGroup{operations: []*operationState{{operation: newPut(fmt.Sprint(i), "")}}})
		}
		return len(new(writeCall).partitionByLeader(table, groups))
	}
	require.Equal(t, 1, countPartitions(50))
	require.Equal(t, 60, countPartitions(1000))
}

// BenchmarkWrite includes the cost of a server that only decodes and answers.
func BenchmarkWrite(b *testing.B) {
	node := (&fakeNode{store: newFakeStore(), onWrite: func(
		_ context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		result := &lagboundv1.OperationResult{Version: 1}
		return &lagboundv1.WriteResponse{
			Results: slices.Repeat([]*lagboundv1.OperationResult{result}, len(request.Operations)),
		}, nil
	}}).start(b)
	client := newTestClient(b, Config{}, node.address)
	for _, operationCount := range []int{1, 4, 16, 1000} {
		var operations []*lagboundv1.Operation
		for i := range operationCount {
			operations = append(operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: strconv.Itoa(i), Fields: Fields{"price": Int64(4200)},
			})
		}
		b.Run(strconv.Itoa(operationCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, GetFirstError(writeOperations(b, client, operations...)))
			}
		})
	}
}
