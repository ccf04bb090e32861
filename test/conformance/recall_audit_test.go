package conformance_test

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/vectorsets"
)

func TestStatusAndMetricsShowTheRecallOfLiveSearches(t *testing.T) {
	t.Parallel()
	d, random := vectorsets.Distributions[0], rand.New(rand.NewPCG(3, 4))
	c, _ := loadOnNodes(t, d, 2000, 1)
	var status struct {
		SearchRecall *float64 `json:"search_recall"`
	}
	searchAndReadStatus := func(options object) bool {
		for range 100 {
			options["embedding"] = d.GenerateEmbedding(random, 0)
			c.requireSuccess("POST /v1/search", options)
		}
		require.NoError(t, json.Unmarshal([]byte(c.requireSuccess("GET /v1/status", "").body), &status))
		return status.SearchRecall != nil
	}
	require.False(t, searchAndReadStatus(object{"ef": 64}))
	require.NotContains(t, c.sendOnce("GET /metrics", "").body, "lagbound_search_recall{")
	c.waitUntil("status has a recall", func() bool { return searchAndReadStatus(object{}) })
	require.InDelta(t, 1, *status.SearchRecall, 0.01)
	metrics := c.sendOnce("GET /metrics", "").body
	require.Regexp(t, regexp.MustCompile(`lagbound_search_recall\{embedding="\w*"\} (1|0.99)`), metrics)
	require.Regexp(t, regexp.MustCompile(`lagbound_search_effort\{embedding="\w*",method="cells"\} 1`), metrics)
}
