package index

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/cells"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// writeCentroids saves the cells whose labels have changed, and returns their space, or nil if there are no cells.
func (c *Checkpoint) writeCentroids(writer *itemlog.Writer) (space []byte, err error) {
	var (
		x         = c.index
		partition *cells.Partition
	)
	err = writer.TakeTurn(func() error {
		partition = x.cells.partition
		if partition != nil {
			space, c.cellLabels = partition.AppendSpace(nil), partition.ListCellLabels()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	source := itemlog.Source{ItemCount: len(c.cellLabels), Changes: &itemlog.ChangeSet{}, RefreshFactor: 1}
	if err := source.Changes.Initialize(memory.NewBudget("changed cells", math.MaxInt64), source.ItemCount+1); err != nil {
		return nil, err
	}
	defer source.Changes.Close()
	if err := source.Changes.Grow(source.ItemCount); err != nil {
		return nil, err
	}
	for id, label := range c.cellLabels {
		if id >= len(x.saved.cellLabels) {
			source.Changes.Add(uint32(id))
		} else if label != x.saved.cellLabels[id] {
			source.Changes.Add(uint32(id))
			source.GarbageCount++
		}
	}
	source.ChangedCount = source.Changes.Seal(source.ItemCount)
	source.AppendItem = func(buffer []byte, id uint32) []byte {
		if x.cells.partition != partition {
			c.cellLabels[id] = 0
			return buffer
		}
		c.cellLabels[id] = partition.GetCellLabel(id)
		return partition.AppendCentroid(buffer, id)
	}
	return space, writer.Write(&x.saved.centroids, source)
}

// restoreCells puts the rows in the cells that their labels name. FillCells assigns the others. It overwrites labels.
func (x *Index) restoreCells(directory itemlog.Directory, space []byte, labels []uint32) error {
	if len(space) == 0 || !x.hasRoomForCells(x.table.GetRowCount(), 0) {
		return nil
	}
	partition, err := cells.Open(x.getCellConfig(), space)
	if err != nil {
		return err
	}
	if err := x.installCells(partition); err != nil {
		return err
	}
	ages, err := directory.Read(&x.saved.centroids, 1, func(_ int, id, _ uint32, centroid []byte) error {
		return partition.RestoreCentroid(id, centroid)
	})
	if err != nil {
		return err
	}
	ages.Close()
	x.saved.cellLabels = partition.ListCellLabels()
	embeddingCount := 0
	for row := range labels {
		if x.links.getSlot(uint32(row)) == noSlot {
			labels[row] = 0
		} else {
			embeddingCount++
		}
	}
	err = partition.RestoreRows(labels)
	x.cells.isComplete = partition.GetRowCount() == embeddingCount
	return err
}
