package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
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
