package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

func TestOrdersWithTieBreakersMatchTheModel(t *testing.T) {
	config := newConfig(t, 4, 64<<20)
	x, m := newIndex(t, config), newModel(1, config.Schema, 4000)
	require.NoError(t, x.Apply(m.generateChanges(6000, 5)))
	generateOrder := func() record.Order {
		return record.Order{HasField: true, Field: record.FieldID(m.IntN(int(sizesField))), Descending: m.IntN(2) == 0}
	}
	for range 80 {
		order, scope := generateOrder(), []Scope{fullScope, m.generateScope()}[m.IntN(2)]
		order.TieBreakers = []record.Order{generateOrder(), generateOrder()}[:1+m.IntN(2)]
		m.requireSamePagesInOrder(t, x, scope, m.getMatches(scope), order)
	}
}

const tiedRowCount = 30_000

// generateTiedChange gives three fields two frequent values each, of which the last is mostly absent.
func generateTiedChange(random *rand.Rand, number int) Change {
	fields := record.Fields{}.Append(categoryField, record.NewKeyword(fmt.Sprint(random.IntN(3)/2))).
		Append(expiresField, record.NewInt64(int64(random.IntN(5)/4))).
		Append(priceField, record.NewInt64(random.Int64N(tiedRowCount/4)))
	if random.IntN(4) == 0 {
		fields = fields.Append(sellerField, record.NewKeyword(fmt.Sprint(random.IntN(2))))
	}
	return Change{Key: getKey(number), Version: 1, Fields: fields}
}

func newTiedIndex(t *testing.T, random *rand.Rand) (*Index, []Change) {
	x, rows := newIndex(t, newConfig(t, 4, 64<<20)), make([]Change, tiedRowCount)
	for i := range rows {
		rows[i] = generateTiedChange(random, i)
	}
	require.NoError(t, x.Apply(slices.Clone(rows)))
	return x, rows
}

func TestPageOfAnOrderListDoesNotReadAllTiedRows(t *testing.T) {
	x, _ := newTiedIndex(t, rand.New(rand.NewPCG(1, 2)))
	newKey := func(field record.FieldID) record.Order { return record.Order{HasField: true, Field: field} }
	for _, tieBreakers := range [][]record.Order{
		{newKey(priceField)}, {newKey(expiresField)}, {newKey(expiresField), newKey(priceField)},
	} {
		request := QueryRequest{Scope: fullScope, Order: newKey(categoryField), Limit: 20}
		request.Order.TieBreakers = tieBreakers
		for range 3 {
			request.Profile = &rowtable.Profile{}
			page, err := x.Query(t.Context(), request)
			require.NoError(t, err)
			require.Len(t, page, request.Limit)
			require.Less(t, request.Profile.Work["rows_tested"]+request.Profile.Work["rows_scanned"], uint64(tiedRowCount/10))
			request.After = &page[len(page)-1]
		}
	}
}

// A page must have each row whose versions during the read all lie between After and the page's end.
func TestOrderListsKeepTiedRowsDuringEdits(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	x, rows := newTiedIndex(t, random)
	for range 60 {
		var keys []record.Order
		for _, field := range random.Perm(int(sizesField))[:2+random.IntN(2)] {
			keys = append(keys, record.Order{HasField: true, Field: record.FieldID(field), Descending: random.IntN(2) == 0})
		}
		order := keys[0]
		order.TieBreakers = keys[1:]
		getPosition := func(row Change) record.Position { return order.GetPosition(row.Key, row.Fields) }
		request := QueryRequest{Scope: fullScope, Order: order, Limit: 1 << random.IntN(7)}
		if random.IntN(2) == 0 {
			request.After = new(getPosition(rows[random.IntN(len(rows))]))
		}
		earlier, editCount := map[record.Key][]Change{}, 40*random.IntN(2)
		page, err := x.Query(editingContext{t.Context(), func() {
			for _, number := range random.Perm(editCount) {
				number += editCount * random.IntN(len(rows)/editCount)
				earlier[getKey(number)] = append(earlier[getKey(number)], rows[number])
				rows[number] = generateTiedChange(random, number)
				require.NoError(t, x.Apply([]Change{rows[number]}))
			}
		}}, request)
		require.NoError(t, err)
		isOutside := func(row Change) bool {
			position := getPosition(row)
			return request.After != nil && order.Compare(position, *request.After) <= 0 ||
				len(page) == request.Limit && order.Compare(position, page[len(page)-1]) > 0
		}
		for _, row := range rows {
			if !isOutside(row) && !slices.ContainsFunc(earlier[row.Key], isOutside) {
				hasKey := func(position record.Position) bool { return position.Key == row.Key }
				require.True(t, slices.ContainsFunc(page, hasKey), "request %+v", request)
			}
		}
	}
}
