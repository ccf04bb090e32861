package request

import (
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// fieldMessage holds a Value and its kind, so that the fields of a record take
// one allocation.
type fieldMessage struct {
	value   lagboundv1.Value
	keyword lagboundv1.Value_Keyword
	integer lagboundv1.Value_Int64
}

// NewRecordMessage returns a record in its public form, which does not alias
// the arguments. It fails with Unavailable if the record has a field that is
// newer than schema.
func NewRecordMessage(schema *record.Schema, base record.Record, embedding record.Embedding) (*lagboundv1.Record, error) {
	message := &lagboundv1.Record{
		Id: string(base.ID), Version: base.Version, Payload: string(base.Payload), Embedding: embedding.Decode(nil),
	}
	fieldCount := 0
	for range base.Fields.All() {
		fieldCount++
	}
	if fieldCount == 0 {
		return message, nil
	}
	message.Fields = make(map[string]*lagboundv1.Value, fieldCount)
	fields := make([]fieldMessage, fieldCount)
	for id, value := range base.Fields.All() {
		if int(id) >= len(schema.Fields) {
			return nil, newUnknownFieldError(base.ID, id)
		}
		field := &fields[len(message.Fields)]
		switch value.Type {
		case record.Keyword:
			field.keyword.Keyword = string(value.Keyword)
			field.value.Kind = &field.keyword
		case record.KeywordList:
			field.value.Kind = &lagboundv1.Value_KeywordList{KeywordList: newKeywordListMessage(value)}
		default:
			field.integer.Int64 = value.Int64
			field.value.Kind = &field.integer
		}
		message.Fields[schema.Fields[id].Name] = &field.value
	}
	return message, nil
}

// newKeywordListMessage returns a list whose keywords share one allocation.
func newKeywordListMessage(list record.Value) *lagboundv1.KeywordList {
	var text strings.Builder
	text.Grow(len(list.Keyword))
	keywords := make([]string, 0, list.CountElements())
	for keyword := range list.Keywords() {
		text.Write(keyword)
		keywords = append(keywords, text.String()[text.Len()-len(keyword):])
	}
	return &lagboundv1.KeywordList{Keywords: keywords}
}

func newUnknownFieldError(recordID []byte, field record.FieldID) error {
	return newSchemaError(apierror.Unavailable, "record %q has field %d, which this node's schema lacks", recordID, field)
}
