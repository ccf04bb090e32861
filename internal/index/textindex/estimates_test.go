package textindex

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// A read of over 2 MiB waits for the scratch memory of long reads.
func TestSearchWithAlternativesIsASmallReadInAFullSegment(t *testing.T) {
	const maxSmallBytes, recordCount = 2<<20 - rowtable.ReaderBytes, postings.MaxDocuments
	f, changes := newFixture(t, recordCount, 256<<20, listingLengths), make([]change, recordCount)
	for i := range changes {
		changes[i] = change{id: uint32(i), document: newTitle("coat")}
	}
	changes[0].document = newTitle("parka")
	require.NoError(t, f.applyChanges(changes))
	f.index.maxSegmentDocuments.Store(recordCount)
	frequent, rare := newTermQuery("coat"), newTermQuery("parka")
	frequent.Prefix, rare.Prefix = "coat", "parka"
	assert.Less(t, f.index.EstimateSearchBytes(frequent), maxSmallBytes)
	assert.Greater(t, f.index.EstimateSearchBytes(frequent), 24*recordCount)
	assert.Less(t, f.index.EstimateFilterBytes(rare), maxSmallBytes/2)
}
