// Package bulkload has the parallel algorithms that derive an index's arrays from a checkpoint. See journal/restart.md.
package bulkload

import (
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// minPartLength items are worth a goroutine.
	minPartLength = 4096
	// GroupLength items have their cache misses overlapped. It is a multiple of memory.FillAlignment.
	GroupLength = 64
)

func countParts(length, workerCount int) int {
	return concurrent.CountParts(length, minPartLength, workerCount)
}

// RunParts divides the indexes below length among up to workerCount goroutines. Each start is a multiple of GroupLength.
func RunParts(length, workerCount int, task func(start, end int)) {
	concurrent.RunParts((length+GroupLength-1)/GroupLength, countParts(length, workerCount), func(_, start, end int) {
		task(start*GroupLength, min(length, end*GroupLength))
	})
}

// FillPacked stores values in array from index 0 on.
func FillPacked(array *memory.PackedArray, values []uint32, workerCount int) {
	RunParts(len(values), workerCount, func(start, end int) { array.Fill(start, values[start:end]) })
}

// Chains are singly linked lists of items. An element of either array is an item plus one, or 0 at the end of a list.
type Chains struct {
	// Heads has an element for each list, and Links one for each item.
	Heads, Links         *memory.PackedArray
	ListCount, ItemCount int
}

// LinkItems overwrites both arrays. For up to GroupLength items from firstItem on, selectLists stores each one's list
// in lists, or a number from ListCount on to omit it. Its calls may overlap.
func (c Chains) LinkItems(workerCount int, selectLists func(firstItem int, lists []uint32)) error {
	scratch, err := memory.NewScratchArray[uint32](c.ListCount)
	if err != nil {
		return err
	}
	defer scratch.Close()
	heads := scratch.Items[:c.ListCount]
	RunParts(c.ItemCount, workerCount, func(start, end int) {
		var listBuffer, links [GroupLength]uint32
		for first := start; first < end; first += GroupLength {
			lists := listBuffer[:min(GroupLength, end-first)]
			selectLists(first, lists)
			used := links[:0]
			for _, list := range lists {
				if int(list) < len(heads) {
					used = append(used, list)
				}
			}
			vector.PrefetchRows(heads, 1, used)
			for i, list := range lists {
				if links[i] = 0; int(list) < len(heads) {
					links[i] = atomic.SwapUint32(&heads[list], uint32(first+i+1))
				}
			}
			c.Links.Fill(first, links[:len(lists)])
		}
	})
	FillPacked(c.Heads, heads, workerCount)
	return nil
}
