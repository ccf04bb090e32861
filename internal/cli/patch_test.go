package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// W304
func TestIncrementOfOneFieldIsGivenOnce(t *testing.T) {
	increments, err := parseIncrements([]string{"price=-5;stock=+1", "views=010"})
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"price": -5, "stock": 1, "views": 10}, increments)
	for _, arguments := range [][]string{{"price=100", "price=2"}, {"price=1;price=5"}} {
		_, err := parseIncrements(arguments)
		require.ErrorContains(t, err, "given twice")
	}
	_, err = parseIncrements([]string{"price"})
	require.ErrorContains(t, err, "expected NAME=AMOUNT")
}
