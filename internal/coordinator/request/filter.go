package request

import (
	"cmp"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// parseFilter returns a filter in canonical form: conditions by field ID, and
// value lists sorted. It omits "$text", for which there is parseTextFilter.
func parseFilter(schema *record.Schema, messages map[string]*lagboundv1.Condition) (record.Filter, error) {
	parser := filterParser{schema: schema}
	filter, err := parser.parseConjunction(messages)
	if err != nil {
		return nil, addParameter(err, "filter")
	}
	if valueCount := countFilterValues(filter); valueCount > record.MaxTotalFilterValues {
		return nil, newInvalidError("filter has %d values, above the limit of %d", valueCount, record.MaxTotalFilterValues)
	}
	return filter, nil
}

func countFilterValues(filter record.Filter) (count int) {
	filter.VisitConditions(func(condition *record.Condition) { count += condition.CountValues() })
	return count
}

// ParsePurgeFilter is like the filter of a query, but must exclude some possible record.
func ParsePurgeFilter(schema *record.Schema, messages map[string]*lagboundv1.Condition) (record.Filter, error) {
	if _, hasText := messages[lagboundv1.TextKey]; hasText {
		return nil, newInvalidError("filter has $text, which a purge or an update does not take, " +
			"because its corrections and synonyms can change: expected conditions on fields or $id")
	}
	filter, err := parseFilter(schema, messages)
	// A replica evaluates the filter again at each delete, without reading the record's text.
	filter.VisitConditions(func(condition *record.Condition) {
		if condition.Field == record.TextPresenceField {
			err = newInvalidError("filter names the text field %q, which a purge or an update does not take: "+
				"query the records, and write them by id", schema.Fields[condition.GetTextFieldID()].Name)
		}
	})
	switch {
	case err != nil || !isUnrestricted(filter):
		return filter, err
	case messages[lagboundv1.OrKey] != nil:
		return nil, newInvalidError("filter.$or has an empty alternative and would purge every record or update it, " +
			"expected at least 1 condition with a value in each")
	}
	return nil, newInvalidError(
		"filter is empty and would purge every record or update it, expected at least 1 condition with a value")
}

// isUnrestricted reports whether filter matches every record for lack of values.
func isUnrestricted(filter record.Filter) bool {
	return !slices.ContainsFunc(filter, func(c record.Condition) bool {
		if c.Field == record.OrField {
			return !slices.ContainsFunc(c.Alternatives, isUnrestricted)
		}
		return c.HasExists || len(c.NotIn) > 0 || !c.Matches(record.Value{})
	})
}

// filterParser parses one filter. The caller of a method names the parameter with addParameter.
type filterParser struct {
	schema           *record.Schema
	alternativeCount int
}

func (p *filterParser) parseConjunction(messages map[string]*lagboundv1.Condition) (record.Filter, error) {
	filter := make(record.Filter, 0, min(len(messages), len(p.schema.Fields)))
	for name, message := range messages {
		if name == lagboundv1.ReleaseKey || name == lagboundv1.TextKey {
			continue
		}
		condition, err := p.parseEntry(name, message)
		if err != nil {
			return nil, err
		}
		filter = append(filter, condition)
	}
	slices.SortFunc(filter, func(a, b record.Condition) int {
		// Only the conditions on text fields share a Field.
		return cmp.Or(cmp.Compare(a.Field, b.Field), cmp.Compare(a.GetTextFieldID(), b.GetTextFieldID()))
	})
	return filter, nil
}

func (p *filterParser) parseEntry(name string, message *lagboundv1.Condition) (condition record.Condition, err error) {
	switch name {
	case lagboundv1.OrKey:
		condition, err = p.parseDisjunction(message)
	case lagboundv1.EmbeddingKey:
		condition, err = parseEmbeddingCondition(p.schema, message)
	case lagboundv1.IDKey:
		condition, err = parseCondition(idField, message)
	default:
		if field, _ := p.schema.FindField(name); field.LogicalType == record.Text {
			condition, err = parseTextPresence(p.schema, field, message)
			break
		}
		field, lookupError := findIndexedField(p.schema, "", name)
		if lookupError != nil {
			return condition, lookupError
		}
		condition, err = parseCondition(field, message)
	}
	if err != nil {
		return condition, addParameter(err, ".%s", name)
	}
	return condition, nil
}

func (p *filterParser) parseDisjunction(message *lagboundv1.Condition) (record.Condition, error) {
	condition := record.Condition{Field: record.OrField}
	if len(message.GetAnyOf()) == 0 {
		return condition, newInvalidError(" has no alternative, expected 1 to %d filters", record.MaxAlternatives)
	}
	if err := checkOperators(message, anyOfOperator, "a disjunction"); err != nil {
		return condition, err
	}
	p.alternativeCount += len(message.AnyOf)
	if p.alternativeCount > record.MaxAlternatives {
		return condition, newInvalidError(" gives the filter %d alternatives, above the limit of %d",
			p.alternativeCount, record.MaxAlternatives)
	}
	for i, alternative := range message.AnyOf {
		if _, hasText := alternative.GetConditions()[lagboundv1.TextKey]; hasText {
			return condition, newInvalidError("[%d] has $text, expected it only at the top level of the filter", i)
		}
		filter, err := p.parseConjunction(alternative.GetConditions())
		if err != nil {
			return condition, addParameter(err, "[%d]", i)
		}
		condition.Alternatives = append(condition.Alternatives, filter)
	}
	return condition, nil
}
