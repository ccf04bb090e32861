package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Facets is always refused.
func (n *fakeNode) Facets(context.Context, *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error) {
	n.callCount.Add(1)
	return nil, apierror.NewOverloaded(0, "saturated")
}

// R840.
func TestQueriesOfAClassThatIsRefusedStayInTheClient(t *testing.T) {
	node := (&fakeNode{store: newFakeStore()}).start(t)
	client := newTestClient(t, Config{DisableRetries: true}, node.address)
	// Samples decay only after the latest one, so none does during the test.
	client.queryShedders[admission.SummaryQueries].Record(clockOrigin.Add(time.Hour), 1)
	for range 200 {
		_, err := client.Facets(t.Context(), &lagboundv1.FacetsRequest{})
		require.Equal(t, Overloaded, GetCode(err))
	}
	require.InDelta(t, 17, node.callCount.Load(), 1)

	for _, test := range []struct {
		request      *lagboundv1.SearchRequest
		isOverloaded bool
	}{{&lagboundv1.SearchRequest{Count: true}, true}, {&lagboundv1.SearchRequest{}, false}} {
		search := rpc[*lagboundv1.SearchRequest, *lagboundv1.SearchResponse]{client: client, request: test.request}
		require.Equal(t, test.isOverloaded, search.isClusterOverloaded())
	}
	_, err := client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
	require.Equal(t, NotFound, GetCode(err))
}

// R1123.
func TestOnlyASaturatedQueueShedsPlainQueries(t *testing.T) {
	for message, isShed := range map[string]bool{
		"the response needs at least 2000000 bytes of request memory": false,
		"index queries arrive faster than this node serves them":      true,
	} {
		node := (&fakeNode{store: newFakeStore(), queryError: apierror.NewOverloaded(0, "%s", message)}).start(t)
		client := newTestClient(t, Config{DisableRetries: true}, node.address)
		shedder := &client.queryShedders[admission.PlainQueries]
		shedder.Record(clockOrigin.Add(time.Hour), 1) // No sample decays during the test.
		for range 50 {
			_, err := client.Query(t.Context(), &lagboundv1.QueryRequest{})
			require.Equal(t, Overloaded, GetCode(err))
		}
		require.Equal(t, isShed, shedder.HasExcessRefusals(time.Now()), message)
	}
}
