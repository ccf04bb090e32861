package conformance_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var (
	fillMemory = flag.Int64("fill-memory", 128, "memory limit in MiB of the nodes that TestFullCluster fills")
	fillNodes  = flag.Int("fill-nodes", 1, "number of nodes that TestFullCluster fills")
)

// TestLargestRequestsStayWithinMemory is not parallel, because its transfers have deadlines.
func TestLargestRequestsStayWithinMemory(t *testing.T) {
	const recordCount, batchSize = 1000, 200
	c := startCluster(t, localcluster.Config{NodeCount: 3}, &v1.InitRequest{Schema: &v1.Schema{Dimensions: 4096}})
	random, payload := rand.New(rand.NewPCG(9, 10)), quoteText(64<<10-2)
	var ids, operations []string
	for i := range recordCount {
		embedding := make([]int, 4096)
		for j := range embedding {
			embedding[j] = random.IntN(100)
		}
		ids = append(ids, fmt.Sprintf("%0256d", i))
		operations = append(operations,
			fmt.Sprintf(`{"op": "put", "id": %q, "fields": {"seller": %[1]q, "price": %d}, "embedding": %s, "payload": %s}`,
				ids[i], i, encodeJSON(embedding), payload))
	}
	for batch := range slices.Chunk(operations, batchSize) {
		body := `{"operations": [` + strings.Join(batch, ",") + `]}`
		reply := c.requireSuccess("POST /v1/write", body+strings.Repeat(" ", 16<<20-len(body)))
		require.Equal(t, slices.Repeat([]string{"OK"}, batchSize), reply.listCodes())
	}
	// 1,000 of these records exceed the documented limit of a gRPC response. HTTP has none.
	c.requireOversizedResponsesAreRefused(ids)
	c.checkLargeReads(listLargeReads(ids, random), ids, payload)
	c.checkLargeReads(listLargeReads(ids[:batchSize], random), ids[:batchSize], payload)

	// With payloads of 2 KiB, 1,000 embeddings of 4,096 dimensions fit.
	payload = quoteText(2 << 10)
	var patches []object
	for _, id := range ids {
		patches = append(patches, object{"op": "patch", "id": id, "payload": json.RawMessage(payload)})
	}
	c.write(patches...)
	c.checkLargeReads(listLargeReads(ids, random), ids, payload)
	reply, err := callWithRetries(c, connectGRPC(t, c.chooseNode()).Read, &v1.ReadRequest{Ids: ids, WithEmbedding: true})
	require.NoError(t, err)
	require.Len(t, reply.Records, recordCount)
	c.requireConsistent(recordCount)
	c.requireMemoryWithinLimit()
}

// requireOversizedResponsesAreRefused asks for all records over gRPC, with each type of request.
func (c *testClient) requireOversizedResponsesAreRefused(ids []string) {
	stub, count, strong := connectGRPC(c.t, c.chooseNode()), uint32(len(ids)), v1.Consistency_CONSISTENCY_STRONG
	_, readError := callWithRetries(c, stub.Read, &v1.ReadRequest{Ids: ids, WithEmbedding: true})
	_, queryError := callWithRetries(c, stub.Query, &v1.QueryRequest{Limit: &count, Consistency: strong, WithEmbedding: true})
	_, searchError := callWithRetries(c, stub.Search, &v1.SearchRequest{
		LikeId: ids[0], K: &count, Consistency: strong, WithEmbedding: true,
	})
	for _, err := range []error{readError, queryError, searchError} {
		require.ErrorContains(c.t, err, "fewer records")
		require.Equal(c.t, v1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, getErrorCode(err))
	}
}

// listLargeReads returns a request of each type for the records with ids.
func listLargeReads(ids []string, random *rand.Rand) map[string]object {
	filter := object{"seller": object{"in": ids}}
	return map[string]object{
		"POST /v1/read": {"with_embedding": true, "ids": ids},
		"POST /v1/query": {
			"with_embedding": true, "filter": filter, "consistency": "strong", "limit": len(ids),
			"order_by": object{"field": "seller"},
		},
		"POST /v1/search": {
			"with_embedding": true, "filter": filter, "consistency": "strong", "k": len(ids),
			"embedding": generateVector(random, 4096),
		},
	}
}

// checkLargeReads sends each request 4 times at once, so that two share a node.
func (c *testClient) checkLargeReads(requests map[string]object, expectedIDs []string, expectedPayload string) {
	for route, request := range requests {
		c.runSubtest(fmt.Sprint(route, " ", len(expectedIDs)), func(c *testClient) {
			for _, reply := range c.sendConcurrently(4, route, encodeJSON(request), generateKey) {
				require.Equal(c.t, http.StatusOK, reply.status, "%.500s", reply.body)
				require.Equal(c.t, expectedIDs, slices.Sorted(slices.Values(reply.listIDs())))
				for _, found := range reply.Records {
					require.True(c.t, len(found.Embedding) == 4096 && string(found.Payload) == expectedPayload,
						"record %s is incomplete", found.ID)
				}
				if route == "POST /v1/search" {
					require.True(c.t, slices.IsSortedFunc(reply.Records, func(a, b *record) int {
						return cmp.Compare(*a.Distance, *b.Distance)
					}))
				} else {
					require.Equal(c.t, expectedIDs, reply.listIDs())
				}
			}
		})
	}
}

// fillState creates records with the ids r0, r1 and so on.
type fillState struct {
	*testClient
	keywordLength int
	hasTags       bool
	random        *rand.Rand
	nextIndex     int
	storedIDs     []string
}

// createBatch returns the ids that were refused with CAPACITY_EXCEEDED.
func (f *fillState) createBatch() (refusedIDs []string) {
	operations := make([]object, 1000)
	for i := range operations {
		operations[i] = object{
			"op": "put", "id": fmt.Sprint("r", f.nextIndex), "embedding": generateVector(f.random, dimensions),
			"fields": object{"seller": fmt.Sprintf("%0*d", f.keywordLength, f.nextIndex), "category": "c", "price": f.nextIndex},
		}
		if f.hasTags {
			operations[i]["fields"].(object)["tags"] = generateNewTags(f.nextIndex)
		}
		f.nextIndex++
	}
	for i, code := range f.sendBatch(operations...).listCodes() {
		if id := operations[i]["id"].(string); code == "OK" {
			f.storedIDs = append(f.storedIDs, id)
		} else {
			require.Equal(f.t, "CAPACITY_EXCEEDED", code)
			refusedIDs = append(refusedIDs, id)
		}
	}
	return refusedIDs
}

// fillCluster returns once a whole batch is refused.
func (f *fillState) fillCluster() {
	var refusedIDs []string
	for len(refusedIDs) < 1000 {
		refusedIDs = f.createBatch()
	}
	require.Equal(f.t, make([]*record, 1000), f.requireSuccess("POST /v1/read", object{"ids": refusedIDs}).Records)
	f.t.Logf("full at %d records", len(f.storedIDs))
}

// fillKeywords gives stored records new 256-byte categories, in ever smaller batches, until one is refused.
func (f *fillState) fillKeywords() {
	editCount := 0
	for batchSize := 1000; batchSize > 0; {
		edits := make([]object, batchSize)
		for i := range edits {
			edits[i] = object{"op": "patch", "id": f.storedIDs[len(f.storedIDs)-1-editCount-i], "fields": object{
				"category": fmt.Sprintf("%0256d", editCount+i),
			}}
		}
		codes := f.sendBatch(edits...).listCodes()
		require.Subset(f.t, []string{"OK", "CAPACITY_EXCEEDED"}, codes)
		if editCount += batchSize; slices.Contains(codes, "CAPACITY_EXCEEDED") {
			batchSize /= 10
		}
	}
}

// sendLargeRequests uses all request memory while the index uses all of its own.
func (f *fillState) sendLargeRequests() {
	ids := f.storedIDs[:100]
	var patches []object
	for _, id := range ids {
		patches = append(patches, object{"op": "patch", "id": id, "payload": json.RawMessage(quoteText(60 << 10))})
	}
	for _, reply := range f.sendConcurrently(4, "POST /v1/write", encodeJSON(object{"operations": patches}), generateKey) {
		require.Equal(f.t, slices.Repeat([]string{"OK"}, len(ids)), reply.listCodes(), "%.500s", reply.body)
	}
	for _, reply := range f.sendConcurrently(8, "POST /v1/read", encodeJSON(object{"ids": ids}), generateKey) {
		require.Equal(f.t, ids, reply.listIDs(), "%.500s", reply.body)
	}
}

// requireService checks field edits and every kind of read.
func (f *fillState) requireService() {
	price := -f.random.IntN(1<<40) - 1
	var edits []object
	for _, id := range f.storedIDs[:500] {
		edits = append(edits, object{"op": "patch", "id": id, "fields": object{"price": price, "category": "c"}})
	}
	f.write(edits...)
	require.Equal(f.t, len(f.storedIDs), f.countRecords(object{}))
	require.ElementsMatch(f.t, f.storedIDs[:500],
		f.requireSuccess("POST /v1/query", object{
			"filter": object{"price": price}, "limit": 1000, "consistency": "strong",
		}).listIDs())
	require.Len(f.t, f.requireSuccess("POST /v1/search", object{"like_id": f.storedIDs[0]}).Records, 10)
}

func TestFullClusterServesAndRecoversCapacity(t *testing.T) {
	t.Parallel()
	for _, keywordLength := range []int{8, 256} {
		t.Run(fmt.Sprint("keywords-of-", keywordLength, "-bytes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: *fillNodes, MemoryLimit: *fillMemory << 20},
				&v1.InitRequest{Schema: &v1.Schema{Dimensions: dimensions}})
			f := &fillState{testClient: c, keywordLength: keywordLength, random: rand.New(rand.NewPCG(11, 12))}
			f.fillCluster()
			fullCount := len(f.storedIDs)
			f.fillKeywords()
			f.sendLargeRequests()
			f.requireService()
			c.requireMemoryWithinLimit()
			f.restartAndReplaceRecords(fullCount)
		})
	}
}

func (f *fillState) restartAndReplaceRecords(fullCount int) {
	f.Kill()
	require.NoError(f.t, f.StartNodes())
	f.waitUntil("the full nodes are ready", func() bool {
		reply, err := f.exchange("GET /readyz", "", "")
		return err == nil && reply.status == http.StatusOK
	})
	f.requireService()

	// Every fourth record is deleted, so that no page of memory becomes empty.
	deletedCount := f.deleteRecords(1, 4)
	f.waitUntil("creates have replaced half of the deleted records", func() bool {
		f.createBatch()
		return len(f.storedIDs) >= fullCount-deletedCount/2
	})
	f.requireService()
	f.requireConsistent(len(f.storedIDs))
	f.requireMemoryWithinLimit()
}

// deleteRecords deletes the first count of every period records, and returns their number.
func (f *fillState) deleteRecords(count, period int) int {
	var deletes []object
	var keptIDs []string
	for i, id := range f.storedIDs {
		if i%period >= count {
			keptIDs = append(keptIDs, id)
		} else {
			deletes = append(deletes, object{"op": "delete", "id": id})
		}
	}
	f.write(deletes...)
	f.storedIDs = keptIDs
	return len(deletes)
}

func (f *fillState) createUntil(recordCount int) {
	f.waitUntil(fmt.Sprint("the node holds ", recordCount, " records"), func() bool {
		for len(f.storedIDs) < recordCount && len(f.createBatch()) == 0 {
			continue
		}
		return len(f.storedIDs) >= recordCount
	})
}

// With 256-byte keywords, the keywords take most of the memory. With 8-byte ones, the rows and the graph do.
func TestPurgedMemoryServesOtherKindsOfRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: *fillMemory << 20}, &v1.InitRequest{
		Schema: &v1.Schema{Dimensions: dimensions},
	})
	f := &fillState{testClient: c, keywordLength: 256, random: rand.New(rand.NewPCG(15, 16))}
	f.fillCluster()
	fullCount := len(f.storedIDs)

	f.deleteRecords(9, 10)
	f.keywordLength = 8
	f.createUntil(fullCount * 3 / 2)
	f.fillCluster()

	f.deleteRecords(9, 10)
	c.waitUntil("another field is indexed", func() bool {
		reply, err := c.exchange("PUT /v1/indexes/weight", `{"type": "int64"}`, "")
		return err == nil && reply.status == http.StatusOK
	})
	f.keywordLength = 256
	f.createUntil(fullCount * 9 / 10)
	f.fillCluster()
	f.requireService()
	c.requireConsistent(len(f.storedIDs))
}

func TestLargeBatchesRefillNodesWhoseGraphsHaveGrown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 128 << 20},
		&v1.InitRequest{Schema: &v1.Schema{Dimensions: dimensions}})
	f := &fillState{testClient: c, keywordLength: 8, random: rand.New(rand.NewPCG(13, 14))}
	f.fillCluster()
	f.fillKeywords()
	// New embeddings make the graph allocate its slots for tombstones.
	var patches, deletes []object
	for _, id := range f.storedIDs[:20_000] {
		patches = append(patches, object{"op": "patch", "id": id, "embedding": generateVector(f.random, dimensions)})
		deletes = append(deletes, object{"op": "delete", "id": id})
	}
	c.write(patches...)
	c.write(deletes...)
	targetCount := len(f.storedIDs) + len(deletes)/2
	c.waitUntil("creates have replaced half of the deleted records", func() bool {
		f.createBatch()
		return len(f.storedIDs) >= targetCount
	})
}
