package features_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestEachIncrementAppliesOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	const clientCount, incrementCount = 8, 500
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 1)
	feed, increment := startConsumer(c), map[string]int64{"price": 1}
	operation := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: "m1", Upsert: true, Increment: increment,
	}
	batch := &lagboundv1.WriteRequest{IdempotencyKey: "first", Operations: slices.Repeat([]*lagboundv1.Operation{operation}, 3)}
	first, err := c.client.Write(t.Context(), batch)
	require.NoError(t, err)
	var values []int64
	for _, result := range first.Results {
		values = append(values, result.Fields["price"].GetInt64())
	}
	require.Equal(t, []int64{1, 2, 3}, values)

	var mutex sync.Mutex
	var clients errgroup.Group
	for range clientCount {
		clients.Go(func() error {
			for range incrementCount {
				response, err := c.client.Patch(t.Context(), &lagboundv1.PatchRequest{Id: "m1", Increment: increment})
				if err != nil {
					return err
				}
				mutex.Lock()
				values = append(values, response.Fields["price"].GetInt64())
				mutex.Unlock()
			}
			return nil
		})
	}
	c.waitUntil("the clients have begun", func() bool { return c.readListings(2)[1].Fields["price"].GetInt64() > 100 })
	c.killLeader()
	require.NoError(t, clients.Wait())
	slices.Sort(values)
	for i, value := range values {
		require.EqualValues(t, i+1, value)
	}

	repeat, err := c.client.Write(t.Context(), batch)
	require.NoError(t, err)
	require.True(t, proto.Equal(first, repeat), "expected %v, got %v", first, repeat)
	require.Equal(t, "1\n", c.requireSuccess(`count --consistency strong --filter {"price":4003}`))
	feed.readToEnd(c, 1000)
	require.Len(t, feed.versions["m1"], 4003)
}

func TestIncrementsThroughHTTPAndCommands(t *testing.T) {
	t.Parallel()
	const path = "/v1/records/m1"
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireSuccess("index add rating float64")
	c.requireResponse("PATCH", path, `{"increment": {"price": 5, "expires_at": -2}, "fields": {"seller": "s"}, "upsert": true}`,
		`{"version": 1, "applied": true, "fields": {"price": 5, "expires_at": -2}}`)
	for body, expectedMessage := range map[string]string{
		`{"increment": {"price": 9223372036854775807}, "fields": {"seller": "t"}}`: "outside the int64 range",
		`{"increment": {"price": 1}, "fields": {"price": null}}`:                   "in both fields and increment",
		`{"increment": {"price": 1.5}}`:                                            "increment.price is 1.5",
		`{"increment": {"price": null}}`:                                           "increment.price",
		`{"increment": {"seller": 1}}`:                                             "expected an int64 field",
		`{"increment": {"rating": 1}}`:                                             "expected an int64 field",
		`{"increment": {"views": 1}}`:                                              "views",
	} {
		c.requireInvalid("PATCH", path, body, expectedMessage)
	}
	c.requireInvalid("PUT", path, `{"increment": {"price": 1}}`, "increment")
	_, response := c.sendHTTP("POST", "/v1/write", `{"operations": [{"op": "delete", "id": "m1", "increment": {"price": 1}}]}`)
	require.Contains(t, response, "requires op to be patch")
	require.Equal(t, "Patched m1 to version 2.\nprice is -2.\n", c.requireSuccess("patch m1 --increment price=-7"))
	c.requireResponse("GET", path, "", `{"id": "m1", "version": 2, "fields": {"price": -2, "expires_at": -2, "seller": "s"}}`)
}
