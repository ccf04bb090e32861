package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// The builder lowers the worker count when a catch-up ends, which may be during a verification.
func TestCheckStructureAllowsFewerWorkersAfterAYield(t *testing.T) {
	config := newConfig(t, 8, 32<<20)
	config.Workers = 8
	x := newIndex(t, config)
	newCatalog(2*vectorindex.LinksPerCheckSlice, 8).fillIndex(t, x, true)
	fillCells(t, x)
	duplicateCount, unreachableCount, corruptCount := x.CheckStructure(func() { require.NoError(t, x.SetWorkerCount(1)) })
	require.Zero(t, duplicateCount+unreachableCount+corruptCount)
}
