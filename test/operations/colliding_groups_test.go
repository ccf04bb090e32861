package operations

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestValuesWithOneFixedHashAreSeparateGroups(t *testing.T) {
	t.Parallel()
	sellers := []string{"seller-aaaaaaaaa", "s0207961zkbTuFrB"}
	require.Equal(t, xxhash.Sum64String(sellers[0]), xxhash.Sum64String(sellers[1]))
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	for _, seller := range sellers {
		c.putRecords(seller, 2)
	}
	request := &lagboundv1.SearchRequest{
		Embedding: []float32{1, 0}, K: new(uint32(1)), Exact: true,
		Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG, GroupBy: &lagboundv1.GroupBy{Field: "seller"},
	}
	var ids []string
	for range len(sellers) + 1 {
		page, err := c.client.Search(newContext(t), request)
		require.NoError(t, err)
		for _, found := range page.Records {
			ids = append(ids, found.Id)
		}
		request.Cursor = page.NextCursor
	}
	require.ElementsMatch(t, []string{sellers[0] + "0", sellers[1] + "0"}, ids)
}
