package hnsw

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

func TestLimitedSearchStopsInLargeDeletedRegion(t *testing.T) {
	const maxDeletedRegion = 2048
	f := newFixture(t, newConfig(vector.Cosine, 16))
	f.insertGenerated(2 * maxDeletedRegion)
	query := f.embeddings[0]
	f.deleteSlots(f.findNearest(query, maxDeletedRegion*3/2))
	searcher := f.AcquireSearcher(query)
	defer searcher.Release()
	_, complete := searcher.Search(nil, resultCount, maxDeletedRegion)
	require.False(t, complete)
}
