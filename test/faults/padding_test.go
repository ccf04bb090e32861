package faults

import (
	"hash/crc32"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// padPayload repeats some of the tokens in a JSON array: one in 8 beyond the 512 bytes
// that the store keeps inside a record, and one in 256 up to the limit of a payload.
func padPayload(token string) string {
	hash := int(crc32.ChecksumIEEE([]byte(token)))
	byteCount := 400 + hash>>8%1000
	if hash%8 != 0 {
		return token
	} else if hash%256 == 0 {
		byteCount = hash >> 8 % (63 << 10)
	}
	return "[" + strings.Repeat(token+",", 1+byteCount/(len(token)+1)) + "0]"
}

// unpadPayload inverts padPayload. For any other text, it returns a payload that no write has.
func unpadPayload(payload string) string {
	if payload == lagboundv1.UnreadPayload {
		return payload
	}
	if token, _, _ := strings.Cut(strings.TrimPrefix(payload, "["), ","); padPayload(token) == payload {
		return strings.Clone(token)
	}
	return "corrupt: " + payload
}

// replacePayloads converts every payload in message and in the messages that it contains.
func replacePayloads(message protoreflect.Message, convert func(string) string) {
	for field, value := range message.Range {
		switch {
		case field.Name() == "payload":
			message.Set(field, protoreflect.ValueOfString(convert(value.String())))
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				replacePayloads(value.List().Get(i).Message(), convert)
			}
		default:
			replacePayloads(value.Message(), convert)
		}
	}
}
