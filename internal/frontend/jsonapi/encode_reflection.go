package jsonapi

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// omittedIfUnset has the fields that apply only to some schemas.
var omittedIfUnset = map[protoreflect.FullName]bool{
	"lagbound.v1.Schema.text": true, "lagbound.v1.Schema.field_options": true,
	"lagbound.v1.Schema.text_analyzer_version": true, "lagbound.v1.Schema.text_index_language": true,
	"lagbound.v1.IndexStatus.weight": true, "lagbound.v1.IndexStatus.mean_length": true,
	"lagbound.v1.IndexStatus.rebuilding": true, "lagbound.v1.StatusResponse.embeddings": true,
	"lagbound.v1.FieldOptions.weight": true, "lagbound.v1.FieldOptions.mean_length": true,
}

// appendMessage appends a message that needs no special form. Every field outside omittedIfUnset is
// present, integers are numbers, and NODE_STATE_LIVE is "live".
func appendMessage(buffer []byte, message protoreflect.Message) []byte {
	e := encoder{buffer: buffer}
	e.encodeMessage(message)
	return e.buffer
}

// encodeMessage is appendMessage that flushes within the lists of message, such as the shards of a status.
func (e *encoder) encodeMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	if message.Descriptor().Name() == "SynonymGroup" {
		e.encodeListField(fields.Get(0), message.Get(fields.Get(0)).List())
		return
	}
	e.appendText("{")
	fieldCount := 0
	for i := range fields.Len() {
		field := fields.Get(i)
		if omittedIfUnset[field.FullName()] && !message.Has(field) {
			continue
		}
		e.buffer = append(appendString(appendSeparator(e.buffer, fieldCount), string(field.Name())), ':')
		fieldCount++
		switch value := message.Get(field); {
		case field.IsMap():
			e.buffer = appendMap(e.buffer, field.MapValue(), value.Map())
		case field.IsList():
			e.encodeListField(field, value.List())
		case field.HasPresence() && !message.Has(field):
			e.appendText("null")
		case field.Name() == "filter" && field.Kind() == protoreflect.StringKind:
			e.appendText(cmp.Or(value.String(), "null")) // A job's filter is JSON text.
		default:
			e.buffer = appendSingular(e.buffer, field, value)
		}
	}
	e.appendText("}")
}

func (e *encoder) encodeListField(field protoreflect.FieldDescriptor, elements protoreflect.List) {
	// The reservation of such a response covers no buffer beyond that of its call.
	const listFlushBytes = 4 << 10
	e.appendText("[")
	for i := 0; i < elements.Len() && e.err == nil; i++ {
		e.buffer = appendSingular(appendSeparator(e.buffer, i), field, elements.Get(i))
		e.flush(listFlushBytes)
	}
	e.appendText("]")
}

func appendMap(buffer []byte, valueField protoreflect.FieldDescriptor, entries protoreflect.Map) []byte {
	var keys []protoreflect.MapKey
	for key := range entries.Range {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b protoreflect.MapKey) int { return strings.Compare(a.String(), b.String()) })
	buffer = append(buffer, '{')
	for i, key := range keys {
		buffer = append(appendString(appendSeparator(buffer, i), key.String()), ':')
		buffer = appendSingular(buffer, valueField, entries.Get(key))
	}
	return append(buffer, '}')
}

func appendSingular(buffer []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind, protoreflect.GroupKind:
		return appendMessage(buffer, value.Message())
	case protoreflect.EnumKind:
		return appendString(buffer, getEnumName(field.Enum(), value.Enum()))
	case protoreflect.StringKind:
		return appendString(buffer, value.String())
	case protoreflect.BytesKind:
		return appendString(buffer, base64.StdEncoding.EncodeToString(value.Bytes()))
	case protoreflect.BoolKind:
		return strconv.AppendBool(buffer, value.Bool())
	case protoreflect.FloatKind:
		return appendFloat32(buffer, float32(value.Float()))
	case protoreflect.DoubleKind:
		return jsontext.AppendFloat(buffer, value.Float(), 64)
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.Fixed32Kind, protoreflect.Fixed64Kind:
		return appendUint64(buffer, value.Uint())
	default:
		return strconv.AppendInt(buffer, value.Int(), 10)
	}
}

// getEnumName drops the prefix that the value shares with its enum's first
// value, which is named PREFIX_UNSPECIFIED.
func getEnumName(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return "unspecified"
	}
	prefix := strings.TrimSuffix(string(enum.Values().Get(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix))
}
