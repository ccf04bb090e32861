package textindex

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// Every version of some records has a completion that the query lacks: a new word, or one whose stem is "knit".
func TestPrefixFollowsEditsDuringARead(t *testing.T) {
	const prefix, editedCount = "knitti", 8
	query := textquery.Query{Clauses: []textquery.Clause{{{{Text: prefix, Weight: 5}}}}, Prefix: prefix}
	runSeeds(t, 4, func(t *testing.T, m *model) {
		newVersion := func(id uint32) change {
			word := []string{"knitting", fmt.Sprint(prefix, m.random.Uint32())}[min(1, m.random.IntN(20))]
			return change{id: id, document: Document{[]byte(word), nil}}
		}
		m.adjustChange = func(generated *change) {
			if generated.id < editedCount || m.random.IntN(8) == 0 {
				*generated = newVersion(generated.id % editedCount)
			}
		}
		var expectedIDs []uint32
		for id := range uint32(editedCount) {
			require.NoError(t, m.applyChanges([]change{newVersion(id)}))
			expectedIDs = append(expectedIDs, id)
		}
		m.runWriterSteps(100)
		m.table.beforeRead = func() { m.runWriterSteps(1) }
		for range 40 {
			actual := m.readAnswer(request{query: query, limit: 2 * editedCount})
			require.Equal(t, editedCount, actual.count)
			require.Equal(t, expectedIDs, slices.Sorted(maps.Keys(actual.visitedIDs)))
			require.Len(t, actual.hits, editedCount)

			reader, err := m.index.OpenReader(query)
			require.NoError(t, err)
			for _, id := range slices.Repeat(expectedIDs, 4) {
				require.NoError(t, m.table.runSlice(func() { require.Len(t, reader.FilterRows([]uint32{m.table.rows[id]}), 1) }))
			}
			reader.Close()
		}
	})
}
