package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestSearchPagesTellIDsWithOneHashApart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, ids := newFixture(t, 1), []string{"a", "akgmclolckgkmilj", "egggfgjeahihbeen"}
		for i, id := range ids {
			f.mustWrite(newPut(id, 1, float32(i), 0, 0, 0))
		}
		requirePage := func(cursor, expectedID string) string {
			response, err := f.Search(t.Context(),
				&lagboundv1.SearchRequest{Embedding: make([]float32, 4), K: new(uint32(1)), Exact: true, Cursor: cursor})
			require.NoError(t, err)
			require.Equal(t, []string{expectedID}, extractIDs(response.Records))
			return response.NextCursor
		}
		cursor := ""
		for _, id := range ids {
			cursor = requirePage(cursor, id)
		}
	})
}
