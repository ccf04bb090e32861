package hnsw

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// visitRandomRows calls visit with locked rows of both widths and of every length, and with their edges.
func visitRandomRows(visit func(row edgeRow, edges []uint32)) {
	random := rand.New(rand.NewPCG(1, 2))
	for wordCount, slotLimit := range [...]uint32{narrowWordCount: NarrowSlotLimit, wideWordCount: SlotLimit} {
		for trial := 0; slotLimit > 0 && trial < 1000; trial++ {
			row := make(edgeRow, wordCount)
			edges := make([]uint32, trial%(row.getCapacity()+1))
			treeCount := random.IntN(len(edges) + 1)
			for i := range edges {
				edges[i] = [...]uint32{0, slotLimit - 1, random.Uint32N(slotLimit)}[min(random.IntN(8), 2)]
				if i < treeCount {
					edges[i] |= treeFlag
				}
			}
			row[lockWordIndex].Store(lockBit)
			row.setEdges(edges)
			visit(row, edges)
		}
	}
}

func TestRowReturnsItsEdges(t *testing.T) {
	visitRandomRows(func(row edgeRow, edges []uint32) {
		require.Equal(t, edges, row.loadEdges(new(edgeBuffer)))
		require.Equal(t, row.loadTargetsPortable(new(edgeBuffer)), row.loadTargets(new(edgeBuffer)))
	})
}

// A reader that overlaps setEdges can see a later word before an earlier one is stored.
func TestRowSkipsEmptyFieldsBeforeUsedOnes(t *testing.T) {
	visitRandomRows(func(row edgeRow, edges []uint32) {
		targets := slices.Clone(row.loadTargets(new(edgeBuffer)))
		row[0].Store(0)
		skippedCount := min(len(edges), row.getCapacity()/len(row))
		require.Equal(t, targets[skippedCount:], row.loadTargets(new(edgeBuffer)))
	})
}

func TestRowChangesOnlyOneEdge(t *testing.T) {
	visitRandomRows(func(row edgeRow, edges []uint32) {
		const replacement = 12345
		for index := range edges {
			row.setEdges(edges)
			row.replaceEdge(slices.Clone(edges), index, replacement)
			others := slices.Delete(slices.Clone(edges), index, index+1)
			requireSameEdges(t, append(slices.Clone(others), replacement), row)

			row.setEdges(edges)
			row.removeEdge(slices.Clone(edges), index)
			requireSameEdges(t, others, row)
		}
	})
}

func requireSameEdges(t *testing.T, expected []uint32, row edgeRow) {
	t.Helper()
	actual := row.loadEdges(new(edgeBuffer))
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(t, expected, actual)
	require.NotZero(t, row[lockWordIndex].Load()&lockBit, "the row has lost its lock")
}
