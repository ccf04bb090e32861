package fieldindex

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// FacetBatchSize is the number of rows that are counted, or prefetched, at a time.
	FacetBatchSize = rowsPerWord
	// counterBytes covers the buffers of a FacetCounter.
	counterBytes = 32 << 10
	// keywordCountBytes covers one unit of Facet.Limit: two buffered values with their text, and one result.
	keywordCountBytes = 2*(record.MaxKeywordBytes+48) + 24
)

// Facet says how to count one field. It has Boundaries for an int64 field, and otherwise a Limit or Values.
type Facet struct {
	Field record.FieldID
	// Boundaries ascend. Each ends one range and starts the next.
	Boundaries []int64
	// Limit asks for the most frequent keywords.
	Limit int
	// Values asks for the counts of distinct keywords.
	Values []string
	// partition selects the keywords that are counted.
	partition idPartition
}

// FacetCounts is the result of a Facet.
type FacetCounts struct {
	// Counts has an element for each range or value.
	Counts []uint32
	// Values is set for a Limit, by falling count and then bytewise.
	Values []string
}

// FacetCounter counts the values of one field. The table may change between its calls, each of which
// requires that its Matcher is up to date.
type FacetCounter interface {
	// PrefetchRows starts to load the values of rows.
	PrefetchRows(rows []uint32)
	// CountRows counts the current values of 1 to FacetBatchSize distinct live rows.
	CountRows(rows []uint32)
	// CountSelection is CountRows for many close rows, which are given in both forms.
	CountSelection(selection *Selection, rows []uint32)
	// SelectCounts follows the last rows. It does a bounded part of the work, and is repeated until it is done.
	SelectCounts() (_ FacetCounts, isDone bool)
}

// NewFacetCounter returns a counter for facet, which it retains.
func (m *Matcher) NewFacetCounter(facet *Facet) (FacetCounter, error) {
	c, err := m.requireColumn(facet.Field)
	if err != nil {
		return nil, err
	}
	if (c.field.Type == record.Int64) != (len(facet.Boundaries) > 0) {
		return nil, fmt.Errorf("the facet of the %s field %q has %d boundaries",
			c.field.Type, c.field.Name, len(facet.Boundaries))
	}
	if c.field.Type == record.Int64 {
		return newRangeCounter(c, facet.Boundaries), nil
	}
	return newKeywordCounter(c, facet), nil
}

// EstimateFacetBytes returns an upper estimate of the Go heap that the counter of facet holds.
func (t *Table) EstimateFacetBytes(facet *Facet) int {
	size := counterBytes + facet.Limit*keywordCountBytes + 16*(len(facet.Values)+len(facet.Boundaries))
	if c, err := t.findColumn(facet.Field); err == nil && c.dictionary != nil {
		idLimit := facet.partition.getLocalLimit(t.cells.GetLimit())
		size += estimateIDCountsBytes(c.index.entryCount, min(c.dictionary.keywordCount, idLimit), idLimit)
	}
	return size
}

// rangeCounter counts the integers in consecutive ranges.
type rangeCounter struct {
	column *column
	// countsFrom[i] is the number of codes that are at least starts[i]. No start is 0, the code of an absent value.
	starts     []uint64
	countsFrom []uint32
	// minimumCount rows have math.MinInt64, whose code is 0 too. They belong to the range at minimumIndex.
	minimumCount uint32
	minimumIndex int
}

func newRangeCounter(c *column, boundaries []int64) *rangeCounter {
	r := &rangeCounter{
		column: c, starts: []uint64{1}, countsFrom: make([]uint32, len(boundaries)+2),
		minimumIndex: convertToInt(boundaries[0] == math.MinInt64),
	}
	for _, boundary := range boundaries {
		r.starts = append(r.starts, max(1, encodeInt64(boundary)))
	}
	return r
}

func (r *rangeCounter) PrefetchRows(rows []uint32) {
	vector.PrefetchRows(r.column.codes.Items, 1, rows)
}

func (r *rangeCounter) CountRows(rows []uint32) {
	var codes [FacetBatchSize]uint64
	r.column.gatherCodes(rows, codes[:])
	for i, first := range r.starts {
		var words [1]uint64
		markRange64(words[:], codes[:], first, math.MaxUint64-first)
		r.countsFrom[i] += uint32(bits.OnesCount64(words[0]))
	}
	if r.column.usesMinimumRows {
		for _, row := range rows {
			r.minimumCount += uint32(convertToInt(r.column.minimumRows.contains(row)))
		}
	}
}

func (r *rangeCounter) CountSelection(selection *Selection, _ []uint32) {
	for i, first := range r.starts {
		var marked rowSelection
		markRange64(marked[:], r.column.codes.Items[selection.Start:], first, math.MaxUint64-first)
		r.countsFrom[i] += countCommonBits(selection.words[:], marked[:])
	}
	if r.column.usesMinimumRows {
		r.minimumCount += countCommonBits(selection.words[:], r.column.minimumRows.array.Items[selection.Start/rowsPerWord:])
	}
}

func (r *rangeCounter) SelectCounts() (_ FacetCounts, isDone bool) {
	counts := make([]uint32, len(r.starts))
	for i := range counts {
		counts[i] = r.countsFrom[i] - r.countsFrom[i+1]
	}
	counts[r.minimumIndex] += r.minimumCount
	return FacetCounts{Counts: counts}, true
}
