package textindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

func TestSampleIsUniformWhileSegmentsMerge(t *testing.T) {
	const recordCount, batchLength, sample = 60_000, 3000, 4
	coat, wool := newTermQuery("coat").Clauses[0], newTermQuery("wool").Clauses[0]
	for name, test := range map[string]struct {
		query   textquery.Query
		isMatch func(id uint32) bool
	}{
		"one term": {newTermQuery("wool"), func(id uint32) bool { return id%3 == 0 }},
		"all terms": {textquery.Query{Clauses: []textquery.Clause{coat, wool}, RequiresAll: true}, func(id uint32) bool {
			return id%6 == 0
		}},
		"any term": {
			textquery.Query{Clauses: []textquery.Clause{coat, wool}}, func(id uint32) bool { return id%2 == 0 || id%3 == 0 },
		},
	} {
		f, expectedCounts := newFixture(t, recordCount, 256<<20, listingLengths), [2]int{}
		var changes []change
		for id := range uint32(recordCount) {
			title := newTitle("%s %s", []string{"coat", "hat"}[id%2], []string{"wool", "silk", "silk"}[id%3])
			if changes = append(changes, change{id: id, document: title}); len(changes) == batchLength {
				require.NoError(t, f.applyChanges(changes))
				changes = nil
			}
			expectedCounts[2*id/recordCount] += toInt(test.isMatch(id))
		}
		reader, err := f.index.OpenReader(test.query)
		require.NoError(t, err)
		// Each slice samples one segment, and all segments merge after half of them.
		sliceCount := 0
		f.table.beforeRead = func() {
			if sliceCount++; sliceCount == recordCount/batchLength/2+1 {
				f.finishMerges()
			}
		}
		counts, isVisited := [2]int{}, map[uint32]bool{}
		require.NoError(t, reader.VisitSample(f.table.newSource(), sample, func(rows []uint32) {
			for _, row := range rows {
				id := f.table.ids[row]
				require.True(t, test.isMatch(id) && !isVisited[id], "%s: record %d", name, id)
				counts[2*id/recordCount], isVisited[id] = counts[2*id/recordCount]+1, true
			}
		}))
		reader.Close()
		require.Equal(t, 1, f.index.GetStats().SegmentCount)
		for half, count := range counts {
			require.InEpsilon(t, expectedCounts[half], count<<sample, 0.1, name)
		}
	}
}
