package textcomponent

import (
	"errors"
	"math"
	"time"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex"
)

// urgentGarbagePercent replaces textindex.MaxGarbagePercent while a write waits for memory.
const urgentGarbagePercent = 1

// runMergeSteps runs at least one step, and more until there is no work or shouldStop reports true.
func (c *Component) runMergeSteps(maxGarbagePercent int, shouldStop func() bool) (mayHaveWork bool, err error) {
	for {
		if mayHaveWork, err = c.runMergeStep(maxGarbagePercent); !mayHaveWork || err != nil || shouldStop() {
			return mayHaveWork, err
		}
	}
}

func (c *Component) runMergeStep(maxGarbagePercent int) (mayHaveWork bool, err error) {
	c.mergeMutex.Lock()
	defer c.mergeMutex.Unlock()
	mayHaveWork, err = c.index.RunMergeStep(maxGarbagePercent)
	c.hasMergeWork.Store(mayHaveWork)
	return mayHaveWork, err
}

// Sweep implements component.Component.
func (c *Component) Sweep(maxDuration time.Duration, shouldStop func() bool) (isDone bool) {
	start := time.Now()
	mayHaveWork, err := c.runMergeSteps(textindex.MaxGarbagePercent, func() bool {
		return time.Since(start) >= maxDuration || shouldStop()
	})
	return !mayHaveWork && err == nil || errors.Is(err, rowtable.ErrClosed)
}

// RunTask implements component.Structure. Merges that no batch has paid for use the builder's spare time. As a sweep,
// they would make the graphs repair a few tombstones at the cost of many.
func (c *Component) RunTask(task component.Task, isUrgent bool) (hasWorked bool, err error) {
	if task != component.CompactValues && (task != component.FillCache || !c.hasMergeWork.Load()) {
		return false, nil
	}
	maxGarbagePercent := textindex.MaxGarbagePercent
	if isUrgent {
		maxGarbagePercent = urgentGarbagePercent
	}
	hasWorked, err = c.runMergeStep(maxGarbagePercent)
	return hasWorked, ignoreExhaustion(err)
}

// ignoreExhaustion is for a merge that waits for a checkpoint to release a segment. A later call repeats it.
func ignoreExhaustion(err error) error {
	if errors.Is(err, memory.ErrExhausted) {
		return nil
	}
	return err
}

// GetStats implements component.Component. Its tombstones are the deleted documents beyond those that may remain.
func (c *Component) GetStats(*capacity.Model) component.Stats {
	stats, result := c.index.GetStats(), component.Stats{SpareSlotCount: math.MaxInt32}
	if percent := stats.GetGarbagePercent(); percent > textindex.MaxGarbagePercent {
		result.TombstoneCount = int(math.Ceil(float64(stats.DeletedDocumentCount) * (1 - textindex.MaxGarbagePercent/percent)))
	}
	return result
}

// valueSizes divides the memory of the segments and the dictionary. rebuiltBytes is liveBytes after a rebuild.
type valueSizes struct{ liveBytes, garbageBytes, rebuiltBytes int64 }

func (c *Component) measureValues() valueSizes {
	stats := c.index.GetStats()
	totalBytes := stats.SegmentBytes + stats.DictionaryBytes
	garbageBytes := int64(float64(totalBytes) * stats.GetGarbagePercent() / 100)
	return valueSizes{totalBytes - garbageBytes, garbageBytes, c.index.EstimateRebuiltBytes(c.environment.Budget.Limit(), 1)}
}

// computeFootprint sets aside the memory of the garbage that edits may still add before any of it is reclaimed.
func (v valueSizes) computeFootprint(budgetBytes int64, fieldCount int) capacity.Footprint {
	excessBytes := v.garbageBytes - v.liveBytes*textindex.MaxGarbagePercent/(100-textindex.MaxGarbagePercent)
	return capacity.Footprint{
		EstimateArrayBytes: func(rowLimit, _ int) int64 {
			return textindex.EstimateFixedBytes(budgetBytes, rowLimit, fieldCount) + max(0, -excessBytes)
		},
		ValueBytes: v.liveBytes + v.garbageBytes, FreeValueBytes: max(0, excessBytes), LiveValueBytes: v.liveBytes,
		RebuildBytes: max(0, v.rebuiltBytes-v.liveBytes) * 100 / (100 - textindex.MaxGarbagePercent),
	}
}

// GetFootprint implements component.Structure.
func (c *Component) GetFootprint() capacity.Footprint {
	return c.measureValues().computeFootprint(c.environment.Budget.Limit(), len(c.kind.Fields))
}

// EstimateFootprint implements component.Structure.
func (c *Component) EstimateFootprint(peer component.Peer) capacity.Footprint {
	// The peer indexes a snapshot or a backup in key order.
	scaled := valueSizes{liveBytes: c.index.EstimateRebuiltBytes(peer.Budget.Limit(), peer.RowRatio)}
	return scaled.computeFootprint(peer.Budget.Limit(), len(c.kind.Fields))
}
