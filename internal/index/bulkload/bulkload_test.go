package bulkload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

var testLengths = []int{0, 1, 100, 5*minPartLength + 7}

func TestSorterMatchesAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, length := range testLengths {
		sorter, err := NewSorter(length, 4)
		require.NoError(t, err)
		for i, keyMask := range []uint32{0, 1 << 31, 0xff0, 0x3fff, math.MaxUint32} {
			input := make([]Item, length)
			for value := range input {
				input[value] = Item{Value: uint32(value), Key: random.Uint32()&keyMask | 1}
			}
			isOmitted := func(item Item) bool { return i%2 == 0 && item.Value%3 == 0 }
			sorter.Collect(length, func(items []Item, start, end int) []Item {
				return slices.DeleteFunc(append(items, input[start:end]...), isOmitted)
			})
			sorter.Sort()
			expected := slices.DeleteFunc(input, isOmitted)
			slices.SortStableFunc(expected, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
			require.True(t, slices.Equal(expected, sorter.Items), "length %d, keyMask %#x", length, keyMask)

			counts, runLengths := map[uint32]int{}, make([]int, length)
			for _, item := range expected {
				counts[item.Key]++
			}
			sorter.VisitTies(func(run []Item) {
				for _, item := range run {
					runLengths[item.Value] += len(run)
				}
			})
			for _, item := range expected {
				require.Equal(t, counts[item.Key], max(1, runLengths[item.Value]))
			}
		}
		sorter.Close()
	}
}

func TestChainsHoldEachItemInItsList(t *testing.T) {
	const listCount = 3*minPartLength + 1
	random := rand.New(rand.NewPCG(1, 1))
	for _, itemCount := range testLengths {
		newArray := func(length int) *memory.PackedArray {
			array, err := memory.NewPackedArray(memory.NewBudget("test", 1<<20), length, uint32(itemCount+1))
			require.NoError(t, cmp.Or(err, array.Grow(length)))
			t.Cleanup(array.Close)
			return &array
		}
		expected, actual := make([]uint32, itemCount), slices.Repeat([]uint32{listCount}, itemCount)
		for i := range expected {
			expected[i] = min(listCount, random.Uint32N(1+random.Uint32N(2*listCount)))
		}
		chains := Chains{Heads: newArray(listCount), Links: newArray(itemCount), ListCount: listCount, ItemCount: itemCount}
		require.NoError(t, chains.LinkItems(4, func(firstItem int, lists []uint32) { copy(lists, expected[firstItem:]) }))
		for list := range uint32(listCount) {
			for link := chains.Heads.Get(list); link != 0; link = chains.Links.Get(link - 1) {
				require.EqualValues(t, listCount, actual[link-1], "item %d is linked twice", link-1)
				actual[link-1] = list
			}
		}
		require.True(t, slices.Equal(expected, actual), "itemCount %d", itemCount)
	}
}
