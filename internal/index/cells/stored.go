package cells

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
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

// GetCellLimit returns a number above that of every cell.
func (p *Partition) GetCellLimit() int { return len(p.cells) }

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

// RestoreRows puts each of rows in the cell that getLabel names, unless that cell has another label. It overwrites
// rows. FinishRestore follows the last call.
func (p *Partition) RestoreRows(rows []uint32, getLabel func(row uint32) uint32) error {
	getCell := func(_ *worker, row uint32) uint32 { return getLabel(row)%(1<<labelCellBits) - 1 }
	return p.moveRows(slices.DeleteFunc(rows, func(row uint32) bool {
		id := getCell(nil, row)
		return int(id) >= len(p.cells) || p.GetCellLabel(id) != getLabel(row)
	}), getCell)
}

// FinishRestore makes a restored partition ready for Assign.
func (p *Partition) FinishRestore() {
	p.freeCells, p.queue = p.freeCells[:0], p.queue[:0]
	for id := range uint32(len(p.cells)) {
		c := &p.cells[id]
		c.isQueued, c.isOpen = false, c.rowCount > 0
		if !c.isOpen {
			p.freeCells = append(p.freeCells, id)
		}
	}
}
