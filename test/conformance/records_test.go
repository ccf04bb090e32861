package conformance_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutReplacesAndPatchChangesOnlyWhatItNames(t *testing.T) {
	c := connectShared(t)
	c.requireError("PATCH /v1/records/edited", `{"payload": 1}`, 404, "edited")
	c.requireError("GET /v1/records/edited", "", 404)
	previous := uint64(0)
	for _, step := range []struct{ method, body, expected string }{
		{
			"PUT", `{"fields": {"category": "a", "price": 1}, "embedding": [1,2,3,4], "payload": {"a": 1}}`,
			`"fields": {"category": "a", "price": 1}, "embedding": [1,2,3,4], "payload": {"a": 1}`,
		},
		{
			"PATCH", `{"fields": {"price": 0}}`,
			`"fields": {"category": "a", "price": 0}, "embedding": [1,2,3,4], "payload": {"a": 1}`,
		},
		{
			"PATCH", `{"fields": {"category": null}, "payload": {"b": null}}`,
			`"fields": {"price": 0}, "embedding": [1,2,3,4], "payload": {"b": null}`,
		},
		{"PATCH", `{"embedding": null}`, `"fields": {"price": 0}, "payload": {"b": null}`},
		{
			"PATCH", `{"embedding": [4,3,2,1], "payload": null, "fields": {"category": ""}}`,
			`"fields": {"price": 0, "category": ""}, "embedding": [4,3,2,1]`,
		},
		{"PUT", "\uFEFF" + `{"payload": false, "clear_embedding": true}`, `"fields": {}, "payload": false`},
		{"PUT", `{}`, `"fields": {}`},
	} {
		version := c.requireSuccess(step.method+" /v1/records/edited", step.body).Version
		require.Greater(t, version, previous)
		previous = version
		for range c.GetNodes() {
			require.JSONEq(t, fmt.Sprintf(`{"id": "edited", "version": %d, %s}`, version, step.expected),
				c.requireSuccess("GET /v1/records/edited", "").body)
		}
	}
}

func TestValuesAreReturnedExactly(t *testing.T) {
	c := connectShared(t)
	embedding := []float32{math.MaxFloat32, math.SmallestNonzeroFloat32, float32(math.Copysign(0, -1)), 0.1}
	keyword := "\x00\"\\\u2028😀" + strings.Repeat("é", 123)
	for _, payload := range []string{
		`{ "a":1.10, "a" : 12345678901234567890123e400,"\u00e9":"<\/>"}`, nestArrays(63), quoteText(64<<10 - 2), `""`, `0`,
	} {
		c.requireSuccess("PUT /v1/records/exact", fmt.Sprintf(`{"fields": %s, "embedding": %s, "payload": %s}`,
			encodeJSON(object{"price": math.MaxInt64, "expires_at": math.MinInt64, "category": keyword}),
			encodeJSON(embedding), payload))
		found := c.requireSuccess("GET /v1/records/exact", "")
		require.Equal(t, payload, string(found.Payload))
		require.Equal(t, object{
			"price": json.Number("9223372036854775807"), "expires_at": json.Number("-9223372036854775808"), "category": keyword,
		}, found.Fields)
		for i, value := range embedding {
			require.Equal(t, math.Float32bits(value), math.Float32bits(found.Embedding[i]))
		}
	}
	require.Equal(t, 1, c.countRecords(object{"category": keyword, "price": math.MaxInt64}))
	reply := c.requireSuccess("POST /v1/read", `{"ids": ["exact", "exact-absent", "exact"]}`)
	require.Equal(t, []*record{reply.Records[0], nil, reply.Records[0]}, reply.Records)
	require.Nil(t, reply.Records[0].Embedding)
	require.Len(t,
		c.requireSuccess("POST /v1/read", `{"with_embedding": true, "ids": `+repeatElement(`"exact"`, 1000)+
			`}`).Records[999].Embedding, dimensions)
}

func TestUnusualIDsAreDistinctRecords(t *testing.T) {
	c := connectShared(t)
	ids := []string{
		".", "..", "...", "/", "//", "a/b", "a%2Fb", "a/../b", "b/", "a b", "a+b", " ",
		"?", "#", "%", "\x00", "\n", `"\`, ";", "null",
		"\u00e9", "e\u0301", "\uFFFD", "😀", "Case", "case", strings.Repeat("é", 128),
	}
	getPath := func(id string) string { return " /v1/records/" + strings.ReplaceAll(url.PathEscape(id), ".", "%2E") }
	for i, id := range ids {
		c.requireSuccess("PUT"+getPath(id), object{"if_version": 0, "fields": object{"seller": "unusual", "price": i}})
	}
	require.Equal(t, ids, c.requireSuccess("POST /v1/read", object{"ids": ids}).listIDs())
	require.Equal(t, ids,
		c.requireSuccess("POST /v1/query",
			`{"filter": {"seller": "unusual"}, "order_by": {"field": "price"}, "consistency": "strong"}`).listIDs())
	for _, id := range ids {
		require.Equal(t, id, c.requireSuccess("GET"+getPath(id), "").ID)
		require.True(t, c.requireSuccess("DELETE"+getPath(id), "").Found)
	}
}

func TestVersionsRiseAndConditionsHold(t *testing.T) {
	c := connectShared(t)
	const path = " /v1/records/versioned"
	c.requireError("PUT"+path, `{"if_version": 1}`, 409)
	created := c.requireSuccess("PUT"+path, `{"if_version": 0}`).Version
	for _, version := range []uint64{0, created + 1} {
		c.requireError("PUT"+path, object{"if_version": version}, 409, "if_version")
		c.requireError("PATCH"+path, object{"if_version": version, "payload": 1}, 409)
		c.requireError(fmt.Sprint("DELETE", path, "?if_version=", version), "", 409)
	}
	patched := c.requireSuccess("PATCH"+path, object{"if_version": created, "payload": 1}).Version
	deleted := c.requireSuccess(fmt.Sprint("DELETE", path, "?if_version=", patched), "")
	c.requireError("PUT"+path, object{"if_version": deleted.Version}, 409)
	absent := c.requireSuccess("DELETE"+path, "")
	require.True(t, deleted.Found)
	require.Contains(t, absent.body, `"found":false`)
	recreated := c.requireSuccess("PUT"+path, `{"if_version": 0}`).Version
	require.IsIncreasing(t, []uint64{0, created, patched, deleted.Version, absent.Version, 1 << 53})
	require.IsIncreasing(t, []uint64{deleted.Version, recreated, 1 << 53})
}

func TestBatchOrdersOperationsOnOneID(t *testing.T) {
	c := connectShared(t)
	reply := c.sendBatch(
		object{"op": "put", "id": "batch-a", "payload": 1}, object{"op": "put", "id": "batch-b", "payload": 1},
		object{"op": "delete", "id": "batch-a"}, object{"op": "put", "id": "batch-b", "if_version": 0},
		object{"op": "put", "id": "batch-a", "if_version": 0, "payload": 2}, object{"op": "delete", "id": "batch-b"},
		object{"op": "patch", "id": "batch-a", "fields": object{"price": 3}},
		object{"op": "patch", "id": "batch-c", "payload": 1}, object{"op": "put", "id": "batch-c"},
	)
	codes := reply.listCodes()
	require.Equal(t, []string{"OK", "OK", "OK", "VERSION_CONFLICT", "OK", codes[5], "OK", "NOT_FOUND", codes[8]}, codes)
	require.NotContains(t, []string{codes[5], codes[8]}, "OK")
	require.IsIncreasing(t, []uint64{
		reply.Results[0].Version, reply.Results[2].Version, reply.Results[4].Version, reply.Results[6].Version,
	})
	require.Equal(t, []*record{
		{ID: "batch-a", Version: reply.Results[6].Version, Fields: object{"price": json.Number("3")}, Payload: []byte("2")},
		{ID: "batch-b", Version: reply.Results[1].Version, Fields: object{}, Payload: []byte("1")}, nil,
	}, c.requireSuccess("POST /v1/read", `{"ids": ["batch-a", "batch-b", "batch-c"]}`).Records)

	// 8 MiB on one id does not fit in one log entry, and the refusal is in the middle.
	var operations []object
	for i := range 1000 {
		operations = append(operations, object{"op": "put", "id": "batch-d", "payload": fmt.Sprintf("%8000d", i)})
	}
	operations[500]["if_version"] = 0
	reply = c.sendBatch(operations...)
	require.Equal(t, slices.Repeat([]string{"OK"}, 500), reply.listCodes()[:500])
	require.NotContains(t, reply.listCodes()[500:], "OK")
	found := c.requireSuccess("GET /v1/records/batch-d", "")
	require.Equal(t, reply.Results[499].Version, found.Version)
	require.Equal(t, fmt.Sprintf(`"%8000d"`, 499), string(found.Payload))
}

func TestRetryReturnsTheFirstResultAtAnyNode(t *testing.T) {
	c := connectShared(t)
	const path = " /v1/records/retry"
	key := generateKey() + strings.Repeat("k", 240)
	first := c.sendWithKey("PUT"+path, `{"if_version": 0, "fields": {"price": 1, "category": "a"}}`, key)
	deleteKey := generateKey()
	deleted := c.sendWithKey("DELETE"+path, "", deleteKey)
	for range c.GetNodes() {
		require.Equal(t, first.body,
			c.sendWithKey("PUT"+path, `{"fields": {"category": "a", "price": 1}, "if_version": 0}`, key).body)
	}
	c.checkError(c.sendWithKey("PUT"+path, `{"if_version": 0, "fields": {"price": 2, "category": "a"}}`, key), 400)
	c.checkError(c.sendWithKey("DELETE"+path, "", key), 400)
	c.requireError("GET"+path, "", 404)
	recreated := c.requireSuccess("PUT"+path, "{}").Version
	require.Equal(t, deleted.body, c.sendWithKey("DELETE"+path, "", deleteKey).body)
	require.Equal(t, recreated, c.requireSuccess("GET"+path, "").Version)

	// A delete that found nothing is not applied again to a later record.
	key = generateKey()
	deleted = c.sendWithKey("DELETE"+path+"-absent", "", key)
	c.requireSuccess("PUT"+path+"-absent", "{}")
	require.Equal(t, deleted.body, c.sendWithKey("DELETE"+path+"-absent", "", key).body)
	c.requireSuccess("GET"+path+"-absent", "")
}

func TestBatchRetryAppliesOnlyTheRemainder(t *testing.T) {
	c := connectShared(t)
	key, body := generateKey(), `{"operations": [{"op": "put", "id": "remainder-a"}, {"op": "put", "id": "remainder-a"},
		{"op": "patch", "id": "remainder-b", "payload": 1}, {"op": "patch", "id": "remainder-b", "payload": 2}]}`
	first := c.sendWithKey("POST /v1/write", body, key)
	require.Equal(t, []string{"OK", "OK", "NOT_FOUND"}, first.listCodes()[:3])
	c.write(object{"op": "delete", "id": "remainder-a"}, object{"op": "put", "id": "remainder-b"})
	second := c.sendWithKey("POST /v1/write", body, key)
	require.Equal(t, first.Results[:2], second.Results[:2])
	require.Equal(t, []string{"OK", "OK", "OK", "OK"}, second.listCodes())
	require.Equal(t, second.Results, c.sendWithKey("POST /v1/write", body, key).Results)
	c.requireError("GET /v1/records/remainder-a", "", 404)
	require.Equal(t, second.Results[3].Version, c.requireSuccess("GET /v1/records/remainder-b", "").Version)
}

// sendConcurrently sends body from clientCount goroutines, each until it has a final response.
func (c *testClient) sendConcurrently(clientCount int, route, body string, getKey func() string) []*response {
	replies, failures := make([]*response, clientCount), make([]error, clientCount)
	var clients sync.WaitGroup
	for i := range clientCount {
		clients.Go(func() { replies[i], failures[i] = c.exchangeWithRetries(route, body, getKey()) })
	}
	clients.Wait()
	for _, err := range failures {
		require.NoError(c.t, err)
	}
	return replies
}

func TestConcurrentDuplicatesApplyOnce(t *testing.T) {
	c := connectShared(t)
	key := generateKey()
	for _, reply := range c.sendConcurrently(12, "PUT /v1/records/duplicate", "{}", func() string { return key }) {
		require.Equal(t, c.requireSuccess("GET /v1/records/duplicate", "").Version, reply.Version)
	}
	statusCounts := map[int]int{}
	for _, reply := range c.sendConcurrently(12, "PUT /v1/records/contended", `{"if_version": 0}`, generateKey) {
		statusCounts[reply.status]++
	}
	require.Equal(t, map[int]int{200: 1, 409: 11}, statusCounts)
}
