package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster"
)

func TestNodeWithoutMetadataTakesNoWaiver(t *testing.T) {
	n := &node{cluster: &cluster.Manager{}}
	require.Equal(t, "has not joined a cluster", n.reviewWaiver(t.Context()))
	require.Nil(t, n.proof.waived.Load())
}
