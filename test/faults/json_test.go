package faults

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// This file converts between the gRPC messages and the JSON of docs/reference/api.md. It
// shares no code with the server's conversion, so that their mistakes do not cancel.

type jsonObject = map[string]any

func isPut(message protoreflect.Message) bool {
	operation, _ := message.Interface().(*lagboundv1.Operation)
	return operation.GetOp() == lagboundv1.OperationKind_OPERATION_KIND_PUT
}

func encodeObject(message protoreflect.Message) jsonObject {
	object := jsonObject{}
	for field, value := range message.Range {
		name := string(field.Name())
		switch cleared, isClear := strings.CutPrefix(name, "clear_"); {
		case name == "clear_embedding" && isPut(message):
			object[name] = true
		case isClear:
			object[cleared] = nil
		case field.IsMap():
			entries := jsonObject{}
			for key, entry := range value.Map().Range {
				entries[key.String()] = encodeValue(field.MapValue(), entry)
			}
			object[name] = entries
		case field.IsList():
			elements := make([]any, value.List().Len())
			for i := range elements {
				elements[i] = encodeValue(field, value.List().Get(i))
			}
			object[name] = elements
		default:
			object[name] = encodeValue(field, value)
		}
	}
	return object
}

func encodeValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch {
	case field.Name() == "payload":
		return json.RawMessage(value.String())
	case field.Enum() != nil:
		name := string(field.Enum().Values().ByNumber(value.Enum()).Name())
		return strings.ToLower(name[strings.LastIndex(name, "_")+1:])
	case field.Message() == nil:
		return value.Interface()
	}
	object := encodeObject(value.Message())
	for _, wrapped := range []string{"keyword", "int64", "values", "eq", "keyword_list", "keywords", "any_of", "conditions"} {
		if content, exists := object[wrapped]; exists {
			return content
		}
	}
	switch field.Message().Name() {
	case "Value":
		return nil
	case "KeywordList":
		return []any{}
	}
	return object
}

// decodeMessage fails on a key that message lacks.
func decodeMessage(text json.RawMessage, message protoreflect.Message) error {
	if string(text) == "null" {
		return nil
	}
	switch typed := message.Interface().(type) {
	case *lagboundv1.HashRange:
		_, err := fmt.Sscanf(string(text), `{"first_hash":"%16x","last_hash":"%16x"}`, &typed.FirstHash, &typed.LastHash)
		return err
	case *lagboundv1.FacetBuckets:
		return decodeField(text, message, "buckets")
	case *lagboundv1.ReadResult:
		return decodeField(text, message, "record")
	case *lagboundv1.KeywordList:
		return decodeField(text, message, "keywords")
	case *lagboundv1.Value:
		switch text[0] {
		case '"':
			return decodeField(text, message, "keyword")
		case '[':
			return decodeField(text, message, "keyword_list")
		}
		return decodeField(text, message, "int64")
	}
	return visitMembers(text, func(name string, member json.RawMessage) error { return decodeField(member, message, name) })
}

func visitMembers(text json.RawMessage, visit func(name string, member json.RawMessage) error) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return err
	}
	for name, member := range members {
		if err := visit(name, member); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func decodeField(text json.RawMessage, message protoreflect.Message, name string) error {
	switch field := message.Descriptor().Fields().ByTextName(name); {
	case field == nil:
		return fmt.Errorf("%s has no such field", message.Descriptor().Name())
	case field.IsMap():
		entries := message.Mutable(field).Map()
		return visitMembers(text, func(key string, entry json.RawMessage) error {
			return decodeValue(entry, field.MapValue(), entries.NewValue(), func(value protoreflect.Value) {
				entries.Set(protoreflect.ValueOfString(key).MapKey(), value)
			})
		})
	case field.IsList():
		var elements []json.RawMessage
		list, err := message.Mutable(field).List(), json.Unmarshal(text, &elements)
		for i := 0; i < len(elements) && err == nil; i++ {
			err = decodeValue(elements[i], field, list.NewElement(), list.Append)
		}
		return err
	default:
		return decodeValue(text, field, message.NewField(field), func(value protoreflect.Value) { message.Set(field, value) })
	}
}

// decodeValue passes to store a value with the type of zero.
func decodeValue(
	text json.RawMessage, field protoreflect.FieldDescriptor, zero protoreflect.Value, store func(protoreflect.Value),
) error {
	switch {
	case field.Name() == "payload", field.Name() == "filter" && field.Message() == nil:
		store(protoreflect.ValueOfString(string(text)))
		return nil
	case field.Message() != nil:
		store(zero)
		return decodeMessage(text, zero.Message())
	case field.Enum() != nil:
		values, suffix := field.Enum().Values(), "_"+strings.ToUpper(strings.Trim(string(text), `"`))
		for i := range values.Len() {
			if strings.HasSuffix(string(values.Get(i).Name()), suffix) {
				store(protoreflect.ValueOfEnum(values.Get(i).Number()))
				return nil
			}
		}
		return fmt.Errorf("%s is not a value of %s", text, field.Enum().Name())
	}
	scalar := reflect.New(reflect.TypeOf(zero.Interface()))
	err := json.Unmarshal(text, scalar.Interface())
	store(protoreflect.ValueOf(scalar.Elem().Interface()))
	return err
}
