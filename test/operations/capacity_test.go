package operations

import (
	"fmt"
	"maps"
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

func TestDeletesRecoverFromALowerMemoryLimit(t *testing.T) {
	// A checkpoint of 4,150 records fits the lower limit, and the replay after it does not.
	for _, checkpointedCount := range []int{0, 4150} {
		t.Run(fmt.Sprint("checkpointed-", checkpointedCount), func(t *testing.T) {
			checkRecoveryByDeletes(t, checkpointedCount, false)
		})
	}
}

func TestPurgeRecoversFromALowerMemoryLimit(t *testing.T) { checkRecoveryByDeletes(t, 0, true) }

func checkRecoveryByDeletes(t *testing.T, checkpointedCount int, usesPurge bool) {
	// Long distinct keywords make few records exceed the smallest limit.
	const fieldCount, recordCount, keptCount, batchSize = 12, 7_000, 3_000, 50
	schema := &lagboundv1.Schema{Dimensions: 2, Fields: map[string]string{}}
	for i := range fieldCount {
		schema.Fields[fmt.Sprint("field", i)] = "keyword"
	}
	keywordNames := slices.Collect(maps.Keys(schema.Fields))
	schema.Fields["number"] = "int64"
	c := newCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 256 << 20})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Shards: 1, Schema: schema})
	require.NoError(t, err)
	writeRange := func(kind lagboundv1.OperationKind, first, end int) {
		for ; first < end; first += batchSize {
			request := &lagboundv1.WriteRequest{}
			for i := range batchSize {
				operation := &lagboundv1.Operation{Op: kind, Id: fmt.Sprint(first + i)}
				if kind == lagboundv1.OperationKind_OPERATION_KIND_PUT {
					operation.Embedding, operation.Fields = []float32{1, float32(i)}, client.Fields{"number": client.Int64(int64(first + i))}
					for _, name := range keywordNames {
						operation.Fields[name] = client.Keyword(fmt.Sprintf("%-250s", operation.GetId()))
					}
				}
				request.Operations = append(request.Operations, operation)
			}
			c.writeAll(request)
		}
	}
	if checkpointedCount > 0 {
		writeRange(lagboundv1.OperationKind_OPERATION_KIND_PUT, 0, checkpointedCount)
		c.requireHealthy(checkpointedCount)
		require.NoError(t, c.Stop(newContext(t)))
		require.NoError(t, c.StartNodes())
		require.NoError(t, c.WaitUntilReady(newContext(t)))
	}
	writeRange(lagboundv1.OperationKind_OPERATION_KIND_PUT, checkpointedCount, recordCount)
	for _, node := range c.nodes {
		node.Kill()
		node.MemoryLimit = memory.MinLimit
	}
	require.NoError(t, c.StartNodes())

	const cause = "the records exceed the index memory that --memory-limit allows"
	waitUntil(t, func(t *assert.CollectT) {
		status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		require.Equal(t, len(c.nodes),
			strings.Count(strings.Join(status.GetWarnings(), "\n"), "more records than its index has memory for"), "%v", status)
	})
	for _, test := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{http.MethodGet, "/readyz", "", http.StatusServiceUnavailable},
		{http.MethodPost, "/v1/count", "{}", http.StatusServiceUnavailable},
		{http.MethodPut, "/v1/records/new", "{}", http.StatusInsufficientStorage},
	} {
		waitUntil(t, func(t *assert.CollectT) {
			status, body := c.sendRequest(test.method, c.nodes[0].GetURL(test.path), "", test.body)
			require.Equal(t, test.expectedStatus, status, body)
			require.Contains(t, body, cause)
		})
	}

	if usesPurge {
		_, err = c.client.CreatePurge(newContext(t), &lagboundv1.CreatePurgeRequest{
			Filter: client.Filter{"number": client.AtLeast(keptCount)},
		})
		require.NoError(t, err)
		waitUntil(t, func(t *assert.CollectT) {
			status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
			require.NoError(t, err)
			require.Len(t, status.GetPurges(), 1)
			require.EqualValues(t, recordCount-keptCount, status.GetPurges()[0].GetDeletedCount())
		})
	} else {
		writeRange(lagboundv1.OperationKind_OPERATION_KIND_DELETE, keptCount, recordCount)
	}
	c.requireHealthy(keptCount)
	_, err = c.client.Put(newContext(t), &lagboundv1.PutRequest{Id: "new", Fields: client.Fields{"field0": client.Keyword("s")}})
	require.NoError(t, err)
}

func TestCreateSucceedsOnceStatusReportsCapacity(t *testing.T) {
	const fieldCount, roundCount, dropsPerRound, batchSize = 60, 3, 8, 1000
	schema := &lagboundv1.Schema{Dimensions: 256, Fields: map[string]string{}}
	for i := range fieldCount {
		schema.Fields[fmt.Sprint("field", i)] = "int64"
	}
	c := newCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: memory.MinLimit})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Shards: 1, Schema: schema})
	require.NoError(t, err)
	nextID := 0
	createRecords := func(count int) *lagboundv1.Error {
		request := &lagboundv1.WriteRequest{}
		for range count {
			nextID++
			request.Operations = append(request.Operations,
				&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint(nextID)})
		}
		response, err := c.client.Write(newContext(t), request)
		require.NoError(t, err)
		return response.GetResults()[count-1].GetError()
	}
	for round := range roundCount {
		var failure *lagboundv1.Error
		for failure == nil {
			failure = createRecords(batchSize)
		}
		require.Contains(t, failure.GetMessage(), "--memory-limit leaves room for")
		for i := range dropsPerRound {
			url := c.nodes[0].GetURL(fmt.Sprint("/v1/indexes/field", round*dropsPerRound+i))
			status, body := c.sendRequest(http.MethodDelete, url, "", "")
			require.Equal(t, http.StatusOK, status, body)
		}
		waitUntil(t, func(t *assert.CollectT) {
			status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
			require.NoError(t, err)
			for _, node := range status.GetNodes() {
				require.Greater(t, node.GetRecordCapacity(), status.GetRecordCount()+1)
			}
		})
		require.Nil(t, createRecords(1), "round %d", round)
	}
}
