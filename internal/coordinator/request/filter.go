package request

import (
	"cmp"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// parseFilter returns a filter in canonical form: conditions by field ID, and
// value lists sorted.
func parseFilter(schema *record.Schema, messages map[string]*lagboundv1.Condition) (record.Filter, error) {
	filter := make(record.Filter, 0, min(len(messages), len(schema.Fields)))
	for name, message := range messages {
		field, err := findIndexedField(schema, "filter", name)
		if err != nil {
			return nil, err
		}
		condition, err := parseCondition(field, message)
		if err != nil {
			return nil, addParameter(err, "filter.%s", name)
		}
		filter = append(filter, condition)
	}
	slices.SortFunc(filter, func(a, b record.Condition) int { return cmp.Compare(a.Field, b.Field) })
	return filter, nil
}

// ParsePurgeFilter is like the filter of a query, but must restrict a field.
func ParsePurgeFilter(schema *record.Schema, messages map[string]*lagboundv1.Condition) (record.Filter, error) {
	filter, err := parseFilter(schema, messages)
	if err != nil {
		return nil, err
	}
	for _, condition := range filter {
		if len(condition.NotIn) > 0 || !condition.Matches(record.Value{}) {
			return filter, nil
		}
	}
	return nil, newInvalidError("filter is empty and would purge every record, expected at least 1 condition with a value")
}

func parseCondition(field record.Field, message *lagboundv1.Condition) (record.Condition, error) {
	condition := record.Condition{Field: field.ID, HasIn: message.GetIn() != nil}
	var err error
	if condition.In, err = parseValueList(field, ".in", message.GetIn()); err != nil {
		return condition, err
	}
	if condition.NotIn, err = parseValueList(field, ".not_in", message.GetNotIn()); err != nil {
		return condition, err
	}
	hasOperator := condition.HasIn || message.GetNotIn() != nil
	operators := [...]string{"", ".gt", ".gte", ".lt", ".lte"}
	for i, operand := range [...]*lagboundv1.Value{message.GetEq(), message.GetGt(), message.GetGte(), message.GetLt(), message.GetLte()} {
		if operand == nil {
			continue
		}
		hasOperator = true
		value, err := parseOperand(field, operand)
		if err != nil {
			return condition, addParameter(err, "%s", operators[i])
		}
		switch operator := operators[i]; operator {
		case ".gt", ".gte":
			tightenBound(&condition.Lower, record.Bound{Value: value, Inclusive: operator == ".gte"}, 1)
		case ".lt", ".lte":
			tightenBound(&condition.Upper, record.Bound{Value: value, Inclusive: operator == ".lte"}, -1)
		default:
			matches := condition.Matches(value)
			condition.HasIn, condition.In = true, nil
			if matches {
				condition.In = []record.Value{value}
			}
		}
	}
	if !hasOperator {
		return condition, newInvalidError(" has no operator, expected a value or one of in, not_in, gt, gte, lt, lte")
	}
	return condition, nil
}

// tightenBound replaces an open bound, or one that candidate's value is on the
// sign side of. Exclusive bounds are parsed first, so they win ties.
func tightenBound(bound *record.Bound, candidate record.Bound, sign int) {
	if bound.Value.Type == record.Null || candidate.Value.Compare(bound.Value) == sign {
		*bound = candidate
	}
}

func parseOperand(field record.Field, message *lagboundv1.Value) (record.Value, error) {
	value, err := parseValue(field, message, nil)
	if err == nil && value.Type == record.Null {
		err = newInvalidError(" is null, expected a value of type %s", field.Type)
	}
	return value, err
}

func parseValueList(field record.Field, operator string, list *lagboundv1.ValueList) ([]record.Value, error) {
	if list == nil {
		return nil, nil
	}
	if len(list.Values) > record.MaxFilterValues {
		return nil, newInvalidError("%s has %d values, above the limit of %d", operator, len(list.Values), record.MaxFilterValues)
	}
	values := make([]record.Value, len(list.Values))
	for i, message := range list.Values {
		var err error
		if values[i], err = parseOperand(field, message); err != nil {
			return nil, addParameter(err, "%s[%d]", operator, i)
		}
	}
	slices.SortFunc(values, record.Value.Compare)
	return slices.CompactFunc(values, func(a, b record.Value) bool { return a.Compare(b) == 0 }), nil
}
