package request

import (
	"math"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
)

// operatorSet has a bit for each of operatorNames.
type operatorSet uint16

const (
	eqOperator operatorSet = 1 << iota
	inOperator
	notInOperator
	gtOperator
	gteOperator
	ltOperator
	lteOperator
	allOperator
	existsOperator
	anyOfOperator
	nameOperator
	textOperator
	withinOperator

	idOperators     = eqOperator | inOperator | notInOperator
	boolOperators   = idOperators | existsOperator
	pointOperators  = withinOperator | existsOperator
	listOperators   = idOperators | allOperator | existsOperator
	scalarOperators = idOperators | gtOperator | gteOperator | ltOperator | lteOperator | existsOperator
)

var operatorNames = [...]string{
	"a value", "in", "not_in", "gt", "gte", "lt", "lte", "all", "exists", "any_of", "name", "text", "within",
}

// idField stands for the id in a condition.
var idField = record.Field{ID: record.KeyField, Type: record.Keyword}

func collectOperators(message *lagboundv1.Condition) (set operatorSet) {
	if message == nil {
		return 0
	}
	for i, isSet := range [len(operatorNames)]bool{
		message.Eq != nil, message.In != nil, message.NotIn != nil, message.Gt != nil, message.Gte != nil,
		message.Lt != nil, message.Lte != nil, message.All != nil, message.Exists != nil, len(message.AnyOf) > 0,
		message.Name != "", message.Text != nil, message.Within != nil,
	} {
		if isSet {
			set |= 1 << i
		}
	}
	return set
}

func (s operatorSet) String() string {
	var names []string
	for i, name := range operatorNames {
		if s&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// checkOperators requires at least one operator, and only allowed ones. target describes what they restrict.
func checkOperators(message *lagboundv1.Condition, allowed operatorSet, target string) error {
	switch operators := collectOperators(message); {
	case operators == 0:
		return newInvalidError(" has no operator, expected one of: %s", allowed)
	case operators&^allowed != 0:
		return newInvalidError(" has %s, which %s does not support, expected one of: %s", operators&^allowed, target, allowed)
	}
	return nil
}

func checkFieldOperators(field record.Field, message *lagboundv1.Condition) error {
	switch {
	case field.ID == record.KeyField:
		return checkOperators(message, idOperators, "the id")
	case field.Type == record.KeywordList:
		return checkOperators(message, listOperators, field.Type.String())
	case field.LogicalType == record.GeoPoint:
		return checkOperators(message, pointOperators, field.GetTypeName())
	case field.LogicalType == record.Bool:
		return checkOperators(message, boolOperators, field.GetTypeName())
	}
	return checkOperators(message, scalarOperators, field.GetTypeName())
}

func parseCondition(field record.Field, message *lagboundv1.Condition) (record.Condition, error) {
	err := checkFieldOperators(field, message)
	if err != nil {
		return record.Condition{}, err
	}
	if message.Within != nil {
		return parseWithin(field, message)
	}
	condition := record.Condition{
		Field: field.ID, HasIn: message.In != nil, HasExists: message.Exists != nil, Exists: message.GetExists(),
	}
	condition.In, err = parseValueList(field, inOperator, message.In)
	if err != nil {
		return condition, err
	}
	condition.NotIn, err = parseValueList(field, notInOperator, message.NotIn)
	if err != nil {
		return condition, err
	}
	condition.All, err = parseValueList(field, allOperator, message.All)
	if err != nil {
		return condition, err
	}
	operators := [...]operatorSet{eqOperator, gtOperator, gteOperator, ltOperator, lteOperator}
	for i, operand := range [...]*lagboundv1.Value{message.Eq, message.Gt, message.Gte, message.Lt, message.Lte} {
		if operand == nil {
			continue
		}
		value, err := parseOperand(field, operand)
		if err != nil && operators[i] != eqOperator {
			return condition, addParameter(err, ".%s", operators[i])
		} else if err != nil {
			return condition, err
		}
		addComparison(&condition, field.Type, operators[i], value)
	}
	return condition, nil
}

func parseWithin(field record.Field, message *lagboundv1.Condition) (record.Condition, error) {
	center, err := fieldtype.DecodeDegrees(message.Within.Lat, message.Within.Lon)
	switch radius := message.Within.RadiusMeters; {
	case err != nil:
		return record.Condition{}, addParameter(err, ".within")
	case radius < 0 || math.IsNaN(radius) || math.IsInf(radius, 0):
		return record.Condition{}, newInvalidError(".within.radius_meters is %v, expected a finite number of at least 0", radius)
	case message.Exists != nil && !*message.Exists:
		// No absent value is in a circle.
		return record.Condition{Field: field.ID, HasIn: true}, nil
	default:
		return record.Condition{Field: field.ID, Within: new(geo.NewCircle(center, radius))}, nil
	}
}

func addComparison(condition *record.Condition, fieldType record.FieldType, operator operatorSet, value record.Value) {
	switch {
	case operator == gtOperator || operator == gteOperator:
		tightenBound(&condition.Lower, record.Bound{Value: value, Inclusive: operator == gteOperator}, 1)
	case operator == ltOperator || operator == lteOperator:
		tightenBound(&condition.Upper, record.Bound{Value: value, Inclusive: operator == lteOperator}, -1)
	case fieldType == record.KeywordList && condition.HasIn:
		// Another element may satisfy In.
		condition.All = sortDistinct(append(condition.All, value))
	default:
		membership := record.Condition{HasIn: condition.HasIn, In: condition.In, NotIn: condition.NotIn}
		condition.HasIn, condition.In = true, nil
		if membership.Matches(value) {
			condition.In = []record.Value{value}
		}
	}
}

// tightenBound replaces an open bound, or one that candidate's value is on the
// sign side of. Exclusive bounds are parsed first, so they win ties.
func tightenBound(bound *record.Bound, candidate record.Bound, sign int) {
	if bound.Value.Type == record.Null || candidate.Value.Compare(bound.Value) == sign {
		*bound = candidate
	}
}

// parseOperand returns the value that a condition compares field, or each of its elements, with.
func parseOperand(field record.Field, message *lagboundv1.Value) (record.Value, error) {
	if message.GetKeywordList() != nil {
		return record.Value{}, newInvalidError(" is a list, expected one value: in and all take several")
	}
	if field.Type == record.KeywordList {
		field.Type = record.Keyword
	}
	value, err := fieldtype.Get(field).DecodeMessage(message, nil)
	switch {
	case err != nil:
		return record.Value{}, err
	case value.Type == record.Null:
		return record.Value{}, newInvalidError(" is null, expected a value of type %s", field.GetTypeName())
	case field.ID == record.KeyField:
		return record.NewKeyValue(record.NewKey(message.GetKeyword())), ValidateID("", message.GetKeyword())
	}
	return value, nil
}

func parseValueList(field record.Field, operator operatorSet, list *lagboundv1.ValueList) ([]record.Value, error) {
	if list == nil {
		return nil, nil
	}
	if count := len(list.Values); count > record.MaxFilterValues {
		return nil, newInvalidError(".%s has %d values, above the limit of %d", operator, count, record.MaxFilterValues)
	}
	values := make([]record.Value, len(list.Values))
	for i, message := range list.Values {
		value, err := parseOperand(field, message)
		if err != nil {
			return nil, addParameter(err, ".%s[%d]", operator, i)
		}
		values[i] = value
	}
	return sortDistinct(values), nil
}

func sortDistinct(values []record.Value) []record.Value {
	slices.SortFunc(values, record.Value.Compare)
	return slices.CompactFunc(values, func(a, b record.Value) bool { return a.Compare(b) == 0 })
}
