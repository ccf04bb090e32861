package features_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

const pageListingCount = 24_000

// pagePayload is long enough to be stored apart from its record.
var pagePayload = strings.Repeat("x", 2000)

func TestOneRequestReturnsAResultsPage(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 1)
	var operations []object
	for i := range pageListingCount {
		// The brands are written one after the other, so a sample of the first rows would have only one.
		fields := object{"title": "coat", "category": "coats", "brand": fmt.Sprint("C", i*4/pageListingCount), "price": i % 100}
		operations = append(operations, newPut(fmt.Sprint("m", i), fields))
	}
	for i := range 17 {
		fields := object{"title": "parka", "description": "warm", "category": "parkas", "brand": "A", "price": i}
		if i >= 12 {
			fields["title"], fields["brand"] = "parkka", "B"
		}
		operations = append(operations, newPut(fmt.Sprint("p", i), fields, float64(i), 0))
		operations[len(operations)-1]["payload"] = pagePayload
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")
	for _, check := range []func(*searchCluster){
		checkPageFacets, checkExcludedOwnFilter, checkSampledCounts, checkProfile, checkProjection, checkPageRefusals, checkTimeout,
	} {
		check(c)
	}
}

func checkPageFacets(c *searchCluster) {
	brands := object{"brand": object{}}
	for _, body := range []object{{}, {"embedding": []int{16, 0}, "max_distance": 1, "group_by": object{"field": "brand"}}} {
		body["text"], body["k"], body["count"], body["facets"] = "parka", 2, true, brands
		for range 2 {
			page := c.search(body)
			require.Equal(c.t, 12, *page.Count)
			require.Equal(c.t, []facetBucket{{"A", 12}}, page.Facets["brand"])
			body["cursor"] = page.NextCursor
		}
	}
	corrected := c.search(object{"text": "parka", "count": true, "facets": brands, "filter": object{"brand": "B"}})
	require.Equal(c.t, []string{"parkka"}, corrected.Corrections["parka"])
	require.Equal(c.t, []facetBucket{{"B", 5}}, corrected.Facets["brand"])
	require.Len(c.t, corrected.Records, 5)

	nearest := c.search(object{"embedding": []int{0, 0}, "max_distance": 0.5, "count": true})
	require.Equal(c.t, []string{"p0"}, nearest.listIDs())
	require.Equal(c.t, pageListingCount+18, *nearest.Count)
	query := c.postStrong("/v1/query", object{"filter": object{"category": "parkas"}, "limit": 1, "facets": brands})
	require.Equal(c.t, []facetBucket{{"A", 12}, {"B", 5}}, query.Facets["brand"])
	require.Nil(c.t, query.Count)
}

func checkExcludedOwnFilter(c *searchCluster) {
	facets := object{
		"brand":    object{"exclude_own_filter": true},
		"price":    object{"exclude_own_filter": true, "boundaries": []int{10}},
		"category": object{},
	}
	filter := object{"$text": "warm", "brand": "A", "price": object{"gte": 10}}
	for _, path := range []string{"/v1/facets", "/v1/query"} {
		body := object{"filter": filter, "facets": facets}
		if path == "/v1/query" {
			body["count"] = true
		}
		page := c.postStrong(path, body)
		require.Equal(c.t, 2, *page.Count)
		require.Equal(c.t, map[string][]facetBucket{
			"brand": {{"B", 5}, {"A", 2}}, "price": {{nil, 10}, {nil, 2}}, "category": {{"parkas", 2}},
		}, page.Facets)
	}
}

func checkSampledCounts(c *searchCluster) {
	for expectedCount, filter := range map[int]object{
		pageListingCount: {"$text": "coat"}, pageListingCount / 2: {"category": "coats", "price": object{"lt": 50}},
	} {
		body := object{"filter": filter, "sample_size": 1000}
		count := c.postStrong("/v1/count", body)
		require.True(c.t, count.Estimated)
		require.InEpsilon(c.t, expectedCount, *count.Count, 0.1)
		body["facets"] = object{"brand": object{}}
		facets := c.postStrong("/v1/facets", body)
		require.True(c.t, facets.Estimated)
		require.Len(c.t, facets.Facets["brand"], 4)
		for _, bucket := range facets.Facets["brand"] {
			require.InEpsilon(c.t, expectedCount/4, bucket.Count, 0.15)
		}
		body["sample_size"] = expectedCount
		facets = c.postStrong("/v1/facets", body)
		require.False(c.t, facets.Estimated)
		require.Equal(c.t, expectedCount/4, facets.Facets["brand"][3].Count)
	}
}

func checkProfile(c *searchCluster) {
	require.Nil(c.t, c.search(object{"text": "coat"}).Profile)
	profile := c.search(object{"text": "coat", "embedding": []int{0, 0}, "count": true, "profile": true}).Profile
	require.Positive(c.t, profile.TotalUs)
	require.Len(c.t, profile.Nodes, 3)
	matchCount := 0
	for i, node := range profile.Nodes {
		require.Equal(c.t, c.GetNodes()[i].Name, node.Node)
		require.Contains(c.t, node.Plan, "text_search: text postings")
		require.Subset(c.t, node.StageUs, map[string]int{
			"count": node.StageUs["count"], "vector_search": node.StageUs["vector_search"],
		})
		require.Positive(c.t, node.Work["records_read"])
		matchCount += node.Work["count_results"]
	}
	require.Equal(c.t, pageListingCount, matchCount)
}

// checkProjection writes a projected record back, which must erase nothing.
func checkProjection(c *searchCluster) {
	filter := object{"$id": "p3"}
	found := c.postStrong("/v1/query", object{
		"filter": filter, "with_fields": []string{"title", "price"}, "with_payload": false,
	}).Records[0]
	require.Equal(c.t, object{"title": "parka", "price": 3.0, "$partial": true}, found.Fields)
	require.JSONEq(c.t, lagboundv1.UnreadPayload, string(found.Payload))
	found.Fields["price"], found.Fields["brand"] = 30, nil
	c.requireResponse("PUT", "/v1/records/p3", object{
		"fields": found.Fields, "payload": found.Payload, "embedding": []int{3, 0},
	})

	response, err := c.client.Search(c.t.Context(), &lagboundv1.SearchRequest{
		Text: client.NewTextQuery("warm"), Filter: client.Filter{"$id": client.Equal("p3")}, WithFields: client.SelectFields(),
	})
	require.NoError(c.t, err)
	projected := response.Records[0]
	require.Len(c.t, projected.Fields, 1)
	require.Positive(c.t, projected.GetScore())
	projected.Fields["seller"] = client.Keyword("s1")
	_, err = c.client.Update(c.t.Context(), projected)
	require.NoError(c.t, err)

	stored := c.postStrong("/v1/query", object{"filter": filter}).Records[0]
	require.Equal(c.t, object{"title": "parka", "description": "warm", "category": "parkas", "price": 30.0, "seller": "s1"},
		stored.Fields)
	require.Equal(c.t, `"`+pagePayload+`"`, string(stored.Payload))
	fused := c.search(object{"text": "parka", "embedding": []int{3, 0}, "filter": filter}).Records[0]
	require.Equal(c.t, stored.Payload, fused.Payload)
}

func checkPageRefusals(c *searchCluster) {
	c.requireRefusal("/v1/query", object{"with_fields": []string{"color"}}, "with_fields names the undeclared field")
	c.requireRefusal("/v1/count", object{"sample_size": 999}, "sample_size is 999, expected at least 1000")
	c.requireRefusal("/v1/count", object{"timeout_ms": 0}, "timeout_ms is 0")
	c.requireRefusal("/v1/search", object{"text": "coat", "max_distance": 1}, "max_distance is set")
	c.requireRefusal("/v1/search", object{"text": "coat", "facets": object{"title": object{}}}, "facets names the text field")
}

// checkTimeout pauses the only replica of a shard, for which a request would otherwise wait for seconds.
func checkTimeout(c *searchCluster) {
	paused := c.GetNodes()[2]
	require.NoError(c.t, paused.Signal(syscall.SIGSTOP))
	defer func() { require.NoError(c.t, paused.Signal(syscall.SIGCONT)) }()
	c.waitUntil("the signal has stopped the node", func() bool {
		c.requestCount = 0
		status, _ := c.sendJSON("POST", "/v1/count", object{"timeout_ms": 1000})
		return status == 503
	})
	for path, body := range map[string]object{
		"/v1/search": {"text": "coat"}, "/v1/query": {}, "/v1/count": {}, "/v1/facets": {"facets": object{"brand": object{}}},
	} {
		c.requestCount, body["timeout_ms"] = 0, 50
		status, response := c.sendJSON("POST", path, body)
		require.Equal(c.t, 503, status)
		require.Contains(c.t, response, "within its timeout_ms of 50")
	}
	start := time.Now()
	_, err := c.client.Count(c.t.Context(), &lagboundv1.CountRequest{TimeoutMs: new(uint32(50))})
	require.Equal(c.t, client.Unavailable, client.GetCode(err))
	require.Less(c.t, time.Since(start), 10*time.Second, "the client's own timeout is a minute")
}
