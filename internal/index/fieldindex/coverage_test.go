package fieldindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestRowOutsideCachedRangesIsExcluded(t *testing.T) {
	table, ranges := newTestTable(t, 100), record.FullRange.Divide(2)[:1]
	earlier, err := table.NewMatcher(ranges, nil)
	require.NoError(t, err)
	for _, isInside := range []bool{true, false} {
		for number := range 20 {
			if ranges[0].Contains(getKey(number).Hash()) == isInside {
				insertRow(t, table, number)
			}
		}
		later, err := table.NewMatcher(ranges, nil)
		require.NoError(t, err)
		require.NoError(t, earlier.Refresh())
		require.Equal(t, isInside, earlier.MatchesAll())
		require.Equal(t, isInside, later.MatchesAll())
	}
}
