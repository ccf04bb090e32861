package dataservice

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// The edited row is near, except during the vector scans, which see a distant version that matches the text.
func TestHybridScanProposesARowThatIsEditedTwice(t *testing.T) {
	schema, err := record.NewSchema(2, vector.L2, record.DefaultFieldTypes)
	require.NoError(t, err)
	x, err := index.New(index.Config{Schema: schema, Budget: memory.NewBudget("index", 64<<20), Workers: 1})
	require.NoError(t, err)
	defer x.Close()
	editedKey, price := record.NewKey("edited"), int64(0)
	priceField, _ := schema.FindField("price")
	moveRow := func(key record.Key, position float32) {
		embedding := record.Embedding{}.AppendValues([]float32{position, 0})
		require.NoError(t, x.Apply([]index.Change{{Key: key, EmbeddingChanged: true, Embedding: embedding}}))
	}
	editOtherRows := func(rowCount int) {
		changes := make([]index.Change, rowCount)
		price++
		for i := range changes {
			fields := record.Fields{}.Append(priceField.ID, record.NewInt64(price))
			changes[i] = index.Change{Key: record.NewKey(fmt.Sprint(i)), Fields: fields}
		}
		require.NoError(t, x.Apply(changes))
	}
	editOtherRows(rowtable.EditLogCapacity)
	moveRow(record.NewKey("second"), 2)
	moveRow(editedKey, 1)
	// scanBesideEdits takes the number of other edits during each vector scan.
	scanBesideEdits := func(editCounts ...int) (isProposed bool, _ error) {
		check := editCheck{
			searchVectors: func(ctx context.Context, search index.SearchRequest) ([]index.Candidate, error) {
				if len(search.Filter) == 0 {
					moveRow(editedKey, 100)
					editOtherRows(editCounts[0])
					editCounts = editCounts[1:]
					defer moveRow(editedKey, 1)
				}
				return x.Search(ctx, search)
			},
			searchText: func(context.Context, textcomponent.SearchRequest) ([]textcomponent.Hit, error) { return nil, nil },
			index:      x, text: &peerpb.TextRanking{Limit: 1},
			search: index.SearchRequest{
				Scope: index.Scope{Ranges: []record.Range{record.FullRange}}, Embedding: []float32{0, 0}, Limit: 1,
			},
		}
		_, err := check.scanVectors(t.Context())
		return bytes.Contains(check.keys, editedKey[:]), err
	}
	for _, editCounts := range [][]int{{1}, {2*editedKeysPerStep + 1}, {rowtable.EditLogCapacity, 1}} {
		isProposed, err := scanBesideEdits(editCounts...)
		require.NoError(t, err)
		require.True(t, isProposed, "edit counts %v", editCounts)
	}
	_, err = scanBesideEdits(slices.Repeat([]int{rowtable.EditLogCapacity}, maxHybridScanCount)...)
	require.Equal(t, apierror.Overloaded, apierror.From(err, apierror.Unavailable).Code)
}
