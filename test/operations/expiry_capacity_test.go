package operations

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestExpiryIsCheckedWhileTheIndexIsFull(t *testing.T) {
	const expiredCount, unexpiredCount, keywordCount, batchSize = 2001, 2000, 64, 50
	c := newCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 512 << 20})
	require.NoError(t, c.StartNodes())
	schema := &lagboundv1.Schema{Dimensions: 2, Fields: map[string]string{"ends_at": "int64", "tags": "keyword_list"}}
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Shards: 4, Replicas: 1, Schema: schema})
	require.NoError(t, err)
	_, err = c.client.SetExpiry(newContext(t), &lagboundv1.SetExpiryRequest{Field: "ends_at", IntervalSeconds: 1})
	require.NoError(t, err)

	// The expired records are written first, so they are a majority at every check.
	var puts []*lagboundv1.Operation
	for i := range expiredCount + unexpiredCount {
		fields := client.Fields{"ends_at": client.Int64(1 << 40)}
		if i < expiredCount {
			// Long distinct keywords make these records exceed the smallest limit.
			tags := make([]string, keywordCount)
			for j := range tags {
				tags[j] = fmt.Sprintf("%-125d%-125d", i, j)
			}
			fields = client.Fields{"ends_at": client.Int64(1), "tags": client.KeywordList(tags...)}
		}
		puts = append(puts,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint(i), Fields: fields})
	}
	for batch := range slices.Chunk(puts, batchSize) {
		c.writeAll(&lagboundv1.WriteRequest{Operations: batch})
	}
	c.nodes[0].Kill()
	c.nodes[0].MemoryLimit = memory.MinLimit
	require.NoError(t, c.StartNodes())
	waitUntil(t, func(t *assert.CollectT) {
		_, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		_, body := c.sendRequest(http.MethodPost, c.nodes[0].GetURL("/v1/count"), "", "{}")
		require.Contains(t, body, "the records exceed the index memory")
	})
	deleteRecord := func(index int) {
		operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint(index)}
		c.writeAll(&lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{operation}})
	}

	// No check before the restart can have had these counts.
	deleteRecord(expiredCount)
	deleteRecord(0)
	waitUntil(t, func(t *assert.CollectT) {
		status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.GetWarnings(), "\n"), "would delete 2000 of the 3999 records")
	})

	deleteRecord(1)
	waitUntil(t, func(t *assert.CollectT) {
		for _, filter := range []client.Filter{nil, {"ends_at": client.AtLeast(2)}} {
			response, err := c.client.Count(c.t.Context(), &lagboundv1.CountRequest{Filter: filter})
			require.NoError(t, err)
			require.EqualValues(t, unexpiredCount-1, response.GetCount())
		}
	})
}
