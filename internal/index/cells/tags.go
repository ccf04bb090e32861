package cells

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// cellsPerWord cells share each word of a summary.
const cellsPerWord = 64

// Column describes the tags of one field.
type Column struct {
	// ID identifies the field. A new column has tag 0 in every row.
	ID uint32
	// IsSummarized lets a search skip the cells that lack a listed tag. It suits keywords.
	IsSummarized bool
}

// TagRange holds the tags from First to First+Span, inclusive and modulo 65,536.
type TagRange struct{ First, Span uint16 }

// Condition admits the rows whose tag in one column is in one of Ranges.
type Condition struct {
	ColumnID uint32
	Ranges   []TagRange
}

type column struct {
	Column
	// tags is indexed by position.
	tags *memory.Array[uint16]
	// summary has bucketCount words for each cellsPerWord cells. A cell's bit is set in the word of each
	// tag that it has, modulo bucketCount, and of some that it had.
	summary     *memory.Array[uint64]
	bucketCount int
}

// getSummaryBuckets returns a power of two near the largest cell that the budget allows.
func (c *Config) getSummaryBuckets() int {
	const minBytesPerRow = 200
	return 1 << bits.Len(uint(min(4095, computeSplitRows(int(c.Budget.Limit())/(minBytesPerRow+c.Dimensions)))))
}

func countSummaryWords(cellCount, bucketCount int) int {
	return (cellCount + cellsPerWord - 1) / cellsPerWord * bucketCount
}

func (c Column) estimateBytes(positionCount, cellCount, bucketCount int) int64 {
	size := memory.EstimateArrayBytes(2 * int64(positionCount))
	if c.IsSummarized {
		size += memory.EstimateArrayBytes(8 * int64(countSummaryWords(cellCount, bucketCount)))
	}
	return size
}

func (p *Partition) newColumn(description Column) (*column, error) {
	c := &column{Column: description}
	if c.IsSummarized {
		c.bucketCount = p.config.getSummaryBuckets()
	}
	var tagsErr, summaryErr error
	maxWords := countSummaryWords(computeMaxCells(p.config.MaxRows), c.bucketCount)
	c.tags, tagsErr = memory.NewArray[uint16](p.config.Budget, p.config.getMaxPositions())
	c.summary, summaryErr = memory.NewArray[uint64](p.config.Budget, max(1, maxWords))
	err := errors.Join(tagsErr, summaryErr)
	if err == nil {
		err = c.grow(p.blocks.GetLimit()*blockRows, len(p.cells))
	}
	for id := 0; err == nil && c.IsSummarized && id < len(p.cells); id += cellsPerWord {
		c.getSummaryWords(uint32(id))[0] = ^uint64(0)
	}
	return c, err
}

func (c *column) grow(positionCount, cellCount int) error {
	return errors.Join(c.tags.Grow(positionCount), c.summary.Grow(countSummaryWords(cellCount, c.bucketCount)))
}

func (c *column) close() {
	c.tags.Close()
	c.summary.Close()
}

func (c *column) getSummaryWords(id uint32) []uint64 {
	return c.summary.Items[int(id/cellsPerWord)*c.bucketCount:][:c.bucketCount]
}

func (c *column) setTag(id, position uint32, tag uint16) {
	c.tags.Items[position] = tag
	if c.IsSummarized {
		c.getSummaryWords(id)[int(tag)&(c.bucketCount-1)] |= 1 << (id % cellsPerWord)
	}
}

// selectCells returns those of candidates, a set of the cells from firstID on, that may have a tag in ranges.
func (c *column) selectCells(firstID uint32, candidates uint64, ranges []TagRange) uint64 {
	if !c.IsSummarized {
		return candidates
	}
	words, remaining := c.getSummaryWords(firstID), candidates
	for _, r := range ranges {
		for offset := range min(int(r.Span)+1, len(words)) {
			remaining &^= words[(int(r.First)+offset)&(len(words)-1)]
			if remaining == 0 {
				return candidates
			}
		}
	}
	return candidates &^ remaining
}

func (p *Partition) findColumn(id uint32) *column {
	for _, c := range p.columns {
		if c.ID == id {
			return c
		}
	}
	return nil
}

// SetColumns keeps the given columns, in the order of Host.GatherTags, adds the missing ones and frees the others.
// After an error the partition must be closed.
func (p *Partition) SetColumns(descriptions []Column) (err error) {
	columns := make([]*column, len(descriptions))
	for i, description := range descriptions {
		columns[i] = p.findColumn(description.ID)
		if columns[i] == nil || columns[i].Column != description {
			var columnErr error
			columns[i], columnErr = p.newColumn(description)
			err = errors.Join(err, columnErr)
		}
	}
	for _, c := range p.columns {
		if !slices.Contains(columns, c) {
			c.close()
		}
	}
	p.columns = columns
	return err
}

// UpdateTags reads the tags of row again, if it is in a cell.
func (p *Partition) UpdateTags(row uint32) {
	position, exists := p.findPosition(row)
	if !exists {
		return
	}
	id, b := p.owners.Items[position/blockRows], &p.batch
	b.positions[0] = row
	for i, c := range p.columns {
		p.config.Host.GatherTags(i, b.positions[:1], b.tags[:1])
		if c.IsSummarized && c.tags.Items[position] == b.tags[0] {
			continue
		}
		c.setTag(id, position, b.tags[0])
		if c.IsSummarized {
			p.countStaleTag(id)
		}
	}
}

// countStaleTag computes a cell's summaries again once a third of the tags in them may be stale.
func (p *Partition) countStaleTag(id uint32) {
	c := &p.cells[id]
	c.staleTagCount++
	if c.isOpen && c.staleTagCount > c.rowCount/2+blockRows {
		p.summarizeTags(id)
	}
}

func (p *Partition) summarizeTags(id uint32) {
	c := &p.cells[id]
	c.staleTagCount = 0
	for _, column := range p.columns {
		words := column.getSummaryWords(id)
		for i := range words {
			words[i] &^= 1 << (id % cellsPerWord)
		}
		for i := int32(0); column.IsSummarized && i < c.rowCount; i++ {
			position := c.getPosition(i)
			column.setTag(id, position, column.tags.Items[position])
		}
	}
}
