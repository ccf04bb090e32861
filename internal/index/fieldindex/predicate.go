package fieldindex

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// predicate is one compiled condition: a *valuePredicate, *listPredicate, *keyPredicate, *partPredicate,
// *circlePredicate or *disjunction. The methods that take rows are called through type switches, so that those rows can
// stay on the stack.
type predicate interface {
	// refresh follows the changes of the table since the last call.
	refresh()
	buildTerm() term
	// countByRank returns the exact number of matches, if the counts in an ordered index give it.
	countByRank() (count int, ok bool)
	getScanCost() scanCost
	// appendTagConditions appends conditions that the tags of every present match satisfy.
	appendTagConditions([]tags.Condition) []tags.Condition
}

// conjunction matches the rows that match all its predicates.
type conjunction []predicate

func (m *Matcher) compileFilter(filter record.Filter) (conjunction, error) {
	predicates := make(conjunction, len(filter))
	for i := range filter {
		var err error
		predicates[i], err = m.compileCondition(&filter[i])
		if err != nil {
			return nil, err
		}
	}
	return predicates, nil
}

func (m *Matcher) compileCondition(condition *record.Condition) (predicate, error) {
	switch condition.Field {
	case record.KeyField:
		p, err := newKeyPredicate(m.table, condition)
		if err == nil && condition.HasIn {
			m.namedKeys = append(m.namedKeys, p.keys...)
		}
		return p, err
	case record.EmbeddingField, record.TextPresenceField:
		return m.newPartPredicate(condition)
	case record.OrField:
		d := &disjunction{table: m.table}
		for _, filter := range condition.Alternatives {
			alternative, err := m.compileFilter(filter)
			if err != nil {
				return nil, err
			}
			d.alternatives = append(d.alternatives, alternative)
		}
		return d, nil
	}
	c, err := m.requireColumn(condition.Field)
	switch {
	case err != nil:
		return nil, err
	case condition.Within != nil:
		return compileWithin(c, condition)
	case c.lists != nil:
		return newListPredicate(c, condition)
	default:
		return newValuePredicate(c, condition, &m.memberBitmapCount)
	}
}

func (c conjunction) refresh() {
	for _, p := range c {
		p.refresh()
	}
}

// compactRows moves the rows that match, in order, to the front, and returns their number.
// It does not test satisfied, which may be nil.
func (c conjunction) compactRows(rows []uint32, satisfied predicate) int {
	count := len(rows)
	for _, p := range c {
		if p == satisfied {
			continue
		}
		switch p := p.(type) {
		case *valuePredicate:
			count = len(p.filter(rows[:count]))
		case *listPredicate:
			count = len(p.filter(rows[:count]))
		case *keyPredicate:
			count = len(p.filter(rows[:count]))
		case *circlePredicate:
			count = len(p.filter(rows[:count]))
		case *partPredicate:
			count = len(p.filter(rows[:count]))
		case *disjunction:
			count = len(p.filter(rows[:count]))
		}
	}
	return count
}

// narrowSelection removes rows that do not match from selected, which begins at row start. It leaves
// some for a predicate whose scan has a cost per row.
func (c conjunction) narrowSelection(selected *rowSelection, start int) {
	for _, p := range c {
		switch p := p.(type) {
		case *valuePredicate:
			p.narrowSelection(selected, start)
		case *listPredicate:
			p.narrowSelection(selected, start)
		case *circlePredicate:
			p.narrowSelection(selected, start)
		case *disjunction:
			p.narrowSelection(selected, start)
		}
	}
}

func (c conjunction) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	for _, p := range c {
		conditions = p.appendTagConditions(conditions)
	}
	return conditions
}

func (c conjunction) findValuePredicate(target *column) *valuePredicate {
	for _, p := range c {
		if p, isValuePredicate := p.(*valuePredicate); isValuePredicate && p.column == target {
			return p
		}
	}
	return nil
}
