package cells

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/bulkload"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

const (
	restoredGroupLength = 32
	// During a load, a row's link is its cell's number plus one, 0 for no cell, or invalidLink.
	invalidLink = math.MaxUint32
)

func readFloat(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }

// readLogs reads the start of a manifest, and returns nil if that is empty or has another version.
func readLogs(decoder *wire.Decoder) *Logs {
	if decoder.ReadUint8() != storedVersion {
		return nil
	}
	return &Logs{Centroids: itemlog.ReadLog(decoder), Rows: itemlog.ReadLog(decoder)}
}

// PrefetchLogs starts to read what Restore needs for manifest into the page cache.
func PrefetchLogs(directory itemlog.Directory, manifest []byte, workerCount int) {
	decoder := wire.NewDecoder(manifest)
	if saved := readLogs(&decoder); saved != nil {
		directory.Prefetch(&saved.Centroids, workerCount)
		directory.Prefetch(&saved.Rows, workerCount)
	}
}

// Open returns a partition without cells or columns, for Restore. It returns nil if manifest is empty or has
// another version, because cells can be computed again.
func Open(config Config, manifest []byte) (*Partition, error) {
	decoder := wire.NewDecoder(manifest)
	saved := readLogs(&decoder)
	if saved == nil {
		return nil, nil
	}
	data := decoder.ReadFixed(uint64(4 + 4*config.Dimensions))
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("manifest of the cells: %w", err)
	}
	origin := make([]float32, config.Dimensions)
	for i := range origin {
		origin[i] = readFloat(data[4+4*i:])
	}
	p, err := newInSpace(config, newSpace(config.Metric, origin, readFloat(data)))
	if err == nil {
		p.saved = saved
	}
	return p, err
}

// Restore reads the logs of a partition from Open, once it has its columns and before any Cursor exists. Several
// goroutines call the Host, and getEmbeddingID as passed to BeginCheckpoint.
// After an error the partition must be closed.
func (p *Partition) Restore(directory itemlog.Directory, getEmbeddingID func(row uint32) uint64) error {
	ages, err := directory.Read(&p.saved.Centroids, 1, func(_ int, item itemlog.Item) error {
		return p.restoreCentroid(item.Number, item.Content)
	})
	if err != nil {
		return err
	}
	ages.Close()
	p.saved.labels, p.rowLimit = p.listLabels(), p.saved.Rows.GetItemCount()
	if err := errors.Join(p.positions.Grow(p.rowLimit), p.changedRows.Grow(p.rowLimit)); err != nil {
		return err
	}
	ages, err = p.restorePositions(directory, getEmbeddingID)
	if err != nil {
		return err
	}
	defer ages.Close()
	concurrent.RunParallelForwardingPanic(len(p.columns)+1, func(task int) {
		switch {
		case task == len(p.columns):
			err = p.restoreCodes(directory, ages.Items)
		case p.columns[task].HasElements: // Its summaries need the column's scratch memory.
			p.restoreTags(task, 0, uint32(len(p.cells)))
		default:
			p.runCellParts(func(start, end uint32) { p.restoreTags(task, start, end) })
		}
	})
	return err
}

// runCellParts calls visit in parallel for ranges of cells, which share no word of a summary.
func (p *Partition) runCellParts(visit func(start, end uint32)) {
	wordCount := (len(p.cells) + cellsPerWord - 1) / cellsPerWord
	partCount := min(wordCount, len(p.workers))
	if partCount == 0 {
		return
	}
	concurrent.RunParallelForwardingPanic(partCount, func(part int) {
		start, end := part*wordCount/partCount*cellsPerWord, (part+1)*wordCount/partCount*cellsPerWord
		visit(uint32(start), uint32(min(end, len(p.cells))))
	})
}

func (p *Partition) restoreCentroid(id uint32, data []byte) error {
	center := p.workers[0].point
	if len(data) != 0 && len(data) != 4+len(center.components) {
		return fmt.Errorf("centroid %d has %d bytes, expected %d", id, len(data), 4+len(center.components))
	}
	// After the memory limit was lowered, there may be room for fewer cells.
	if int(id) >= computeMaxCells(p.config.MaxRows) {
		return nil
	}
	if err := p.growCells(int(id) + 1); err != nil {
		return err
	}
	p.cells[id].isOpen = false
	if len(data) == 0 {
		return nil
	}
	center.step = readFloat(data)
	if !(center.step >= 0 && center.step <= maxMagnitude) {
		return fmt.Errorf("centroid %d has step %v, expected 0 to %v", id, center.step, maxMagnitude)
	}
	copy(center.components, data[4:])
	center.measureComponents()
	p.openCell(id, center)
	return nil
}

// restorePositions gives a position to each row whose saved code is valid, and closes the cells that stay empty.
// The caller closes the result.
func (p *Partition) restorePositions(
	directory itemlog.Directory, getEmbeddingID func(uint32) uint64,
) (*memory.Array[itemlog.Age], error) {
	scratch, err := memory.NewScratchArray[uint32](p.rowLimit)
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	links := scratch.Items[:p.rowLimit]
	ages, err := directory.Read(&p.saved.Rows, len(p.workers), func(_ int, item itemlog.Item) error {
		links[item.Number] = 0
		if len(item.Content) == 0 {
			return nil
		}
		if len(item.Content) != rowHeaderBytes+p.recordBytes {
			return fmt.Errorf("length is %d, expected %d", len(item.Content), rowHeaderBytes+p.recordBytes)
		}
		label, embeddingID := binary.LittleEndian.Uint64(item.Content), binary.LittleEndian.Uint64(item.Content[8:])
		link := uint32(label % (1 << labelCellBits))
		if int(link-1) >= len(p.cells) || p.saved.labels[link-1] != label || getEmbeddingID(item.Number) != embeddingID {
			link = invalidLink
		}
		links[item.Number] = link
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := p.assignPositions(links); err != nil {
		ages.Close()
		return nil, err
	}
	return ages, nil
}

// assignPositions takes each row's link to its cell, and overwrites it. It fills unpacked arrays first,
// because a random store into a packed one waits for its cache miss.
func (p *Partition) assignPositions(links []uint32) error {
	sorter, err := bulkload.NewSorter(len(links), len(p.workers))
	if err != nil {
		return err
	}
	defer sorter.Close()
	rowsByCell := p.groupRows(sorter, links)
	if err := p.allocateRestoredBlocks(); err != nil {
		return err
	}
	scratch, err := memory.NewScratchArray[uint32](p.blocks.GetLimit() * blockRows)
	if err != nil {
		return err
	}
	defer scratch.Close()
	rows := scratch.Items[:p.blocks.GetLimit()*blockRows]
	p.runCellParts(func(start, end uint32) {
		for id := start; id < end; id++ {
			c, items := &p.cells[id], rowsByCell[id]
			// A loop of its own overlaps the cache misses.
			for i := range items {
				items[i].Key = p.config.Host.GetCodeID(items[i].Value)
			}
			for _, item := range items {
				position, last := c.extend(item.Key)
				rows[last] = rows[position]
				rows[position] = item.Value
			}
			for i := range c.rowCount {
				position := c.getPosition(i)
				links[rows[position]] = position + 1
			}
		}
	})
	p.rowCount = len(sorter.Items)
	bulkload.FillPacked(&p.rows, rows, len(p.workers))
	bulkload.FillPacked(&p.positions, links, len(p.workers))
	return nil
}

// groupRows returns the rows of each cell as the values of sorter's items, and sets the cells' row counts.
// It replaces invalidLink by 0.
func (p *Partition) groupRows(sorter *bulkload.Sorter, links []uint32) (rowsByCell [][]bulkload.Item) {
	sorter.Collect(len(links), func(items []bulkload.Item, start, end int) []bulkload.Item {
		for row := start; row < end; row++ {
			if link := links[row]; link == invalidLink {
				links[row] = 0
				p.changedRows.Add(uint32(row))
			} else if link != 0 {
				items = append(items, bulkload.Item{Key: link - 1, Value: uint32(row)})
			}
		}
		return items
	})
	sorter.Sort()
	findStart := func(id uint32) int {
		index, _ := slices.BinarySearchFunc(sorter.Items, id, func(item bulkload.Item, id uint32) int {
			return cmp.Compare(item.Key, id)
		})
		return index
	}
	rowsByCell = make([][]bulkload.Item, len(p.cells))
	p.runCellParts(func(start, end uint32) {
		for id := start; id < end; id++ {
			rowsByCell[id] = sorter.Items[findStart(id):findStart(id+1)]
			p.cells[id].rowCount = int32(len(rowsByCell[id]))
		}
	})
	return rowsByCell
}

// allocateRestoredBlocks gives each cell the blocks for its rowCount, and resets that.
func (p *Partition) allocateRestoredBlocks() error {
	for id := range p.cells {
		p.blocks.Extend(int(p.cells[id].rowCount+blockRows-1) / blockRows)
	}
	if err := p.growBlocks(p.blocks.GetLimit()); err != nil {
		return err
	}
	p.freeCells, p.queue = p.freeCells[:0], p.queue[:0]
	nextBlock := uint32(0)
	for id := range uint32(len(p.cells)) {
		c := &p.cells[id]
		for ; len(c.blocks)*blockRows < int(c.rowCount); nextBlock++ {
			c.blocks, p.owners.Items[nextBlock] = append(c.blocks, nextBlock), id
		}
		c.isQueued, c.isOpen, c.rowCount = false, c.rowCount > 0, 0
		if !c.isOpen {
			p.freeCells = append(p.freeCells, id)
		}
	}
	return nil
}

func (p *Partition) restoreCodes(directory itemlog.Directory, ages []itemlog.Age) error {
	err := directory.ReadNewest(&p.saved.Rows, ages, len(p.workers), func(_ int, items []itemlog.Item) error {
		for group := range slices.Chunk(items, restoredGroupLength) {
			p.restoreRecords(group)
		}
		return nil
	})
	p.runCellParts(func(start, end uint32) {
		for id := start; id < end; id++ {
			c := &p.cells[id]
			for i := range c.rowCount {
				c.scales.addScale(p.records.getScale(c.getPosition(i)), 1)
			}
			p.summarizeScales(id)
		}
	})
	return err
}

// restoreRecords overlaps the cache misses of up to restoredGroupLength items.
func (p *Partition) restoreRecords(items []itemlog.Item) {
	var (
		positions [restoredGroupLength]uint32
		records   [restoredGroupLength][]byte
		count     int
	)
	for i := range items {
		if position, exists := p.findPosition(items[i].Number); exists {
			positions[count], records[count] = position, items[i].Content[rowHeaderBytes:]
			count++
		}
	}
	p.records.prefetchRecords(positions[:count])
	for i, position := range positions[:count] {
		p.records.setRecord(position, records[i])
	}
}

func (p *Partition) restoreTags(columnIndex int, start, end uint32) {
	var (
		rows [blockRows]uint32
		tags [blockRows]uint16
	)
	for id := start; id < end; id++ {
		for blockIndex, block := range p.cells[id].blocks {
			count := uint32(min(blockRows, int(p.cells[id].rowCount)-blockIndex*blockRows))
			for i := range count {
				rows[i] = p.rows.Get(block*blockRows + i)
			}
			p.config.Host.GatherTags(columnIndex, rows[:count], tags[:])
			for i := range count {
				p.setTag(columnIndex, id, block*blockRows+i, tags[i])
			}
		}
	}
}
