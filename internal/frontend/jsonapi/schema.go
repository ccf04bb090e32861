package jsonapi

import lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

// DecodeAddIndexRequest decodes the body that adds an index. The caller sets the field.
func DecodeAddIndexRequest(input Input) (*lagboundv1.AddIndexRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.AddIndexRequest) error {
		return d.readOptions([]string{"type"}, func(string) (err error) {
			request.Type, err = d.readString()
			return err
		})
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

// readFieldType reads an entry of a schema's fields: a type's name, or an object with the key type.
func (d *decoder) readFieldType() (typeName string, err error) {
	if d.tokens.PeekKind() != '{' {
		return d.readString()
	}
	err = d.readOptions([]string{"type"}, func(string) (err error) {
		typeName, err = d.readString()
		return err
	})
	return typeName, err
}
