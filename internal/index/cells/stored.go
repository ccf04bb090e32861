package cells

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// The stored form of a partition is its space, its centroids, and a label per row. Codes and tags are computed again.
// A label holds a cell's number plus one, and a hash of its centroid, so parts that were saved at different
// moments may be combined: a row whose centroid is gone is assigned anew.
//
//	space:    version u8, unit f32, origin f32 per dimension
//	centroid: step f32, an int8 per padded dimension
const (
	storedVersion = 1
	labelCellBits = 20
)

func appendFloat(buffer []byte, value float32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
}

func readFloat(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }

// AppendSpace appends what Open needs. It is constant during the life of a partition.
func (p *Partition) AppendSpace(buffer []byte) []byte {
	buffer = appendFloat(append(buffer, storedVersion), p.space.unit)
	for _, value := range p.space.origin[:p.space.dimensions] {
		buffer = appendFloat(buffer, value)
	}
	return buffer
}

// Open returns a partition without cells or columns, in a space from AppendSpace.
func Open(config Config, data []byte) (*Partition, error) {
	if expected := 5 + 4*config.Dimensions; len(data) != expected || data[0] != storedVersion {
		return nil, fmt.Errorf("space of the cells has %d bytes, expected %d of version %d", len(data), expected, storedVersion)
	}
	origin := make([]float32, config.Dimensions)
	for i := range origin {
		origin[i] = readFloat(data[5+4*i:])
	}
	return newInSpace(config, newSpace(config.Metric, origin, readFloat(data[1:])))
}

// ListCellLabels returns the result of GetCellLabel for each cell.
func (p *Partition) ListCellLabels() []uint32 {
	labels := make([]uint32, len(p.cells))
	for id := range labels {
		labels[id] = p.GetCellLabel(uint32(id))
	}
	return labels
}

// GetCellLabel returns the label of a cell's rows, or 0 if it is unused. It changes with the cell's centroid.
func (p *Partition) GetCellLabel(id uint32) uint32 {
	if id == NoCell || !p.cells[id].isOpen {
		return 0
	}
	return p.cells[id].label
}

func computeLabel(id uint32, components []byte) uint32 {
	return uint32(xxhash.Sum64(components))<<labelCellBits | (id + 1)
}

// AppendCentroid appends the centroid of a cell, or nothing if it is unused.
func (p *Partition) AppendCentroid(buffer []byte, id uint32) []byte {
	if !p.cells[id].isOpen {
		return buffer
	}
	return append(appendFloat(buffer, p.cells[id].step), p.getCentroidComponents(id)...)
}

// RestoreCentroid sets a cell from the output of AppendCentroid. It precedes RestoreRows.
func (p *Partition) RestoreCentroid(id uint32, data []byte) error {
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

// RestoreRows puts each row in the cell that has the row's element of labels, if there is one, and closes the
// cells that stay empty. No Cursor may exist yet. After an error the partition must be closed.
func (p *Partition) RestoreRows(labels []uint32) error {
	findCell := func(label uint32) *cell {
		if id := label%(1<<labelCellBits) - 1; int(id) < len(p.cells) && p.GetCellLabel(id) == label {
			return &p.cells[id]
		}
		return nil
	}
	for _, label := range labels {
		if c := findCell(label); c != nil {
			c.rowCount++
		}
	}
	if err := errors.Join(p.positions.Grow(len(labels)), p.allocateRestoredBlocks()); err != nil {
		return err
	}
	p.rowLimit = len(labels)
	for row, label := range labels {
		if c := findCell(label); c != nil {
			position := c.getPosition(c.rowCount)
			p.rows.Set(position, uint32(row))
			p.positions.Set(uint32(row), position+1)
			c.rowCount++
			p.rowCount++
		}
	}
	// A task is a column or a cell.
	var nextTask atomic.Int64
	concurrent.RunParallelForwardingPanic(len(p.workers), func(workerIndex int) {
		for task := int(nextTask.Add(1)) - 1; task < len(p.columns)+len(p.cells); task = int(nextTask.Add(1)) - 1 {
			if task < len(p.columns) {
				p.restoreTags(task)
			} else {
				p.workers[workerIndex].encodeRestoredCell(uint32(task - len(p.columns)))
			}
		}
	})
	return nil
}

// allocateRestoredBlocks gives each cell the blocks for its rowCount, and resets that.
func (p *Partition) allocateRestoredBlocks() error {
	for id := range p.cells {
		p.blockCount += int(p.cells[id].rowCount+blockRows-1) / blockRows
	}
	if err := p.growBlocks(p.blockCount); err != nil {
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

// encodeRestoredCell computes the codes of a cell's rows.
func (w *worker) encodeRestoredCell(id uint32) {
	c, rows := &w.cells[id], w.listRows(id)
	for i, row := range rows {
		if i%prefetchRows == 0 {
			w.config.Host.PrefetchEmbeddings(rows[i:min(len(rows), i+prefetchRows)])
		}
		record := w.getRecord(c.getPosition(int32(i)))
		w.loadPoint(row, w.point)
		w.point.encode(record, c.centroid, w.getCentroidComponents(id))
		_, scale := readFactors(record[len(record)-factorBytes:])
		c.scaleSum += float64(scale)
	}
}

func (p *Partition) restoreTags(columnIndex int) {
	var (
		rows [blockRows]uint32
		tags [blockRows]uint16
	)
	for id := range uint32(len(p.cells)) {
		for blockIndex, block := range p.cells[id].blocks {
			count := uint32(min(blockRows, int(p.cells[id].rowCount)-blockIndex*blockRows))
			for i := range count {
				rows[i] = p.rows.Get(block*blockRows + i)
			}
			p.config.Host.GatherTags(columnIndex, rows[:count], tags[:])
			for i := range count {
				p.columns[columnIndex].setTag(id, block*blockRows+i, tags[i])
			}
		}
	}
}
