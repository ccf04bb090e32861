package operations

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func initWithLists(c *testCluster) {
	require.NoError(c.t, c.StartNodes())
	schema := &lagboundv1.Schema{Dimensions: 2, Fields: map[string]string{"tags": "keyword_list"}}
	_, err := c.Init(newContext(c.t), &lagboundv1.InitRequest{Shards: 1, Schema: schema})
	require.NoError(c.t, err)
}

// putUntilFull puts records with long distinct keywords in field, until one gets CAPACITY_EXCEEDED.
// It returns the number of stored records.
func (c *testCluster) putUntilFull(idPrefix, field string) (recordCount int) {
	const batchSize = 10
	for isFull := false; !isFull; {
		request := &lagboundv1.WriteRequest{}
		for i := range batchSize {
			id, keywords := fmt.Sprint(idPrefix, recordCount+i), make([]string, record.MaxListLength)
			for j := range keywords {
				keywords[j] = fmt.Sprintf("%-200s%d", id, j)
			}
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id, Fields: client.Fields{field: client.KeywordList(keywords...)},
			})
		}
		response, err := c.client.Write(newContext(c.t), request)
		require.NoError(c.t, err)
		for i, result := range response.GetResults() {
			failure := result.GetError()
			isFull = isFull || failure != nil
			switch {
			case failure == nil:
				recordCount++
			case failure.GetCode() == lagboundv1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
				// An earlier attempt got no response, so only a read tells whether it was applied.
				require.Contains(c.t, failure.GetMessage(), "failed with CAPACITY_EXCEEDED")
				stored, err := c.client.Read(newContext(c.t), &lagboundv1.ReadRequest{Ids: []string{request.Operations[i].Id}})
				require.NoError(c.t, err)
				if stored.Records[0].Record != nil {
					recordCount++
				}
			default:
				require.Equal(c.t, lagboundv1.ErrorCode_ERROR_CODE_CAPACITY_EXCEEDED, failure.GetCode(), failure.GetMessage())
			}
		}
	}
	return recordCount
}

func TestSmallerNodeHoldsTheKeywordsWrittenWhileItWasDown(t *testing.T) {
	for _, restartsPeers := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsPeers=", restartsPeers), func(t *testing.T) {
			c := newCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 192 << 20})
			small := c.nodes[2]
			small.MemoryLimit = memory.MinLimit
			initWithLists(c)
			small.Kill()
			if restartsPeers {
				c.nodes[0].Kill()
				c.nodes[1].Kill()
				require.NoError(t, c.nodes[0].Start())
				require.NoError(t, c.nodes[1].Start())
			}
			time.Sleep(admission.ReportLifetime)
			recordCount := c.putUntilFull("", "tags")
			require.Greater(t, recordCount, 700, "128 MiB have room for about 900 such records")

			require.NoError(t, small.Start())
			c.requireHealthy(recordCount)
		})
	}
}

func TestReadyIndexOfAFullNodeSurvivesACrash(t *testing.T) {
	c := newCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: memory.MinLimit})
	initWithLists(c)
	// Edits of these records may take the reserve, unlike creates.
	const emptyCount, deletedCount = 300, 100
	creates, deletes := &lagboundv1.WriteRequest{}, &lagboundv1.WriteRequest{}
	for i := range emptyCount {
		creates.Operations = append(creates.Operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("edited", i)})
	}
	for i := range deletedCount {
		deletes.Operations = append(deletes.Operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint("old", i)})
	}
	c.writeAll(creates)
	recordCount := emptyCount + c.putUntilFull("old", "tags") - deletedCount
	c.writeAll(deletes)
	c.requireHealthy(recordCount)
	// A clean stop writes a checkpoint that lacks the added field.
	require.NoError(t, c.Stop(newContext(t)))
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(newContext(t)))
	requireSuccess(t, "index", "add", "labels", "keyword_list", "--endpoints", c.nodes[0].GRPCAddress)
	require.Less(t, c.putUntilFull("edited", "labels"), emptyCount)

	for _, node := range c.nodes {
		node.Kill()
	}
	require.NoError(t, c.StartNodes())
	recordCount += c.putUntilFull("new", "tags")
	waitUntil(t, func(t *assert.CollectT) {
		filter := fmt.Sprintf(`{"filter": {"labels": "%-200s0"}}`, "edited0")
		status, body := c.sendRequest(http.MethodPost, c.nodes[0].GetURL("/v1/count"), "", filter)
		require.Equal(t, http.StatusOK, status, body)
		require.Contains(t, body, `"count":1,`)
	})
	c.requireHealthy(recordCount)
}

func TestWritesLeaveASmallerNodeTheMemoryOfAFieldThatItMissed(t *testing.T) {
	c := newCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 256 << 20})
	small, endpoints := c.nodes[2], "--endpoints="+c.nodes[0].GRPCAddress
	small.MemoryLimit = memory.MinLimit
	initWithLists(c)
	recordCount := c.putUntilFull("old", "tags")
	requireSuccess(t, "index", "drop", "tags", endpoints)
	requireSuccess(t, "index", "add", "labels", "keyword_list", endpoints)
	labeledCount, deletes := 0, &lagboundv1.WriteRequest{}
	// The dropped index frees its memory in the background.
	waitUntil(t, func(t *assert.CollectT) {
		labeledCount = c.putUntilFull("labeled", "labels")
		require.Greater(t, labeledCount, recordCount*3/4)
	})
	for i := range labeledCount / 2 {
		deletes.Operations = append(deletes.Operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint("labeled", i)})
	}
	c.writeAll(deletes)
	c.requireHealthy(recordCount + labeledCount - len(deletes.Operations))

	// The small node has room for half of tags, so its backfill waits, and that room looks free.
	small.Kill()
	requireSuccess(t, "index", "add", "tags", "keyword_list", endpoints)
	require.NoError(t, small.Start())
	require.NoError(t, c.WaitUntilReady(newContext(t)))
	waitUntil(t, func(t *assert.CollectT) {
		_, output := runCommand("status", endpoints)
		require.Contains(t, output, "the index backfill on node "+small.Name+" is waiting")
	})
	time.Sleep(admission.ReportLifetime)
	require.Zero(t, c.putUntilFull("refused", "labels"))

	requireSuccess(t, "index", "drop", "tags", endpoints)
	waitUntil(t, func(t *assert.CollectT) { require.Positive(t, c.putUntilFull("admitted", "labels")) })
}

func TestRecordCapacityLeavesMemoryToManyReplicas(t *testing.T) {
	measureCapacity := func(memoryLimit int64, shardCount uint32) (capacity uint64) {
		c := newCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: memoryLimit})
		require.NoError(t, c.StartNodes())
		_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Shards: shardCount, Replicas: 1})
		require.NoError(t, err)
		waitUntil(t, func(t *assert.CollectT) {
			status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
			require.NoError(t, err)
			for _, shard := range status.GetShards() {
				require.NotEmpty(t, shard.GetLeader(), "the report must count every replica")
			}
			capacity = status.GetNodes()[0].GetRecordCapacity()
			require.Positive(t, capacity)
		})
		return capacity
	}
	// 640 replicas take 15 MiB, of which 3 come from the 28 MiB of the records. About 4 of those are a fixed cost.
	require.InDelta(t, 1-3.0/24, float64(measureCapacity(128<<20, 640))/float64(measureCapacity(128<<20, 1)), 0.03)
	require.InEpsilon(t, measureCapacity(512<<20, 1), measureCapacity(512<<20, 640), 0.002)
}
