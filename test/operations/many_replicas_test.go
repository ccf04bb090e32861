package operations

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var goroutineCountPattern = regexp.MustCompile(`goroutine profile: total (\d+)`)

func TestIdleReplicasHaveNoGoroutines(t *testing.T) {
	t.Parallel()
	const shardCount, recordCount = 512, 100
	c := newCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{
		Replicas: 1, Shards: shardCount, Schema: &lagboundv1.Schema{Dimensions: 2},
	})
	require.NoError(t, err)
	c.putRecords("a", recordCount)
	waitUntil(t, func(t *assert.CollectT) {
		_, response := c.sendRequest(http.MethodPost, c.nodes[0].GetURL("/v1/count"), "", "{}")
		require.Contains(t, response, `"count":`+strconv.Itoa(recordCount))
		_, response = c.sendRequest(http.MethodGet, c.nodes[0].GetURL("/debug/pprof/goroutine?debug=1"), "", "")
		match := goroutineCountPattern.FindStringSubmatch(response)
		require.NotNil(t, match, response)
		goroutineCount, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		require.Less(t, goroutineCount, shardCount)
	})
}
