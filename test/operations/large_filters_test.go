package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestLargeFilterIsRefusedOnlyByANodeWithoutRoom(t *testing.T) {
	t.Parallel()
	keywords := make([]string, 1000)
	for i := range keywords {
		keywords[i] = fmt.Sprintf(`"%0240d"`, i)
	}
	condition := fmt.Sprintf(`{"in":[%[1]s],"not_in":[%[1]s]}`, strings.Join(keywords, ","))
	alternative := fmt.Sprintf(`{"seller":%[1]s,"category":%[1]s},`, condition)
	requireCountResponse := func(c *testCluster, megabyteCount, expectedStatus int, expectedText string) {
		body := `{"filter":{"$or":[` + strings.Repeat(alternative, megabyteCount) + `{"seller":"a"}]}}`
		waitUntil(t, func(t *assert.CollectT) {
			status, response := c.sendRequest(http.MethodPost, c.nodes[0].GetURL("/v1/count"), "", body)
			require.Equal(t, expectedStatus, status, response)
			require.Contains(t, response, expectedText)
		})
	}
	small := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20})
	requireCountResponse(small, 2, http.StatusOK, `"count":0`)
	requireCountResponse(small, 15, http.StatusRequestEntityTooLarge, "--memory-limit")
	large := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 2 << 30})
	large.putRecords("a", 3)
	requireCountResponse(large, 15, http.StatusOK, `"count":3`)
}
