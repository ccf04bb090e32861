package jsonapi

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

var operatorKeys = []string{"in", "not_in", "gt", "gte", "lt", "lte", "all", "exists", "within"}

// DecodeFilter decodes a filter. Empty data is the filter that matches everything.
func DecodeFilter(data []byte) (map[string]*lagboundv1.Condition, error) {
	filter, err := decode(NewInput(data), func(d *decoder, filter *map[string]*lagboundv1.Condition) (err error) {
		*filter, err = d.readFilter()
		return err
	})
	if err != nil {
		return nil, err
	}
	return *filter, nil
}

func (d *decoder) readFilter() (map[string]*lagboundv1.Condition, error) {
	alternativeCount := 0
	return d.readConjunction(&alternativeCount)
}

// readConjunction adds the alternatives that it reads to alternativeCount, whose limit also bounds the recursion.
func (d *decoder) readConjunction(alternativeCount *int) (map[string]*lagboundv1.Condition, error) {
	return readNamedValues(d, func(name string) (*lagboundv1.Condition, error) {
		if err := d.charge(conditionHeapBytes); err != nil {
			return nil, err
		}
		switch name {
		case lagboundv1.OrKey:
			return d.readDisjunction(alternativeCount)
		case lagboundv1.TextKey:
			query, err := d.readTextQuery()
			return &lagboundv1.Condition{Text: query}, err
		default:
			if name == lagboundv1.EmbeddingKey {
				return d.readEmbeddingCondition()
			}
			return d.readCondition()
		}
	})
}

func (d *decoder) readDisjunction(alternativeCount *int) (*lagboundv1.Condition, error) {
	if d.tokens.PeekKind() != '[' {
		return nil, d.rejectValue("an array of filters")
	}
	condition := &lagboundv1.Condition{}
	return condition, d.readContainer('[', func() error {
		*alternativeCount++
		if *alternativeCount > record.MaxAlternatives {
			return apierror.New(apierror.InvalidArgument, "%s gives the filter more than the limit of %d alternatives",
				d.getArrayPath(), record.MaxAlternatives)
		}
		conditions, err := d.readConjunction(alternativeCount)
		condition.AnyOf = append(condition.AnyOf, &lagboundv1.Filter{Conditions: conditions})
		return err
	})
}

func (d *decoder) readCondition() (condition *lagboundv1.Condition, err error) {
	condition = &lagboundv1.Condition{}
	switch d.tokens.PeekKind() {
	case '"', '0', 't', 'f':
		condition.Eq, err = d.readValue()
		return condition, err
	case '{':
	case 'n':
		return nil, d.rejectValue(`a string, a number, true, false or an object of operators such as {"exists": false}`)
	default:
		return nil, d.rejectValue(`a string, a number, true, false or an object of operators such as {"in": [...]}`)
	}
	isEmpty := true
	err = d.readObject(operatorKeys, func(key string) (err error) {
		isEmpty = false
		switch key {
		case "in":
			condition.In, err = d.readValueList()
		case "not_in":
			condition.NotIn, err = d.readValueList()
		case "all":
			condition.All, err = d.readValueList()
		case "exists":
			condition.Exists = new(bool)
			*condition.Exists, err = d.readBool()
		case "within":
			condition.Within, err = d.readCircle()
		case "gt":
			condition.Gt, err = d.readValue()
		case "gte":
			condition.Gte, err = d.readValue()
		case "lt":
			condition.Lt, err = d.readValue()
		case "lte":
			condition.Lte, err = d.readValue()
		}
		return err
	})
	if err == nil && isEmpty {
		return nil, d.newError(" is {}, expected at least one operator")
	}
	return condition, err
}

func (d *decoder) readValueList() (*lagboundv1.ValueList, error) {
	list := &lagboundv1.ValueList{}
	return list, d.readArray(record.MaxFilterValues, func() error {
		value, err := d.readValue()
		list.Values = append(list.Values, value)
		return err
	})
}
