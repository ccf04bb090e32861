package conformance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestSmallChangesToLargeRecordsStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const recordCount, memoryLimit = 500, 192 << 20
	c := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: memoryLimit}, &v1.InitRequest{Schema: &v1.Schema{
		Dimensions: dimensions, Fields: map[string]string{"a": "keyword_list", "b": "keyword_list", "price": "int64"},
	}})
	keywords := slices.Repeat([]string{strings.Repeat("k", 256)}, 59)
	var puts, patches []object
	for i := range recordCount {
		puts = append(puts, object{"op": "put", "id": fmt.Sprint(i), "fields": object{"a": keywords, "b": keywords}})
		for price := range 2 {
			patches = append(patches, object{"op": "patch", "id": fmt.Sprint(i), "fields": object{"price": price}})
		}
	}
	for batch := range slices.Chunk(puts, 20) {
		c.write(batch...)
	}
	key := generateKey()
	first := c.sendWithKey("POST /v1/write", object{"operations": patches}, key)
	require.Equal(t, slices.Repeat([]string{"OK"}, len(patches)), first.listCodes())
	require.Equal(t, first.Results, c.sendWithKey("POST /v1/write", object{"operations": patches}, key).Results)
	require.Equal(t, recordCount, c.countRecords(object{"price": 1}))

	purgeID := c.requireSuccess("POST /v1/purges", `{"filter": {"price": 1}}`).PurgeID
	c.waitUntil("the purge is done", func() bool { return c.requireSuccess("GET /v1/purges/"+purgeID, "").State == "done" })
	c.requireConsistent(0)
	c.requireMemoryWithinLimit()
}
