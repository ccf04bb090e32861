package request

import (
	"google.golang.org/protobuf/encoding/protowire"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// appendIncrements appends the record.Operation.Increments of message to buffer.
func appendIncrements(buffer record.Fields, schema *record.Schema, message *lagboundv1.Operation) (record.Fields, error) {
	if message.Op != lagboundv1.OperationKind_OPERATION_KIND_PATCH {
		return nil, newInvalidError("increment is set, which requires op to be patch")
	}
	for name := range message.Increment {
		field, err := findField(schema, "increment", name)
		if err != nil {
			return nil, err
		}
		if fieldtype.Get(field) != fieldtype.Int64 {
			return nil, newInvalidError("increment names the %s field %q, expected an int64 field", field.GetTypeName(), name)
		}
		if _, isSet := message.Fields[name]; isSet {
			return nil, newInvalidError("field %q is in both fields and increment, expected it in one", name)
		}
	}
	for _, field := range schema.Fields {
		if amount, isIncremented := message.Increment[field.Name]; isIncremented {
			buffer = buffer.Append(field.ID, record.NewInt64(amount))
		}
	}
	return buffer, nil
}

// SetIncrementedFields gives result the new values of an increment that was encoded with schema, or with an earlier one.
// With isEncoded, it holds them as NewEncodedRecord does.
func SetIncrementedFields(result *lagboundv1.OperationResult, schema *record.Schema, values record.Fields, isEncoded bool) {
	if !isEncoded {
		result.Fields = map[string]*lagboundv1.Value{}
		for id, value := range values.All() {
			result.Fields[schema.Fields[id].Name] = fieldtype.Int64.EncodeMessage(value)
		}
		return
	}
	const fieldsNumber = 81
	encoded := make([]byte, 0, 48)
	for id, value := range values.All() {
		var scratch [128]byte
		// The entry is that of a Record, apart from its one-byte tag.
		entry := appendMapEntry(scratch[:0], schema.Fields[id].Name, value)
		encoded = append(protowire.AppendTag(encoded, fieldsNumber, protowire.BytesType), entry[1:]...)
	}
	result.ProtoReflect().SetUnknown(encoded)
}
