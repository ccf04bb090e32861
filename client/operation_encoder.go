package client

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// This file gives the results of proto.Size and proto.Marshal. It encodes the frequent members of an operation itself,
// because those functions read maps and oneofs by reflection, which took a third of a write's CPU time in the client.

// These are field numbers of WriteRequest, Operation, a map entry and Value.
const (
	operationsNumber = 1

	kindNumber, idNumber, fieldsNumber, embeddingNumber, payloadNumber = 1, 2, 3, 4, 5
	ifVersionNumber, float16EmbeddingsNumber, sourceVersionNumber      = 6, 71, 80

	keyNumber, valueNumber     = 1, 2
	keywordNumber, int64Number = 1, 2
)

// isPlain reports whether operation has only the members that this file encodes.
func isPlain(o *lagboundv1.Operation) bool {
	return o != nil && !o.ClearEmbedding && !o.ClearPayload && !o.Upsert && !o.ReplaceFields &&
		len(o.Embeddings)+len(o.Float16Embeddings)+len(o.Increment)+len(o.ProtoReflect().GetUnknown()) == 0
}

// measureDelimited returns the size of a field with a tag of one byte, and content of length bytes.
func measureDelimited(length int) int { return 1 + protowire.SizeBytes(length) }

func measureValue(value *lagboundv1.Value) int {
	if len(value.ProtoReflect().GetUnknown()) == 0 {
		switch kind := value.GetKind().(type) {
		case *lagboundv1.Value_Keyword:
			if kind != nil {
				return measureDelimited(len(kind.Keyword))
			}
		case *lagboundv1.Value_Int64:
			if kind != nil {
				return 1 + protowire.SizeVarint(uint64(kind.Int64))
			}
		}
	}
	return proto.Size(value)
}

// measureOperation is proto.Size.
func measureOperation(operation *lagboundv1.Operation) (size int) {
	if !isPlain(operation) {
		return proto.Size(operation)
	}
	if operation.Op != 0 {
		size += 1 + protowire.SizeVarint(uint64(operation.Op))
	}
	for _, length := range [...]int{len(operation.Id), 4 * len(operation.Embedding), len(operation.Payload)} {
		if length > 0 {
			size += measureDelimited(length)
		}
	}
	for name, value := range operation.Fields {
		size += measureDelimited(measureDelimited(len(name)) + measureDelimited(measureValue(value)))
	}
	if operation.IfVersion != nil {
		size += protowire.SizeTag(ifVersionNumber) + protowire.SizeVarint(*operation.IfVersion)
	}
	if operation.SourceVersion != nil {
		size += protowire.SizeTag(sourceVersionNumber) + protowire.SizeVarint(*operation.SourceVersion)
	}
	return size
}

func appendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

func appendStringField(buffer []byte, number protowire.Number, text string) []byte {
	return protowire.AppendString(protowire.AppendTag(buffer, number, protowire.BytesType), text)
}

// beginDelimited appends the header of a field whose content starts at the returned offset, and which endDelimited ends.
func beginDelimited(buffer []byte, number protowire.Number) (_ []byte, start int) {
	buffer = append(protowire.AppendTag(buffer, number, protowire.BytesType), 0)
	return buffer, len(buffer)
}

func endDelimited(buffer []byte, start int) []byte {
	length := len(buffer) - start
	if extraBytes := protowire.SizeVarint(uint64(length)) - 1; extraBytes > 0 {
		buffer = append(buffer, make([]byte, extraBytes)...)
		copy(buffer[start+extraBytes:], buffer[start:])
	}
	binary.PutUvarint(buffer[start-1:], uint64(length))
	return buffer
}

func appendFieldEntry(buffer []byte, name string, value *lagboundv1.Value) (_ []byte, err error) {
	buffer, entryStart := beginDelimited(buffer, fieldsNumber)
	buffer, valueStart := beginDelimited(appendStringField(buffer, keyNumber, name), valueNumber)
	hasUnknownFields := len(value.ProtoReflect().GetUnknown()) > 0
	if kind, _ := value.GetKind().(*lagboundv1.Value_Keyword); kind != nil && !hasUnknownFields {
		buffer = appendStringField(buffer, keywordNumber, kind.Keyword)
	} else if kind, _ := value.GetKind().(*lagboundv1.Value_Int64); kind != nil && !hasUnknownFields {
		buffer = appendVarintField(buffer, int64Number, uint64(kind.Int64))
	} else if buffer, err = (proto.MarshalOptions{}).MarshalAppend(buffer, value); err != nil {
		return nil, err
	}
	return endDelimited(endDelimited(buffer, valueStart), entryStart), nil
}

func appendEmbedding(buffer []byte, values []float32, isPacked bool) []byte {
	if isPacked {
		if packed := vector.EncodeExactFloat16(values); packed != nil {
			buffer, start := beginDelimited(buffer, float16EmbeddingsNumber)
			buffer = appendStringField(buffer, keyNumber, lagboundv1.DefaultEmbeddingName)
			return endDelimited(protowire.AppendBytes(protowire.AppendTag(buffer, valueNumber, protowire.BytesType), packed), start)
		}
	}
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, embeddingNumber, protowire.BytesType), uint64(4*len(values)))
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
	}
	return buffer
}

// appendOperation appends an element of WriteRequest.operations, which has passed checkEncodable.
// isPacked applies packEmbeddings to it.
func appendOperation(buffer []byte, operation *lagboundv1.Operation, isPacked bool) (_ []byte, err error) {
	buffer, start := beginDelimited(buffer, operationsNumber)
	if !isPlain(operation) {
		if isPacked {
			operation = packEmbeddings(operation)
		}
		if buffer, err = (proto.MarshalOptions{}).MarshalAppend(buffer, operation); err != nil {
			return nil, err
		}
		return endDelimited(buffer, start), nil
	}
	if operation.Op != 0 {
		buffer = appendVarintField(buffer, kindNumber, uint64(operation.Op))
	}
	if operation.Id != "" {
		buffer = appendStringField(buffer, idNumber, operation.Id)
	}
	for name, value := range operation.Fields {
		if buffer, err = appendFieldEntry(buffer, name, value); err != nil {
			return nil, err
		}
	}
	if len(operation.Embedding) > 0 {
		buffer = appendEmbedding(buffer, operation.Embedding, isPacked)
	}
	if operation.Payload != "" {
		buffer = appendStringField(buffer, payloadNumber, operation.Payload)
	}
	if operation.IfVersion != nil {
		buffer = appendVarintField(buffer, ifVersionNumber, *operation.IfVersion)
	}
	if operation.SourceVersion != nil {
		buffer = appendVarintField(buffer, sourceVersionNumber, *operation.SourceVersion)
	}
	return endDelimited(buffer, start), nil
}
