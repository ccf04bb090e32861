package conformance_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// generateNewTags returns 64 keywords that only the record with index has. Short ones take the most memory per byte.
func generateNewTags(index int) []string {
	tags := make([]string, 64)
	for i := range tags {
		tags[i] = strconv.FormatInt(int64(index*len(tags)+i), 36)
	}
	return tags
}

func TestListsOfNewKeywordsStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	fields := map[string]string{"seller": "keyword", "category": "keyword", "price": "int64", "tags": "keyword_list"}
	c := startCluster(t, localcluster.Config{NodeCount: *fillNodes, MemoryLimit: *fillMemory << 20},
		&v1.InitRequest{Schema: &v1.Schema{Dimensions: dimensions, Fields: fields}})
	f := &fillState{testClient: c, hasTags: true, random: rand.New(rand.NewPCG(11, 12))}
	f.fillCluster()
	fullCount := len(f.storedIDs)
	f.sendLargeRequests()
	f.requireService()
	c.requireMemoryWithinLimit()
	f.restartAndReplaceRecords(fullCount)
	require.Equal(t, 1, f.countRecords(object{"tags": object{"all": generateNewTags(1)}}))
}
