package cells

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// cellsPerWord cells share each word of a summary.
const cellsPerWord = 64

type column struct {
	tags.Column
	// tags is indexed by position.
	tags *memory.Array[uint16]
	// summary has bucketCount words for each cellsPerWord cells. A cell's bit is set in the word of each
	// tag that it has, modulo bucketCount, and of some that it had.
	summary     *memory.Array[uint64]
	bucketCount int
	// summaryTags is the scratch memory of listSummaryTags.
	summaryTags []uint16
}

// getSummaryBuckets returns a power of two near the largest cell that the budget allows.
func (c *Config) getSummaryBuckets() int {
	const minBytesPerRow = 200
	return 1 << bits.Len(uint(min(4095, computeSplitRows(int(c.Budget.Limit())/(minBytesPerRow+c.Dimensions)))))
}

func countSummaryWords(cellCount, bucketCount int) int {
	return (cellCount + cellsPerWord - 1) / cellsPerWord * bucketCount
}

func (c *column) isInMask(columnMask uint64) bool { return columnMask>>(c.ID%64)&1 != 0 }

func estimateColumnBytes(c tags.Column, positionCount, cellCount, bucketCount int) int64 {
	size := memory.EstimateArrayBytes(2 * int64(positionCount))
	if c.IsSummarized {
		size += memory.EstimateArrayBytes(8 * int64(countSummaryWords(cellCount, bucketCount)))
	}
	return size
}

func (p *Partition) newColumn(description tags.Column) (*column, error) {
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

// setTag sets the tag of a row of the cell with id, and reports whether the cell's summary has grown.
func (p *Partition) setTag(columnIndex int, id, position uint32, tag uint16) (hasGrown bool) {
	c := p.columns[columnIndex]
	c.tags.Items[position] = tag
	if !c.IsSummarized {
		return false
	}
	words, bit, oldWords := c.getSummaryWords(id), uint64(1)<<(id%cellsPerWord), ^uint64(0)
	for _, tag := range p.listSummaryTags(&c.summaryTags, columnIndex, position) {
		word := &words[int(tag)&(c.bucketCount-1)]
		*word, oldWords = *word|bit, oldWords&*word
	}
	return oldWords&bit == 0
}

// listSummaryTags returns what the row at position adds to a summary. The result is valid until the next call.
func (p *Partition) listSummaryTags(buffer *[]uint16, columnIndex int, position uint32) []uint16 {
	c := p.columns[columnIndex]
	if !c.HasElements {
		return c.tags.Items[position:][:1]
	}
	*buffer = p.config.Host.AppendElementTags((*buffer)[:0], columnIndex, p.rows.Get(position))
	return *buffer
}

// selectCells returns those of candidates, a set of the cells from firstID on, that may have a tag in ranges.
func (c *column) selectCells(firstID uint32, candidates uint64, ranges []tags.Range) uint64 {
	if !c.IsSummarized {
		return candidates
	}
	words, remaining := c.getSummaryWords(firstID), candidates
	for _, r := range ranges {
		if int(r.Span) >= len(words) {
			return candidates
		}
		for offset := range int(r.Span) + 1 {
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
func (p *Partition) SetColumns(descriptions []tags.Column) (err error) {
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

// UpdateTags reads the tags of row again, if it is in a cell. columnMask has a bit for the ID, modulo 64, of
// each column whose tag may have changed.
func (p *Partition) UpdateTags(row uint32, columnMask uint64) {
	position, exists := p.findPosition(row)
	if !exists {
		return
	}
	id, b := p.owners.Items[position/blockRows], &p.batch
	b.positions[0] = row
	for i, c := range p.columns {
		if !c.isInMask(columnMask) {
			continue
		}
		p.config.Host.GatherTags(i, b.positions[:1], b.tags[:1])
		isChanged := c.tags.Items[position] != b.tags[0]
		if !isChanged && !c.HasElements {
			continue
		}
		if hasGrown := p.setTag(i, id, position, b.tags[0]); hasGrown || isChanged && c.IsSummarized {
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
	for columnIndex, column := range p.columns {
		words := column.getSummaryWords(id)
		for i := range words {
			words[i] &^= 1 << (id % cellsPerWord)
		}
		for i := int32(0); column.IsSummarized && i < c.rowCount; i++ {
			position := c.getPosition(i)
			p.setTag(columnIndex, id, position, column.tags.Items[position])
		}
	}
}
