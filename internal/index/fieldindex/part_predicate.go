package fieldindex

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// partSampleCount rows give the estimate of a partPredicate's matches.
const partSampleCount = 256

// PartColumn says which rows have a part of the records that is indexed outside the table.
// It changes only together with the table.
type PartColumn interface {
	HasValue(row uint32) bool
	// IsDropped says that HasValue must no longer be called after the table's next change.
	IsDropped() bool
}

// SetPartColumns sets the function that returns the column for a condition on a part, or nil if there is none.
func (t *Table) SetPartColumns(find func(*record.Condition) PartColumn) { t.findPartColumn = find }

// partPredicate is a condition on the presence of an embedding or a text.
type partPredicate struct {
	table  *Table
	column PartColumn
	exists bool
}

func (m *Matcher) newPartPredicate(condition *record.Condition) (*partPredicate, error) {
	p := &partPredicate{table: m.table, exists: condition.Exists}
	if m.table.findPartColumn != nil {
		p.column = m.table.findPartColumn(condition)
	}
	if p.column == nil {
		return nil, fmt.Errorf("%w: the index of an embedding or a text is being built on this node, or was dropped", ErrNotIndexed)
	}
	m.requiredParts = append(m.requiredParts, p.column)
	return p, nil
}

func (p *partPredicate) refresh() {}

func (p *partPredicate) filter(rows []uint32) []uint32 {
	count := 0
	for _, row := range rows {
		rows[count] = row
		count += convertToInt(p.column.HasValue(row) == p.exists)
	}
	return rows[:count]
}

func (p *partPredicate) getScanCost() scanCost { return scanCost{perRow: rowFilterCost} }

func (p *partPredicate) buildTerm() term {
	rowLimit, sampleCount, matchCount := p.table.GetRowLimit(), 1, 1
	for row := 0; row < rowLimit; row += rowLimit/partSampleCount + 1 {
		if p.table.IsLive(uint32(row)) {
			sampleCount++
			matchCount += convertToInt(p.column.HasValue(uint32(row)) == p.exists)
		}
	}
	return term{predicate: p, rowCount: p.table.GetRowCount() * matchCount / sampleCount, isPartial: true}
}

func (p *partPredicate) countByRank() (count int, ok bool) { return 0, false }

func (p *partPredicate) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	return conditions
}
