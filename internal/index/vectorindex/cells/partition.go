// Package cells partitions the rows of an index by their embeddings, for searches that a graph serves badly:
// those with a selective filter, and those whose results lie in many clusters.
//
// A cell has a fixed centroid. For each of its rows it holds one bit per dimension of the embedding's residual,
// and a 16-bit tag per field. A search visits the cells nearest first, and proposes the rows whose tags may match
// and whose estimated distance may be small enough. Cells split as they grow, so nothing is trained in advance.
//
// A Partition has no lock. Its owner has one writer, which calls SetColumns, UpdateTags and Remove while it
// excludes the readers, and Assign, Restore and Maintain while it does not: they exclude them through the Host.
package cells

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/tags"
)

const (
	// blockRows makes a block's tags of one field a cache line.
	blockRows = 32
	// NoCell is a number that no cell has.
	NoCell = ^uint32(0)
	// A cell splits above splitFactor times the square root of the row count, which balances
	// the ranking of the centroids against the scan of the cells.
	splitFactor, minSplitRows = 0.46, 128
)

// Host is the index whose rows are partitioned. Several goroutines may call its first six methods at a time.
type Host interface {
	// PrefetchEmbeddings starts loading what DecodeEmbedding reads.
	PrefetchEmbeddings(rows []uint32)
	// DecodeEmbedding stores the embedding of row, at unit length for the cosine metric.
	DecodeEmbedding(row uint32, values []float32)
	// DecodeRotated stores the embedding of row after a vector.Rotation whose unit is 1, in multiples of norm, if
	// its code has that form. values has the padded length.
	DecodeRotated(row uint32, values []float32) (norm float64, isRotated bool)
	// AppendNearRows appends some rows whose embeddings are near that of row.
	AppendNearRows(rows []uint32, row uint32) []uint32
	// GetCodeID returns a number that the rows with the same code share.
	GetCodeID(row uint32) uint32
	// ComputeMaxError returns the largest distance between the embedding of one of rows and the result of
	// DecodeEmbedding. It overwrites rows.
	ComputeMaxError(rows []uint32) float32
	// GatherTags stores the tag of each of rows in the column at columnIndex. Calls for different columns may overlap.
	GatherTags(columnIndex int, rows []uint32, tags []uint16)
	// AppendElementTags appends the tags of the elements that row has in a column with HasElements. Calls may overlap.
	AppendElementTags(tags []uint16, columnIndex int, row uint32) []uint16
	// RunExclusive runs change while no Cursor is in a call.
	RunExclusive(change func() error) error
	// RecordAssignment is called within RunExclusive. If hasMoved, the row left another cell, so a Cursor may miss it.
	RecordAssignment(row uint32, hasMoved bool)
}

// Config holds the parameters of a partition.
type Config struct {
	Dimensions int
	Metric     vector.Metric
	// MaxRows reserves address space only. Memory is charged as rows are added.
	MaxRows int
	Budget  *memory.Budget
	Host    Host
}

type cell struct {
	centroid
	// label identifies the cell and its centroid in the stored form.
	label uint64
	// blocks holds the cell's rows without gaps.
	blocks   []uint32
	rowCount int32
	scales   scaleSummary
	// removedCount and staleTagCount are the rows and the tags that have left since the centroid
	// and the tag summaries were computed.
	removedCount, staleTagCount int32
	// minSplitCount defers the next split of rows that the last one failed to divide.
	minSplitCount int32
	shared        sharedPrefix
	// isOpen is false for a cell that is unused, or whose rows are moving out.
	isOpen, isQueued bool
}

// Partition assigns rows to cells. A position is a block's number times blockRows, plus an index in the block.
type Partition struct {
	config      Config
	space       *space
	recordBytes int

	cells     []cell
	freeCells []uint32
	// centroidComponents holds each cell's centroid, and centroidRecords its code relative to the origin.
	// The offset in that code is that of ranking.computeOffset.
	centroidComponents *memory.Array[byte]
	centroidRecords    recordTable
	// meanScales holds the geometric mean of each cell's scales, and scaleRatios their maximum divided by it.
	meanScales, scaleRatios []float32
	// scoreTerms repeats what the ranking needs of each cell, in an eighth of the memory.
	scoreTerms []scoreTerms
	// maxErrors caches the bits of each cell's Host.ComputeMaxError. Cursors fill it with atomic stores.
	maxErrors []uint32

	// positions holds each row's position plus one, or 0. Its accessible length is rowLimit.
	positions memory.PackedArray
	rowLimit  int
	rowCount  int
	// rows and records are indexed by position.
	rows    memory.PackedArray
	records recordTable
	columns []*column
	// owners holds the cell of each block.
	owners *memory.Array[uint32]
	blocks memory.Allocator
	layout layoutSweep

	// changedRows holds the rows whose cells or codes differ from those in saved.
	changedRows itemlog.ChangeSet
	saved       *Logs
	// closeMutex guards isClosed. A checkpoint holds it during each read, because some are outside the writer's turns.
	closeMutex sync.Mutex
	isClosed   bool

	// queue holds the cells that Maintain must examine.
	queue []uint32
	// unmaintainedCount rows were assigned since the last Maintain.
	unmaintainedCount int

	pool    *concurrent.WorkerPool
	workers []*worker
	batch   assignments
}

func computeSplitRows(rowCount int) int {
	return max(minSplitRows, int(splitFactor*math.Sqrt(float64(rowCount))))
}

// computeMaxCells bounds the cells of rowCount rows. On average a cell is about half full.
func computeMaxCells(rowCount int) int { return 3*rowCount/computeSplitRows(rowCount) + 8 }

func (c *Config) getMaxPositions() int {
	return (c.MaxRows/blockRows + computeMaxCells(c.MaxRows)) * blockRows
}

// EstimateBytes returns about what a partition with this config charges for rowCount rows. cellLimit is
// its GetCellLimit, which never decreases.
func (c *Config) EstimateBytes(rowCount, cellLimit int, columns []tags.Column) int64 {
	cellCount := computeMaxCells(rowCount)
	positionCount := rowCount + cellCount*blockRows/3
	cellCount = max(cellCount, cellLimit)
	size := memory.EstimateArrayBytes(int64(cellCount*vector.GetPaddedLength(c.Dimensions))) +
		estimateRecordTableBytes(c.Dimensions, cellCount) +
		memory.EstimatePackedBytes(rowCount, uint32(c.getMaxPositions())) + itemlog.EstimateChangeSetBytes(rowCount) +
		memory.EstimatePackedBytes(positionCount, uint32(c.MaxRows)) +
		estimateRecordTableBytes(c.Dimensions, positionCount) +
		memory.EstimateArrayBytes(int64(4*positionCount/blockRows))
	for _, column := range columns {
		size += estimateColumnBytes(column, positionCount, cellCount, c.getSummaryBuckets())
	}
	return size
}

// New returns an empty partition without columns. sampleRows, which is not empty, gives it an origin and a unit.
func New(config Config, sampleRows []uint32) (*Partition, error) {
	return newInSpace(config, fitSpace(config.Metric, config.decodeSample(sampleRows)))
}

func newInSpace(config Config, space *space) (*Partition, error) {
	p := &Partition{config: config, space: space, recordBytes: getRecordBytes(config.Dimensions), saved: &Logs{}}
	budget, maxCells, maxPositions := config.Budget, computeMaxCells(config.MaxRows), config.getMaxPositions()
	var errs [7]error
	p.centroidComponents, errs[0] = memory.NewArray[byte](budget, maxCells*space.getLength())
	errs[1] = p.centroidRecords.initialize(budget, config.Dimensions, maxCells)
	p.positions, errs[2] = memory.NewPackedArray(budget, config.MaxRows, uint32(maxPositions))
	p.rows, errs[3] = memory.NewPackedArray(budget, maxPositions, uint32(config.MaxRows))
	errs[4] = p.records.initialize(budget, config.Dimensions, maxPositions)
	p.owners, errs[5] = memory.NewArray[uint32](budget, maxPositions/blockRows)
	errs[6] = p.changedRows.Initialize(budget, config.MaxRows)
	if err := errors.Join(errs[:]...); err != nil {
		p.Close()
		return nil, err
	}
	p.SetWorkerPool(concurrent.NewWorkerPool(1))
	return p, nil
}

// Close releases the partition's memory. Closing a nil partition does nothing.
func (p *Partition) Close() {
	if p == nil {
		return
	}
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	p.isClosed = true
	p.centroidComponents.Close()
	p.centroidRecords.close()
	p.positions.Close()
	p.rows.Close()
	p.records.close()
	p.owners.Close()
	p.changedRows.Close()
	for _, c := range p.columns {
		c.close()
	}
}

// GetRowCount returns the number of rows that are in a cell.
func (p *Partition) GetRowCount() int { return p.rowCount }

// GetCellCount returns the number of cells in use.
func (p *Partition) GetCellCount() int { return len(p.cells) - len(p.freeCells) }

// GetCellLimit returns a number above that of every cell.
func (p *Partition) GetCellLimit() int { return len(p.cells) }

// GetCell returns the cell of row, or NoCell.
func (p *Partition) GetCell(row uint32) uint32 {
	position, exists := p.findPosition(row)
	if !exists {
		return NoCell
	}
	return p.owners.Items[position/blockRows]
}

func (p *Partition) findPosition(row uint32) (position uint32, exists bool) {
	if int(row) >= p.rowLimit {
		return 0, false
	}
	link := p.positions.Get(row)
	return link - 1, link != 0
}

func (p *Partition) getCentroidComponents(id uint32) []byte {
	length := p.space.getLength()
	return p.centroidComponents.Items[int(id)*length:][:length]
}

func (c *cell) getPosition(index int32) uint32 {
	return c.blocks[index/blockRows]*blockRows + uint32(index%blockRows)
}

func (p *Partition) listRows(id uint32) []uint32 {
	c := &p.cells[id]
	rows := make([]uint32, c.rowCount)
	for i := range c.rowCount {
		rows[i] = p.rows.Get(c.getPosition(i))
	}
	return rows
}

// growCells makes the first cellCount cells accessible. The new ones are unused.
func (p *Partition) growCells(cellCount int) error {
	err := errors.Join(p.centroidComponents.Grow(cellCount*p.space.getLength()), p.centroidRecords.grow(cellCount))
	for _, c := range p.columns {
		err = errors.Join(err, c.grow(0, cellCount))
	}
	for err == nil && len(p.cells) < cellCount {
		p.freeCells, p.cells = append(p.freeCells, uint32(len(p.cells))), append(p.cells, cell{})
		p.meanScales, p.scaleRatios = append(p.meanScales, 0), append(p.scaleRatios, 0)
		p.maxErrors, p.scoreTerms = append(p.maxErrors, unknownError), append(p.scoreTerms, scoreTerms{})
	}
	return err
}

// addCell opens an empty cell around center.
func (p *Partition) addCell(center *point) (uint32, error) {
	if len(p.freeCells) == 0 {
		if err := p.growCells(len(p.cells) + 1); err != nil {
			return NoCell, err
		}
	}
	id := p.freeCells[len(p.freeCells)-1]
	p.freeCells = p.freeCells[:len(p.freeCells)-1]
	p.openCell(id, center)
	return id, nil
}

// openCell uses only the int8 approximation of center.
func (p *Partition) openCell(id uint32, center *point) {
	center.roundValues()
	center.isOutOfRange = false
	p.cells[id] = cell{centroid: centroid{center.step, center.squaredNorm, center.sumComponents()}, isOpen: true}
	p.cells[id].label = computeLabel(id, center)
	copy(p.getCentroidComponents(id), center.components)
	record := make([]byte, p.recordBytes)
	center.encode(record, centroid{}, center.components)
	p.centroidRecords.setRecord(id, record)
	p.summarizeScales(id)
	p.summarizeTags(id)
	p.enqueue(id)
}

// reserveBlock makes the next block need no memory.
func (p *Partition) reserveBlock() error {
	if p.blocks.GetFreeCount() > 0 {
		return nil
	}
	err := p.growBlocks(p.blocks.GetLimit() + 1)
	if err == nil {
		p.blocks.Release(p.blocks.Allocate())
	}
	return err
}

func (p *Partition) growBlocks(blockCount int) error {
	positionCount := blockCount * blockRows
	err := errors.Join(p.owners.Grow(blockCount), p.rows.Grow(positionCount), p.records.grow(positionCount))
	for _, c := range p.columns {
		err = errors.Join(err, c.grow(positionCount, 0))
	}
	return err
}

// moveRow stores row with its record at the end of a cell. The caller sets its tags.
// On an error nothing changes.
func (p *Partition) moveRow(row, id uint32, record []byte) error {
	c := &p.cells[id]
	if !c.isOpen {
		panic(fmt.Sprintf("row %d is assigned to cell %d, which is not open", row, id))
	}
	if int(row) >= p.rowLimit {
		if err := errors.Join(p.positions.Grow(int(row)+1), p.changedRows.Grow(int(row)+1)); err != nil {
			return err
		}
		for ; p.rowLimit <= int(row); p.rowLimit++ {
			p.changedRows.Add(uint32(p.rowLimit))
		}
	}
	if err := p.reserveBlock(); err != nil {
		return err
	}
	p.config.Host.RecordAssignment(row, p.Remove(row))
	if c.rowCount%blockRows == 0 {
		block := p.blocks.Allocate()
		p.owners.Items[block] = id
		c.blocks = append(c.blocks, block)
		p.layout.dueCount += sweptBlocksPerAllocation
		p.enqueue(id)
	}
	position := p.addPosition(c, row)
	p.records.setRecord(position, record)
	c.scales.addScale(p.records.getScale(position), 1)
	p.summarizeScales(id)
	p.setRow(position, row)
	p.changedRows.Add(row)
	return nil
}

func (p *Partition) setRow(position, row uint32) {
	p.rows.Set(position, row)
	p.positions.Set(row, position+1)
}

// copyPosition moves a row, with its record and its tags, within its cell.
func (p *Partition) copyPosition(from, to uint32) {
	p.records.copyRecord(from, to)
	p.setRow(to, p.rows.Get(from))
	for _, column := range p.columns {
		column.tags.Items[to] = column.tags.Items[from]
	}
}

// Remove takes row out of its cell, and reports whether it had one. It needs no memory.
func (p *Partition) Remove(row uint32) bool {
	position, exists := p.findPosition(row)
	if !exists {
		return false
	}
	id := p.owners.Items[position/blockRows]
	c := &p.cells[id]
	c.rowCount, p.rowCount = c.rowCount-1, p.rowCount-1
	c.scales.addScale(p.records.getScale(position), -1)
	p.summarizeScales(id)
	last := c.getPosition(c.rowCount)
	if position = p.removeFromPrefix(c, position); last != position {
		p.copyPosition(last, position)
	}
	p.positions.Set(row, 0)
	p.changedRows.Add(row)
	if c.rowCount%blockRows == 0 {
		p.blocks.Release(last / blockRows)
		c.blocks = c.blocks[:len(c.blocks)-1]
	}
	c.removedCount++
	p.countStaleTag(id)
	p.enqueue(id)
	return true
}
