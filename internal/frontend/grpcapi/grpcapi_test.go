package grpcapi_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestChunkedDecodingPreservesRequest(t *testing.T) {
	var received atomic.Pointer[lagboundv1.WriteRequest]
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{
		OnWrite: func(_ context.Context, request *lagboundv1.WriteRequest) { received.Store(request) },
	}})
	client := lagboundv1.NewLagboundClient(servers.Dial(t))
	operation := rapid.Custom(func(t *rapid.T) *lagboundv1.Operation {
		return &lagboundv1.Operation{
			Id:        rapid.String().Draw(t, "id"),
			Fields:    map[string]*lagboundv1.Value{"a": {Kind: &lagboundv1.Value_Int64{Int64: rapid.Int64().Draw(t, "a")}}},
			Embedding: rapid.SliceOf(rapid.Float32()).Draw(t, "embedding"),
			Payload:   strings.Repeat("x", rapid.IntRange(0, 400_000).Draw(t, "payloadBytes")),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		expected := &lagboundv1.WriteRequest{
			Operations: rapid.SliceOfN(operation, 0, 20).Draw(t, "operations"), IdempotencyKey: rapid.String().Draw(t, "key"),
		}
		response, err := client.Write(context.Background(), expected)
		require.NoError(t, err)
		require.Len(t, response.Results, len(expected.Operations))
		require.True(t, proto.Equal(expected, received.Load()))
	})
	servers.WaitUntilIdle(t)
}

func TestRequestSizeLimit(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	client := lagboundv1.NewLagboundClient(servers.Dial(t))
	request := edgetest.NewWriteRequest(256)
	last := request.Operations[255]
	last.Payload = last.Payload[proto.Size(request)-record.MaxRequestBytes:]
	require.Equal(t, record.MaxRequestBytes, proto.Size(request))
	_, err := client.Write(t.Context(), request)
	require.NoError(t, err)

	last.Payload += "x"
	_, err = client.Write(t.Context(), request)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "16777217 bytes, above the limit of 16777216")
	servers.WaitUntilIdle(t)
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestInvalidEncodingsAreRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	connection := servers.Dial(t)
	encodeFilter := func(valueCount int) []byte {
		return encodeField(1, encodeField(2, encodeField(2, bytes.Repeat(encodeField(1, nil), valueCount))))
	}
	encodeCondition := func(condition []byte) []byte { return encodeField(1, encodeField(2, condition)) }
	var nestedFilter []byte
	for range 5000 {
		nestedFilter = encodeCondition(encodeField(10, nestedFilter))
	}
	for _, test := range []struct {
		method, expected string
		message          []byte
	}{
		{"Write", "operations has more than the limit of 1000", bytes.Repeat(encodeField(1, nil), 8<<20)},
		{"Read", "ids has more than the limit of 1000", bytes.Repeat(encodeField(1, nil), 1001)},
		{"Query", "one value of filter is longer", encodeFilter(8_000_000)},
		{"Query", "values has too many elements", encodeFilter(500_000)},
		{"Search", "embedding has too many elements", bytes.Repeat(encodeField(1, make([]byte, 4)), 1<<20)},
		{"Write", "not a well-formed", []byte{0x0a, 0x05, 0x01}},
		{"Write", "not a well-formed", bytes.Repeat([]byte{0x0b}, 20_000)},
		{"Query", "filter.$or has more than the limit of 16 levels", nestedFilter},
		{"CreatePurge", "a Condition has field number 99", encodeCondition(encodeField(99, nil))},
		{"Patch", "a Value has field number 99", encodeField(2, encodeField(2, encodeField(99, nil)))},
		{"Search", "a SearchRequest has field number 99", encodeField(99, nil)},
		{"Write", "Operation has field number 99", encodeField(1, encodeField(99, nil))},
		{"Get", "invalid UTF-8", encodeField(1, []byte{0xff})},
	} {
		request := &emptypb.Empty{}
		request.ProtoReflect().SetUnknown(test.message)
		err := connection.Invoke(t.Context(), "/lagbound.v1.Lagbound/"+test.method, request, &emptypb.Empty{})
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, apierror.InvalidArgument, apierror.From(err, 0).Code)
	}
	servers.WaitUntilIdle(t)
}

func TestUnclassifiedErrorNeverClaimsWriteWasNotApplied(t *testing.T) {
	client := lagboundv1.NewLagboundClient(edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}}).Dial(t))
	_, err := client.Put(t.Context(), &lagboundv1.PutRequest{})
	require.Equal(t, apierror.OutcomeUnknown, apierror.From(err, 0).Code)
	_, err = client.Count(t.Context(), &lagboundv1.CountRequest{})
	require.Equal(t, apierror.Unavailable, apierror.From(err, 0).Code)
}

func TestCanceledCallsReleaseMemoryAndKeepConnection(t *testing.T) {
	testtier.RequireIntegration(t)
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	connection := servers.Dial(t)
	client := lagboundv1.NewLagboundClient(connection)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for i := range 1000 {
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(time.Duration(i%200)*time.Microsecond, cancel)
				if _, err := client.Read(ctx, &lagboundv1.ReadRequest{Ids: []string{"a"}}); err != nil &&
					status.Code(err) != codes.Canceled {
					t.Errorf("expected success or cancellation, got %v", err)
				}
			}
		})
	}
	workers.Wait()
	servers.WaitUntilIdle(t)
	require.Equal(t, "READY", connection.GetState().String())
}

func TestStalledClientsReleaseMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	connection := servers.Dial(t, grpc.WithStaticStreamWindowSize(64<<10))
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	sender, err := servers.Dial(t).NewStream(t.Context(), description, lagboundv1.Lagbound_Write_FullMethodName)
	require.NoError(t, err)
	// Under the pressure below, a write that is not admitted yet would be refused instead of timing out.
	require.Eventually(t, func() bool { return servers.Budget.Used() > 0 }, 10*time.Second, time.Millisecond)
	reader, err := connection.NewStream(t.Context(), description, lagboundv1.Lagbound_Read_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, reader.SendMsg(&lagboundv1.ReadRequest{Ids: make([]string, 16)}))
	require.Eventually(t, func() bool { return servers.Budget.Used() > 1<<20 }, 10*time.Second, time.Millisecond)

	const pressureBytes = 24 << 20
	require.NoError(t, servers.Budget.TryReserve(pressureBytes))
	require.ErrorContains(t, sender.RecvMsg(&emptypb.Empty{}), "the request timed out")
	require.Eventually(t, func() bool { return servers.Budget.Used() == pressureBytes }, 30*time.Second, time.Millisecond)
}

func TestHealthFollowsReadiness(t *testing.T) {
	var isReady atomic.Bool
	client := grpc_health_v1.NewHealthClient(
		edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}, CheckReady: func() error {
			if !isReady.Load() {
				return errors.New("not initialized")
			}
			return nil
		}}).Dial(t))
	watch, err := client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	for _, expected := range []string{"NOT_SERVING", "SERVING"} {
		update, err := watch.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, update.Status.String())
		response, err := client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "lagbound.v1.Lagbound"})
		require.NoError(t, err)
		require.Equal(t, expected, response.Status.String())
		isReady.Store(true)
	}
	_, err = client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "other"})
	require.Equal(t, codes.NotFound, status.Code(err))
}

func TestReflectionDescribesService(t *testing.T) {
	connection := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}}).Dial(t)
	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: "lagbound.v1.Lagbound.Search",
		},
	}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
}
