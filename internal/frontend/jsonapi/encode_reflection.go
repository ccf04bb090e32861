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
	fields := message.Descriptor().Fields()
	if message.Descriptor().Name() == "SynonymGroup" {
		return appendList(buffer, fields.Get(0), message.Get(fields.Get(0)).List())
	}
	buffer = append(buffer, '{')
	start := len(buffer)
	for i := range fields.Len() {
		field := fields.Get(i)
		if omittedIfUnset[field.FullName()] && !message.Has(field) {
			continue
		}
		buffer = append(appendString(appendSeparator(buffer, len(buffer)-start), string(field.Name())), ':')
		switch value := message.Get(field); {
		case field.IsMap():
			buffer = appendMap(buffer, field.MapValue(), value.Map())
		case field.IsList():
			buffer = appendList(buffer, field, value.List())
		case field.HasPresence() && !message.Has(field):
			buffer = append(buffer, "null"...)
		case field.Name() == "filter" && field.Kind() == protoreflect.StringKind:
			buffer = append(buffer, cmp.Or(value.String(), "null")...) // A job's filter is JSON text.
		default:
			buffer = appendSingular(buffer, field, value)
		}
	}
	return append(buffer, '}')
}

func appendList(buffer []byte, field protoreflect.FieldDescriptor, elements protoreflect.List) []byte {
	buffer = append(buffer, '[')
	for i := range elements.Len() {
		buffer = appendSingular(appendSeparator(buffer, i), field, elements.Get(i))
	}
	return append(buffer, ']')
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
