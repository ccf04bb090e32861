package rowtable

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveLogFollowsChainsOfMoves(t *testing.T) {
	log := &moveLog{}
	last := log.seal([]Move{{19, 12}, {18, 7}, {17, 6}, {25, 5}, {16, 11}})
	// Row 6 is deleted before row 9 takes its number.
	last.seal([]Move{{12, 1}, {7, 2}, {9, 6}})
	require.Equal(t, []uint32{1, 2}, log.appendMovedBelow(nil, 10, 20))
}
