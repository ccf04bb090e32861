package features_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
	"github.com/lagbound/lagbound/test/clustertest"
)

const searchSchema = `{"schema": {"dimensions": 2, "metric": "l2", "fields": {
	"title": {"type": "text", "weight": 3, "mean_length": 4}, "description": "text",
	"category": "keyword", "brand": "keyword", "seller": "keyword", "price": "int64"}}, "shards": 3, "replicas": %d}`

// object is a JSON object.
type object = map[string]any

// searchCluster sends each HTTP request to the next running node.
type searchCluster struct {
	*testCluster
	requestCount int
}

// startSearchCluster starts three shards. With fewer replicas than nodes, a search merges several nodes' candidates.
func startSearchCluster(t *testing.T, nodeCount, replicaCount int) *searchCluster {
	c := &searchCluster{testCluster: startNodes(t, localcluster.Config{NodeCount: nodeCount})}
	request, err := jsonapi.DecodeInitRequest(jsonapi.NewInput(fmt.Appendf(nil, searchSchema, replicaCount)))
	require.NoError(t, err)
	_, err = c.Init(t.Context(), request)
	require.NoError(t, err)
	return c
}

// forTest returns a view of c whose failures are those of t.
func (c *searchCluster) forTest(t *testing.T) *searchCluster {
	return &searchCluster{testCluster: &testCluster{Cluster: c.Cluster, t: t, client: c.client}}
}

type foundRecord struct {
	ID       string
	Version  uint64
	Fields   object
	Payload  json.RawMessage
	Score    float64
	Distance *float64
}

type facetBucket struct {
	Value any
	Count int
}

// pageResponse is the response of a search, query, count, facets or suggest request.
type pageResponse struct {
	Records         []foundRecord
	NextCursor      string `json:"next_cursor"`
	TextMatch       string `json:"text_match"`
	Corrections     map[string][]string
	IncompleteTerms bool `json:"incomplete_terms"`
	Count           *int
	Facets          map[string][]facetBucket
	Estimated       bool
	Suggestions     []string
	Profile         *struct {
		TotalUs int `json:"total_us"`
		Nodes   []struct {
			Node, Plan string
			Work       map[string]int
			StageUs    map[string]int `json:"stage_us"`
		}
	}
}

func (r pageResponse) listIDs() []string {
	ids := []string{}
	for _, found := range r.Records {
		ids = append(ids, found.ID)
	}
	return ids
}

func (c *searchCluster) sendJSON(method, path string, body any) (status int, response string) {
	c.t.Helper()
	text, err := json.Marshal(body)
	require.NoError(c.t, err)
	c.requestCount++
	node := c.GetNodes()[c.requestCount%len(c.GetNodes())]
	status, response, err = clustertest.SendHTTP(c.t.Context(), c.Cluster, method, node.GetURL(path), "", string(text))
	require.NoError(c.t, err)
	return status, response
}

func (c *searchCluster) requireResponse(method, path string, body any) (response pageResponse) {
	c.t.Helper()
	status, text := c.sendJSON(method, path, body)
	require.Equal(c.t, 200, status, text)
	require.NoError(c.t, json.Unmarshal([]byte(text), &response))
	return response
}

func (c *searchCluster) requireRefusal(path string, body object, expectedMessage string) {
	c.t.Helper()
	status, text := c.sendJSON("POST", path, body)
	require.Equal(c.t, 400, status, text)
	require.Contains(c.t, text, expectedMessage)
}

// postStrong sends body with strong consistency.
func (c *searchCluster) postStrong(path string, body object) pageResponse {
	c.t.Helper()
	body = maps.Clone(body)
	body["consistency"] = "strong"
	return c.requireResponse("POST", path, body)
}

func (c *searchCluster) search(body object) pageResponse {
	c.t.Helper()
	return c.postStrong("/v1/search", body)
}

func (c *searchCluster) suggest(prefix string) []string {
	c.t.Helper()
	return c.requireResponse("POST", "/v1/suggest", object{"prefix": prefix}).Suggestions
}

// collectPages returns the records of all pages. afterPage may be nil.
func (c *searchCluster) collectPages(path string, body object, afterPage func()) (pages pageResponse) {
	c.t.Helper()
	for body = maps.Clone(body); ; {
		page := c.postStrong(path, body)
		if pages.Records = append(pages.Records, page.Records...); page.NextCursor == "" {
			return pages
		}
		if body["cursor"] = page.NextCursor; afterPage != nil {
			afterPage()
		}
	}
}

func newPut(id string, fields object, embedding ...float64) object {
	operation := object{"op": "put", "id": id, "fields": fields}
	if len(embedding) > 0 {
		operation["embedding"] = embedding
	}
	return operation
}

// writeOperations uses the Go client, which retries.
func (c *searchCluster) writeOperations(operations ...object) {
	c.t.Helper()
	for batch := range slices.Chunk(operations, 1000) {
		text, err := json.Marshal(object{"operations": batch})
		require.NoError(c.t, err)
		request, failures, err := jsonapi.DecodeWriteRequest(jsonapi.NewInput(text))
		require.NoError(c.t, err)
		require.Empty(c.t, failures)
		c.write(request.Operations)
	}
}

// waitForStatistics returns once every node has statistics of all earlier writes.
func (c *searchCluster) waitForStatistics(marker string) {
	c.t.Helper()
	c.postStrong("/v1/count", object{})
	// The statistics cover every shard's earlier writes only if they were built after the marker's.
	for _, word := range []string{marker + "first", marker + "second"} {
		c.writeOperations(newPut("marker", object{"description": word}))
		for range c.GetNodes() {
			c.waitUntil("a node suggests "+word, func() bool {
				isSuggested := slices.Contains(c.suggest(word), word)
				if !isSuggested {
					c.requestCount--
				}
				return isSuggested
			})
		}
	}
}
