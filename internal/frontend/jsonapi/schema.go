package jsonapi

import (
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

var (
	declarationKeys = []string{"type", "weight", "mean_length"}
	fieldOptionKeys = declarationKeys[1:]
)

// DecodeAddIndexRequest decodes the body that adds an index. The caller sets the field.
func DecodeAddIndexRequest(input Input) (*lagboundv1.AddIndexRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.AddIndexRequest) error {
		typeName, options, err := d.readDeclaration(declarationKeys)
		request.Type, request.Weight, request.MeanLength = typeName, options.Weight, options.MeanLength
		return err
	})
}

// DecodeSetExpiryRequest decodes the body that schedules expiry.
func DecodeSetExpiryRequest(input Input) (*lagboundv1.SetExpiryRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.SetExpiryRequest) error {
		keys := []string{"field", "interval_seconds", "daily_at", "allow_expired_majority", "suspended"}
		return d.readOptions(keys, func(key string) (err error) {
			switch key {
			case "field":
				request.Field, err = d.readString()
			case "interval_seconds":
				request.IntervalSeconds, err = readUnsigned[uint64](d)
			case "daily_at":
				request.DailyAt, err = d.readString()
			case "allow_expired_majority":
				request.AllowExpiredMajority, err = d.readBool()
			case "suspended":
				request.Suspended, err = d.readBool()
			}
			return err
		})
	})
}

// readSchemaField reads a type's name, or an object with keys, whose options it adds to schema.
func (d *decoder) readSchemaField(schema *lagboundv1.Schema, name string, keys []string) (typeName string, _ error) {
	if d.tokens.PeekKind() != '{' && slices.Contains(keys, "type") {
		return d.readString()
	}
	typeName, options, err := d.readDeclaration(keys)
	if options.Weight != nil || options.MeanLength != nil {
		if schema.FieldOptions == nil {
			schema.FieldOptions = map[string]*lagboundv1.FieldOptions{}
		}
		schema.FieldOptions[name] = options
	}
	return typeName, err
}

func (d *decoder) readDeclaration(keys []string) (typeName string, options *lagboundv1.FieldOptions, err error) {
	options = &lagboundv1.FieldOptions{}
	err = d.readOptions(keys, func(key string) (err error) {
		switch key {
		case "type":
			typeName, err = d.readString()
		case "weight":
			options.Weight, err = d.readOptionalFloat64()
		case "mean_length":
			options.MeanLength, err = d.readOptionalFloat64()
		}
		return err
	})
	return typeName, options, err
}
