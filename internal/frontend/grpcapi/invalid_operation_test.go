package grpcapi_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestUndecodableOperationFailsAlone(t *testing.T) {
	testtier.RequireIntegration(t)
	requests := make(chan *lagboundv1.WriteRequest, 1)
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{
		OnWrite: func(_ context.Context, request *lagboundv1.WriteRequest) { requests <- request },
	}})
	connection := servers.Dial(t)
	sendBatch := func(content []byte) (*lagboundv1.WriteResponse, error) {
		valid := encodeField(1, encodeField(2, []byte("valid")))
		invalid := encodeField(1, slices.Concat([]byte{0x08, 1}, content, encodeField(2, []byte("invalid"))))
		request, response := &emptypb.Empty{}, &lagboundv1.WriteResponse{}
		request.ProtoReflect().SetUnknown(slices.Concat(valid, invalid, invalid, valid, encodeField(2, []byte("key"))))
		return response, connection.Invoke(t.Context(), lagboundv1.Lagbound_Write_FullMethodName, request, response)
	}
	checkBatch := func(content []byte, expected string) {
		response, err := sendBatch(content)
		require.NoError(t, err)
		request := <-requests
		require.Equal(t, "key", request.IdempotencyKey)
		require.Len(t, response.Results, 4)
		for index, id := range []string{"valid", "invalid", "invalid", "valid"} {
			require.Equal(t, id, request.Operations[index].Id)
			require.Zero(t, request.Operations[index].Op)
			require.Equal(t, id == "valid", response.Results[index].Error == nil)
		}
		require.Contains(t, response.Results[2].Error.Message, expected)
	}
	checkBatch(encodeField(5, []byte{0xff}), "invalid UTF-8")
	checkBatch(encodeField(3, encodeField(1, []byte{0xff})), "invalid UTF-8")
	checkBatch(encodeField(3, encodeField(2, encodeField(1, []byte{0xff}))), "invalid UTF-8")
	checkBatch(encodeField(2, make([]byte, 7<<20)), "longer than the limit")
	checkBatch(bytes.Repeat(encodeField(3, encodeField(1, []byte("a"))), 1<<19), "longer than the limit")
	// A chunk ends at each byte of the id.
	for padding := range 40 {
		checkBatch(encodeField(5, make([]byte, 5<<18+inflight.PrefixBytes-padding)), "longer than the limit")
	}
	_, err := sendBatch(encodeField(5, make([]byte, 3<<20))[:2<<20])
	require.ErrorContains(t, err, "not a well-formed")
	servers.WaitUntilIdle(t)
}
