package request

import (
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// parseOrder validates order_by and then_by. An error names a key by its index in the list of the HTTP API.
func parseOrder(schema *record.Schema, message *lagboundv1.QueryRequest) (record.Order, error) {
	switch count := len(message.ThenBy); {
	case message.OrderBy == nil && count > 0:
		return record.Order{}, newInvalidError("then_by is set, which requires order_by")
	case message.OrderBy == nil:
		return record.Order{}, nil
	case count == 0:
		return parseOrderKey(schema, "order_by", message.OrderBy)
	case count >= record.MaxOrderLength:
		return record.Order{}, newInvalidError("order_by has %d keys, above the limit of %d", count+1, record.MaxOrderLength)
	}
	order, err := parseOrderKey(schema, "order_by[0]", message.OrderBy)
	order.TieBreakers = make([]record.Order, len(message.ThenBy))
	for i := 0; err == nil && i < len(message.ThenBy); i++ {
		order.TieBreakers[i], err = parseOrderKey(schema, fmt.Sprintf("order_by[%d]", i+1), message.ThenBy[i])
	}
	return order, err
}

func parseOrderKey(schema *record.Schema, parameter string, message *lagboundv1.OrderBy) (record.Order, error) {
	field, err := findIndexedField(schema, parameter+".field", message.GetField())
	order := record.Order{HasField: true, Field: field.ID, Descending: message.GetDescending()}
	switch near, isPoint := message.GetNear(), field.LogicalType == record.GeoPoint; {
	case err != nil:
		return order, err
	case field.Type == record.KeywordList:
		return order, newInvalidError("%s.field names the keyword_list %q, expected a field with one value", parameter, field.Name)
	case isPoint && near == nil:
		return order, newInvalidError("%s.near is missing, expected the point from which to sort the geo_point field %q",
			parameter, field.Name)
	case !isPoint && near != nil:
		return order, newInvalidError("%s.near is set for the %s field %q, expected a geo_point field",
			parameter, field.GetTypeName(), field.Name)
	case isPoint:
		point, err := fieldtype.DecodeDegrees(near.Lat, near.Lon)
		if err != nil {
			return order, addParameter(err, "%s.near", parameter)
		}
		order.Near = &point
	}
	return order, nil
}

// hasOrderTypes reports whether a record can have the values of position under order.
func hasOrderTypes(schema *record.Schema, order record.Order, position record.Position) bool {
	hasType := func(key record.Order, value record.Value) bool {
		return value.Type == record.Null || key.HasField && value.Type == schema.Fields[key.Field].Type
	}
	for i, tieBreaker := range order.TieBreakers {
		if !hasType(tieBreaker, position.GetTieValue(i)) {
			return false
		}
	}
	return hasType(order, position.Value)
}
