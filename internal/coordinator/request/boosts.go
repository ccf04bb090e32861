package request

import (
	"math"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// parseBoosts counts the values of the boosts' filters together with those of filter.
func parseBoosts(schema *record.Schema, filter record.Filter, messages []*lagboundv1.Boost) (boosts boost.List, _ error) {
	if len(messages) > boost.MaxCount {
		return nil, newInvalidError("boosts has %d elements, above the limit of %d", len(messages), boost.MaxCount)
	}
	for i, message := range messages {
		parsed, err := parseBoost(schema, message)
		if err != nil {
			return nil, addParameter(err, "boosts[%d]", i)
		}
		boosts = append(boosts, parsed)
	}
	if count := countFilterValues(boosts.ListConditions()); count > 0 &&
		count+countFilterValues(filter) > record.MaxTotalFilterValues {
		return nil, newInvalidError("filter and boosts have %d values, above the limit of %d",
			count+countFilterValues(filter), record.MaxTotalFilterValues)
	}
	return boosts, nil
}

func parseBoost(schema *record.Schema, message *lagboundv1.Boost) (parsed boost.Boost, err error) {
	switch filter, decay, saturate := message.GetFilter(), message.GetDecay(), message.GetSaturate(); {
	case filter != nil && decay == nil && saturate == nil:
		parsed, err = parseFilterBoost(schema, filter.Conditions)
	case filter == nil && decay != nil && saturate == nil:
		parsed, err = parseDecay(schema, decay)
	case filter == nil && decay == nil && saturate != nil:
		parsed, err = parseSaturate(schema, saturate)
	default:
		return parsed, newInvalidError(" has none or several of filter, decay and saturate, expected exactly one")
	}
	switch parsed.Weight = message.GetWeight(); {
	case err != nil:
	case message.Weight == nil:
		err = newInvalidError(".weight is missing, expected a number above %d and at most %d", boost.MinWeight, boost.MaxWeight)
	case !(parsed.Weight > boost.MinWeight && parsed.Weight <= boost.MaxWeight):
		err = newInvalidError(".weight is %v, expected a number above %d and at most %d",
			parsed.Weight, boost.MinWeight, boost.MaxWeight)
	}
	return parsed, err
}

func parseFilterBoost(schema *record.Schema, conditions map[string]*lagboundv1.Condition) (boost.Boost, error) {
	if _, hasText := conditions[lagboundv1.TextKey]; hasText {
		return boost.Boost{}, newInvalidError(".filter has $text, which a boost does not take: expected conditions on fields")
	}
	filter, err := parseFilter(schema, conditions)
	if err != nil {
		return boost.Boost{}, addParameter(err, ".")
	}
	return boost.Boost{Kind: boost.Filter, Filter: filter}, nil
}

func parseDecay(schema *record.Schema, message *lagboundv1.Decay) (parsed boost.Boost, _ error) {
	field, err := findIndexedField(schema, ".decay.field", message.Field)
	if err != nil {
		return parsed, err
	}
	if !boost.HasDistance(field) {
		return parsed, newInvalidError(".decay.field names the %s field %q, expected one with a distance, "+
			"such as a timestamp, geo_point, int64 or float64", field.GetTypeName(), field.Name)
	}
	origin, err := fieldtype.Get(field).DecodeMessage(message.Origin, nil)
	if err != nil {
		return parsed, addParameter(err, ".decay.origin")
	}
	if origin.IsAbsent() {
		return parsed, newInvalidError(".decay.origin is missing, expected a value of the %s field %q",
			field.GetTypeName(), field.Name)
	}
	parsed = boost.Boost{
		Kind: boost.Decay, Field: field.ID, LogicalType: field.LogicalType, Origin: origin.Int64, Scale: message.HalfLife,
	}
	return parsed, validateScale(".decay.half_life", parsed.Scale)
}

func parseSaturate(schema *record.Schema, message *lagboundv1.Saturate) (parsed boost.Boost, _ error) {
	field, err := findIndexedField(schema, ".saturate.field", message.Field)
	if err != nil {
		return parsed, err
	}
	if fieldType := fieldtype.Get(field); fieldType != fieldtype.Int64 && fieldType != fieldtype.Float64 {
		return parsed, newInvalidError(".saturate.field names the %s field %q, expected an int64 or float64 field",
			field.GetTypeName(), field.Name)
	}
	parsed = boost.Boost{Kind: boost.Saturate, Field: field.ID, LogicalType: field.LogicalType, Scale: message.Midpoint}
	return parsed, validateScale(".saturate.midpoint", parsed.Scale)
}

func validateScale(parameter string, scale float64) error {
	if !(scale > 0) || math.IsInf(scale, 1) {
		return newInvalidError("%s is %v, expected a positive finite number", parameter, scale)
	}
	return nil
}
