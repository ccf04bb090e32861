package conformance_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// Short values take tens of times their text in memory.
func TestRequestsOfManyShortValuesStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryLimit = 128 << 20
	fieldTypes, lists, keywords := map[string]string{}, object{}, make([]string, 1000)
	for i := range keywords {
		keywords[i] = fmt.Sprintf("%02d", i)
	}
	for i := range 48 {
		fieldTypes[fmt.Sprint("f", i)], lists[fmt.Sprint("f", i)] = "keyword_list", keywords[:64]
	}
	newCount := func(fieldCount int) string {
		alternative := object{}
		for i := range fieldCount {
			alternative[fmt.Sprint("f", i)] = object{"in": keywords}
		}
		return encodeJSON(object{"filter": object{"$or": slices.Repeat([]object{alternative}, 16)}})
	}
	patch := encodeJSON(object{"op": "patch", "id": "absent", "fields": lists})
	for name, test := range map[string]struct {
		route, body, expectedText string
		expectedStatus            int
	}{
		"largest filter":   {"POST /v1/count", newCount(8), `"count":0`, http.StatusOK},
		"larger filter":    {"POST /v1/count", newCount(9), "144000 values", http.StatusBadRequest},
		"oversized filter": {"POST /v1/count", newCount(48), "decoded request", http.StatusRequestEntityTooLarge},
		"oversized write": {
			"POST /v1/write", `{"operations":[` + strings.Repeat(patch+",", 999) + patch + "]}",
			"decoded request", http.StatusRequestEntityTooLarge,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: memoryLimit},
				&v1.InitRequest{Schema: &v1.Schema{Dimensions: dimensions, Fields: fieldTypes}})
			replies := c.sendConcurrently(3, test.route, test.body, generateKey)
			c.requireMemoryWithinLimit()
			for _, reply := range replies {
				require.Equal(t, test.expectedStatus, reply.status, "%.300s", reply.body)
				require.Contains(t, reply.body, test.expectedText)
			}
		})
	}
}
