package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// newListConfig adds sizesField, most of whose keywords get a bitmap, and tagsField, which has thousands.
func newListConfig(t testing.TB, dimensions int, budgetBytes int64) Config {
	config := newConfig(t, dimensions, budgetBytes)
	for _, name := range []string{"sizes", "tags"} {
		require.NoError(t, config.Schema.AddField(name, record.KeywordList.String()))
	}
	return config
}

// generateOperand returns a value for a condition on field, or an element for its list.
func (m *model) generateOperand(field record.FieldID) record.Value {
	switch field {
	case record.KeyField:
		return record.NewKeyValue(getKey(m.IntN(m.keyCount)))
	case sizesField:
		return record.NewKeyword(fmt.Sprint(m.IntN(1 + m.IntN(36))))
	default:
		return m.generateValue(field)
	}
}

// generateList may repeat keywords.
func (m *model) generateList(field record.FieldID) record.Value {
	elements := make([]string, []int{0, 1, 2, 3, 7}[m.IntN(5)])
	if m.IntN(50) == 0 {
		elements = make([]string, record.MaxListLength)
	}
	for i := range elements {
		elements[i] = string(m.generateOperand(field).Keyword)
	}
	return record.NewKeywordList(elements...)
}

func (m *model) generateValues(field record.FieldID) []record.Value {
	values := make([]record.Value, []int{0, 1, 1, 2, 3, 60}[m.IntN(6)])
	for i := range values {
		values[i] = m.generateOperand(field)
	}
	slices.SortFunc(values, record.Value.Compare)
	return slices.CompactFunc(values, func(a, b record.Value) bool { return a.Compare(b) == 0 })
}

// generateFilter returns a filter for use inside depth disjunctions.
func (m *model) generateFilter(depth int) (filter record.Filter) {
	fields := []record.FieldID{record.KeyField}
	for _, field := range m.schema.Fields {
		fields = append(fields, field.ID)
	}
	conditionCount := m.IntN(3)
	if depth < 2 && m.IntN(4+4*depth) == 0 {
		filter, conditionCount = append(filter, m.generateDisjunction(depth)), m.IntN(2)
	} else if depth > 0 && m.IntN(10) > 0 {
		conditionCount = max(1, conditionCount)
	}
	for _, i := range m.Perm(len(fields))[:conditionCount] {
		filter = append(filter, m.generateCondition(fields[i]))
	}
	return filter
}

func (m *model) generateDisjunction(depth int) record.Condition {
	condition := record.Condition{Field: record.OrField, Alternatives: make([]record.Filter, []int{0, 1, 2, 2, 3, 5}[m.IntN(6)])}
	hasOneField, field := m.IntN(3) == 0, record.FieldID(m.IntN(len(m.schema.Fields)))
	for i := range condition.Alternatives {
		if hasOneField {
			condition.Alternatives[i] = record.Filter{m.generateCondition(field)}
		} else {
			condition.Alternatives[i] = m.generateFilter(depth + 1)
		}
	}
	return condition
}

func (m *model) generateCondition(field record.FieldID) record.Condition {
	condition := record.Condition{Field: field, HasIn: m.IntN(3) == 0 || field >= sizesField && m.IntN(3) == 0}
	if condition.HasIn {
		condition.In = m.generateValues(field)
	}
	if m.IntN(3) == 0 {
		condition.NotIn = m.generateValues(field)
	}
	if field == record.KeyField {
		return condition
	}
	condition.HasExists, condition.Exists = m.IntN(5) == 0, m.IntN(2) == 0
	if field >= sizesField && m.IntN(3) == 0 {
		condition.All = m.generateValues(field)
	}
	for _, bound := range []*record.Bound{&condition.Lower, &condition.Upper} {
		if field < sizesField && m.IntN(3) == 0 {
			*bound = record.Bound{Value: m.generateValue(field), Inclusive: m.IntN(2) == 0}
		}
	}
	return condition
}
