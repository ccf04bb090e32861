package request

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// fieldMessage holds a Value and its kind, so that the fields of a record take
// one allocation.
type fieldMessage struct {
	value   lagboundv1.Value
	keyword lagboundv1.Value_Keyword
	integer lagboundv1.Value_Int64
	text    lagboundv1.Value_Text
}

// encodeValue is fieldtype.Type.EncodeMessage, and uses the memory of f for the most common types.
func (f *fieldMessage) encodeValue(field *record.Field, value record.Value) *lagboundv1.Value {
	switch {
	case field.LogicalType == record.Text:
		f.text.Text, f.value.Kind = string(value.Keyword), &f.text
	case field.LogicalType != "":
		return fieldtype.Get(*field).EncodeMessage(value)
	case value.Type == record.KeywordList:
		return fieldtype.KeywordList.EncodeMessage(value)
	case value.Type == record.Keyword:
		f.keyword.Keyword, f.value.Kind = string(value.Keyword), &f.keyword
	default:
		f.integer.Int64, f.value.Kind = value.Int64, &f.integer
	}
	return &f.value
}

// NewRecordMessage returns a record in its public form, which does not alias
// the arguments. It fails with Unavailable if the record has a field or an embedding that is
// newer than schema.
func NewRecordMessage(schema *record.Schema, base record.Record, embedding record.Embedding) (*lagboundv1.Record, error) {
	message := &lagboundv1.Record{
		Id: string(base.ID), Version: base.Version, Payload: string(base.Payload), SourceVersion: base.SourceVersion,
	}
	err := visitEmbeddings(schema, &base, embedding, func(declared record.EmbeddingSpec, value []byte) {
		setEmbeddingMessage(message, declared.Name, record.DecodeEmbedding(nil, declared.PartID.GetElementType(), value))
	})
	if err != nil {
		return nil, err
	}
	fieldCount := 0
	for range base.AllFields() {
		fieldCount++
	}
	if fieldCount == 0 {
		return message, nil
	}
	message.Fields = make(map[string]*lagboundv1.Value, fieldCount)
	fields := make([]fieldMessage, fieldCount)
	for id, value := range base.AllFields() {
		if int(id) >= len(schema.Fields) {
			return nil, newUnknownFieldError(base.ID, id)
		}
		declared := &schema.Fields[id]
		message.Fields[declared.Name] = fields[len(message.Fields)].encodeValue(declared, value)
	}
	return message, nil
}

func newUnknownFieldError(recordID []byte, field record.FieldID) error {
	return newSchemaError(apierror.Unavailable, "record %q has field %d, which this node's schema lacks", recordID, field)
}
