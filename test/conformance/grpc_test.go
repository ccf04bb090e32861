package conformance_test

import (
	"context"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func connectGRPC(t *testing.T, node *localcluster.Node) v1.LagboundClient {
	connection, err := grpc.NewClient("passthrough:///"+node.GRPCAddress, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(256<<20)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return v1.NewLagboundClient(connection)
}

func getErrorCode(err error) v1.ErrorCode {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*v1.Error); isFailure {
			return failure.Code
		}
	}
	return v1.ErrorCode_ERROR_CODE_UNSPECIFIED
}

// callWithRetries repeats a call while its error says that it was not applied.
func callWithRetries[Request, Response any](
	c *testClient, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (reply Response, err error) {
	c.waitUntil("a gRPC call has a final result", func() bool {
		reply, err = method(c.t.Context(), request)
		return getErrorCode(err) != v1.ErrorCode_ERROR_CODE_OVERLOADED && getErrorCode(err) != v1.ErrorCode_ERROR_CODE_UNAVAILABLE
	})
	return reply, err
}

func TestGRPCErrorsHaveAStatusAndADetail(t *testing.T) {
	c := connectShared(t)
	stub := connectGRPC(t, c.chooseNode())
	requireCodes := func(err error, expectedStatus codes.Code, expectedCode v1.ErrorCode, description any) {
		t.Helper()
		require.Equal(t, []any{expectedStatus, expectedCode}, []any{status.Code(err), getErrorCode(err)},
			"%.100v: %v", description, err)
	}
	requireInvalid := func(err error, description any) {
		t.Helper()
		requireCodes(err, codes.InvalidArgument, v1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, description)
	}
	for _, request := range []*v1.PutRequest{
		{Embedding: []float32{1, float32(math.NaN()), 1, 1}}, {Embedding: []float32{1, float32(math.Inf(-1)), 1, 1}},
		{Payload: "{"}, {Payload: "1 2"}, {Payload: " "}, {Payload: `1, "id": "other"`}, {Payload: nestArrays(65)},
		{IdempotencyKey: strings.Repeat("k", 257)},
	} {
		request.Id = "grpc"
		_, err := callWithRetries(c, stub.Put, request)
		requireInvalid(err, request)
	}
	for _, request := range []*v1.PatchRequest{
		{Embedding: []float32{1, 1, 1, 1}, ClearEmbedding: true}, {Payload: "1", ClearPayload: true},
	} {
		request.Id = "grpc"
		_, err := callWithRetries(c, stub.Patch, request)
		requireInvalid(err, request)
	}
	for _, request := range []*v1.QueryRequest{
		{Consistency: 9}, {Filter: map[string]*v1.Condition{"price": {}}},
		{Filter: map[string]*v1.Condition{"price": {Eq: &v1.Value{}}}},
	} {
		_, err := callWithRetries(c, stub.Query, request)
		requireInvalid(err, request)
	}
	_, err := callWithRetries(c, stub.Get, &v1.GetRequest{Id: "grpc"})
	requireCodes(err, codes.NotFound, v1.ErrorCode_ERROR_CODE_NOT_FOUND, "get")
	_, err = callWithRetries(c, stub.Put, &v1.PutRequest{Id: "grpc", IfVersion: proto.Uint64(5)})
	requireCodes(err, codes.Aborted, v1.ErrorCode_ERROR_CODE_VERSION_CONFLICT, "put")
	_, err = callWithRetries(c, stub.Put, &v1.PutRequest{Id: "grpc", Payload: quoteText(16 << 20)})
	requireInvalid(err, "a request above 16 MiB")
}

func TestGRPCAndHTTPShareRecordsAndIdempotencyKeys(t *testing.T) {
	c := connectShared(t)
	stub, key := connectGRPC(t, c.chooseNode()), generateKey()
	first := c.sendWithKey("PUT /v1/records/both", `{"fields": {"price": 5}, "embedding": [1,2,3,4], "payload": [1, 2]}`, key)
	_, err := callWithRetries(c, stub.Patch, &v1.PatchRequest{
		Id: "both", Fields: map[string]*v1.Value{"price": {}}, ClearEmbedding: true, ClearPayload: true,
	})
	require.NoError(t, err)
	retry, err := callWithRetries(c, stub.Put, &v1.PutRequest{
		Id: "both", Fields: map[string]*v1.Value{"price": {Kind: &v1.Value_Int64{Int64: 5}}},
		Embedding: []float32{1, 2, 3, 4}, Payload: "[1, 2]", IdempotencyKey: key,
	})
	require.NoError(t, err)
	require.Equal(t, first.Version, retry.Version)
	found := c.requireSuccess("GET /v1/records/both", "")
	require.Equal(t, record{ID: "both", Version: found.Version, Fields: object{}}, found.record)
}
