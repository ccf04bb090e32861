package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/test/testtier"
)

// Every row has the keywords with the highest IDs, and there are more of them than a list has bitmaps.
func TestCompactionOfFrequentKeywordsHasBoundedSlices(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const rowCount, deletedCount, keywordCount = 6000, 500, 40
	x, c := newIndex(t, newListConfig(t, 4, 64<<20)), newCatalog(rowCount, 4)
	var keywords []string
	for i := range keywordCount {
		keywords = append(keywords, fmt.Sprint("country", i))
	}
	var creates, patches, deletes []Change
	for i := range rowCount {
		change := c.generateListing(i, true)
		change.Fields = record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprint("seller", i)))
		creates = append(creates, change)
		change.Fields = change.Fields.Append(tagsField, record.NewKeywordList(keywords...))
		patches, deletes = append(patches, change), append(deletes, Change{Key: change.Key, Deleted: true})
	}
	for _, changes := range [][]Change{creates, patches, deletes[:deletedCount]} {
		require.NoError(t, x.Apply(changes))
		fillCells(t, x)
	}

	scope := newScope(newInCondition(tagsField, keywords[keywordCount-1]))
	searchCells := func(edit func()) (isComplete bool) {
		request := SearchRequest{Scope: scope, Embedding: make([]float32, 4), Limit: rowCount}
		s := inspect(x).NewSearch(editFixture{index: x}.beginReadWithEdit(t, scope, edit), &request)
		*s.Plan = planner.Search{Dimensions: 4, RowCount: rowCount, MatchCount: rowCount, Limit: rowCount}
		searcher := inspect(x).Graph.AcquireSearcher(request.Embedding)
		defer searcher.Release()
		isComplete, err := s.SearchCells(searcher, nil)
		require.NoError(t, err)
		if isComplete {
			resultCount := len(s.GetResults())
			require.Equal(t, rowCount-deletedCount, resultCount)
		}
		return isComplete
	}
	hasMoreWork := true
	RunSlice := func() {
		editPosition := x.rows.Edits.GetPosition()
		hasMoreWork = forceCompaction(t, x, 1)
		require.Less(t, x.rows.Edits.GetPosition()-editPosition, uint64(rowCount-deletedCount))
	}
	for sliceCount := 0; hasMoreWork; sliceCount++ {
		if sliceCount%10 == 0 {
			searchCells(RunSlice)
			requireValidStructure(t, x)
		}
		RunSlice()
	}
	require.True(t, searchCells(func() {}))
	requireValidStructure(t, x)
}
