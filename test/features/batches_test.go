package features_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
	"github.com/lagbound/lagbound/test/clustertest"
)

// forwardingVariable makes a node process forward queries at any rate, so that the test needs no fast machine.
const forwardingVariable = "LAGBOUND_TEST_FORWARDS_EVERY_QUERY"

const batchCallerCount, recordsPerCaller = 24, 5

// Each caller edits one of its records, and must then find that edit through any node, in a batch with the others.
func TestBatchedAndForwardedQueriesSeeAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	c := &searchCluster{
		testCluster: startNodes(t, localcluster.Config{NodeCount: 15, Environment: []string{forwardingVariable + "=1"}}),
	}
	request, err := jsonapi.DecodeInitRequest(jsonapi.NewInput(fmt.Appendf(nil, searchSchema, 3)))
	require.NoError(t, err)
	request.Shards = 15
	_, err = c.Init(t.Context(), request)
	require.NoError(t, err)
	var operations []object
	for i := range batchCallerCount * recordsPerCaller {
		fields := object{"seller": fmt.Sprint("s", i/recordsPerCaller), "title": "wool parka", "category": "parkas", "price": 0}
		operations = append(operations, newPut(fmt.Sprint("p", i), fields, float64(i), 0))
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")

	nodes, price := c.GetNodes(), int64(0)
	runRounds := func(nodes []*localcluster.Node) {
		const roundCount = 15
		callers, ctx := errgroup.WithContext(t.Context())
		for caller := range batchCallerCount {
			callers.Go(func() (err error) {
				for round := int64(1); round <= roundCount && err == nil; round++ {
					err = c.checkEditIsFound(ctx, nodes[rand.IntN(len(nodes))], caller, price+round)
				}
				return err
			})
		}
		require.NoError(t, callers.Wait())
		price += roundCount
	}
	c.waitUntil("queries are forwarded and batched", func() bool {
		runRounds(nodes)
		return c.sumMetric("lagbound_forwarded_queries_total") > c.sumMetric("lagbound_forwarded_queries_repeated_total") &&
			c.sumMetric("lagbound_batched_calls_total") > c.sumMetric("lagbound_batch_messages_total")
	})
	paused := nodes[len(nodes)-1]
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	runRounds(nodes[:len(nodes)-1])
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	runRounds(nodes)
}

// checkEditIsFound sets the price of one of caller's records, which also selects the kind of query.
func (c *searchCluster) checkEditIsFound(ctx context.Context, node *localcluster.Node, caller int, price int64) error {
	ctx, cancel := context.WithTimeout(ctx, clustertest.WaitTimeout)
	defer cancel()
	id := fmt.Sprint("p", caller*recordsPerCaller+rand.IntN(recordsPerCaller))
	written, err := c.client.Write(ctx, &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: id,
		Fields: map[string]*lagboundv1.Value{"price": client.Int64(price)},
	}}})
	if err != nil || written.Results[0].Error != nil {
		return fmt.Errorf("edit %s: %v, %w", id, written, err)
	}
	queries := []struct{ path, options string }{
		{"/v1/search", `"embedding": [0, 0]`},
		{"/v1/search", `"text": "parka"`},
		{"/v1/search", `"text": "parka", "embedding": [0, 0]`},
		{"/v1/search", `"text": "parka", "embedding": [0, 0], "count": true, "facets": {"category": {}}`},
		{"/v1/query", `"order_by": {"field": "price"}`},
	}
	query := queries[(int(price)+caller)%len(queries)]
	body := fmt.Sprintf(`{"filter": {"seller": "s%d"}, %s}`, caller, query.options)
	status, text := 503, ""
	for err == nil && (status == 503 || status == 429) {
		status, text, err = clustertest.SendHTTP(ctx, c.Cluster, "POST", node.GetURL(query.path), "", body)
	}
	var page pageResponse
	if err == nil && status == 200 {
		err = json.Unmarshal([]byte(text), &page)
	}
	if err != nil {
		return err
	}
	isComplete := len(page.Records) == recordsPerCaller && (page.Count == nil || *page.Count == recordsPerCaller)
	for _, found := range page.Records {
		if isComplete && found.ID == id && found.Fields["price"] == float64(price) {
			return nil
		}
	}
	return fmt.Errorf("%s returned %d %s, expected %d records and price %d in %s",
		body, status, text, recordsPerCaller, price, id)
}

// sumMetric adds the values of a metric without labels over all nodes.
func (c *searchCluster) sumMetric(name string) (sum float64) {
	for _, node := range c.GetNodes() {
		_, text, err := clustertest.SendHTTP(c.t.Context(), c.Cluster, "GET", node.GetURL("/metrics"), "", "")
		require.NoError(c.t, err)
		match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(text)
		require.NotNil(c.t, match, name)
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(c.t, err)
		sum += value
	}
	return sum
}
