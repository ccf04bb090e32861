package lagboundv1

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashRangeIncludesBothEnds(t *testing.T) {
	const hashOfA = 0xca978112ca1bbdca
	require.True(t, (&HashRange{FirstHash: hashOfA, LastHash: hashOfA}).ContainsID("a"))
	require.False(t, (&HashRange{LastHash: hashOfA - 1}).ContainsID("a"))
	require.False(t, (&HashRange{FirstHash: hashOfA + 1, LastHash: hashOfA + 2}).ContainsID("a"))
}
