package concurrent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartsCoverEveryIndexOnce(t *testing.T) {
	for length, expected := range map[int][][2]int{
		0:   {{0, 0}},
		7:   {{0, 7}},
		9:   {{0, 4}, {4, 9}},
		100: {{0, 33}, {33, 66}, {66, 100}},
	} {
		parts := make([][2]int, CountParts(length, 4, 3))
		RunParts(length, len(parts), func(part, start, end int) { parts[part] = [2]int{start, end} })
		require.Equal(t, expected, parts)
	}
}
