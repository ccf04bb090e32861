package request

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// The tags of Record, its map entries, Value and KeywordList.
const (
	idTag        = 1<<3 | byte(protowire.BytesType)
	versionTag   = 2<<3 | byte(protowire.VarintType)
	fieldsTag    = 3<<3 | byte(protowire.BytesType)
	embeddingTag = 4<<3 | byte(protowire.BytesType)
	payloadTag   = 5<<3 | byte(protowire.BytesType)
	nameTag      = 1<<3 | byte(protowire.BytesType)
	valueTag     = 2<<3 | byte(protowire.BytesType)
	keywordTag   = 1<<3 | byte(protowire.BytesType)
	int64Tag     = 2<<3 | byte(protowire.VarintType)
	listTag      = 3<<3 | byte(protowire.BytesType)
	elementTag   = 1<<3 | byte(protowire.BytesType)
)

// RecordConverter is NewRecordMessage or NewEncodedRecord.
type RecordConverter func(*record.Schema, record.Record, record.Embedding) (*lagboundv1.Record, error)

type encodedRecordsKey struct{}

// WithEncodedRecords declares that the caller only marshals the response to the
// protobuf wire format, so its records may come from NewEncodedRecord.
func WithEncodedRecords(ctx context.Context) context.Context {
	return context.WithValue(ctx, encodedRecordsKey{}, true)
}

// AcceptsEncodedRecords reports whether ctx derives from WithEncodedRecords.
func AcceptsEncodedRecords(ctx context.Context) bool { return ctx.Value(encodedRecordsKey{}) != nil }

// GetRecordConverter returns the cheapest converter that the caller of ctx accepts.
func GetRecordConverter(ctx context.Context) RecordConverter {
	if AcceptsEncodedRecords(ctx) {
		return NewEncodedRecord
	}
	return NewRecordMessage
}

// NewEncodedRecord is NewRecordMessage without the cost of building a map and
// marshaling it by reflection. The message holds its encoded contents as unknown
// fields, so it marshals to an equal record but its getters return nothing.
func NewEncodedRecord(schema *record.Schema, base record.Record, embedding record.Embedding) (*lagboundv1.Record, error) {
	var scratch [512]byte
	head := appendDelimited(scratch[:0], idTag, base.ID)
	head = protowire.AppendVarint(append(head, versionTag), base.Version)
	if base.SourceVersion != 0 {
		const sourceVersionNumber = 80
		head = protowire.AppendVarint(protowire.AppendTag(head, sourceVersionNumber, protowire.VarintType), base.SourceVersion)
	}
	for id, value := range base.AllFields() {
		if int(id) >= len(schema.Fields) {
			return nil, newUnknownFieldError(base.ID, id)
		}
		field := &schema.Fields[id]
		if field.LogicalType == "" {
			head = appendMapEntry(head, field.Name, value)
			continue
		}
		encodedValue, err := proto.Marshal(fieldtype.Get(*field).EncodeMessage(value))
		if err != nil {
			return nil, apierror.From(err, apierror.Unavailable)
		}
		head = append(appendEntryHeader(head, field.Name, len(encodedValue)), encodedValue...)
	}
	size := len(head) + measureDelimited(len(embedding)) + measureDelimited(len(base.Payload))
	if overhead := base.Parts.MeasureEmbeddingOverhead(); overhead > 0 {
		size += overhead + len(base.Parts)
	}
	encoded := append(make([]byte, 0, size), head...)
	err := visitEmbeddings(schema, &base, embedding, func(declared record.EmbeddingSpec, value []byte) {
		encoded = appendEmbedding(encoded, declared, value)
	})
	if err != nil {
		return nil, err
	}
	if len(base.Payload) > 0 {
		encoded = appendDelimited(encoded, payloadTag, base.Payload)
	}
	message := &lagboundv1.Record{}
	message.ProtoReflect().SetUnknown(encoded)
	return message, nil
}

func appendEmbedding(buffer []byte, declared record.EmbeddingSpec, value []byte) []byte {
	// A record.Embedding is already a packed repeated float.
	if declared.PartID.GetElementType() == vector.Float16 {
		var scratch [record.MaxDimensions]float32
		values := vector.DecodeFloat16(scratch[:0], value)
		return record.Embedding(appendEmbeddingHeader(buffer, declared.Name, 4*len(values))).AppendValues(values)
	}
	return append(appendEmbeddingHeader(buffer, declared.Name, len(value)), value...)
}

// appendEmbeddingHeader appends what precedes size bytes of packed values.
func appendEmbeddingHeader(buffer []byte, name string, size int) []byte {
	if name == record.DefaultEmbeddingName {
		return appendHeader(buffer, embeddingTag, size)
	}
	const embeddingsNumber = 70
	buffer = protowire.AppendTag(buffer, embeddingsNumber, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(measureDelimited(len(name))+measureDelimited(measureDelimited(size))))
	buffer = appendHeader(protowire.AppendString(append(buffer, nameTag), name), valueTag, measureDelimited(size))
	return appendHeader(buffer, elementTag, size)
}

func measureDelimited(size int) int { return 1 + protowire.SizeBytes(size) }

func appendHeader(buffer []byte, tag byte, size int) []byte {
	return protowire.AppendVarint(append(buffer, tag), uint64(size))
}

func appendDelimited(buffer []byte, tag byte, value []byte) []byte {
	return append(appendHeader(buffer, tag, len(value)), value...)
}

func appendEntryHeader(buffer []byte, name string, valueSize int) []byte {
	buffer = appendHeader(buffer, fieldsTag, measureDelimited(len(name))+measureDelimited(valueSize))
	return appendHeader(protowire.AppendString(append(buffer, nameTag), name), valueTag, valueSize)
}

func appendMapEntry(buffer []byte, name string, value record.Value) []byte {
	switch value.Type {
	case record.Keyword:
		buffer = appendEntryHeader(buffer, name, measureDelimited(len(value.Keyword)))
		return appendDelimited(buffer, keywordTag, value.Keyword)
	case record.KeywordList:
		return appendListEntry(buffer, name, value)
	default:
		buffer = appendEntryHeader(buffer, name, 1+protowire.SizeVarint(uint64(value.Int64)))
		return protowire.AppendVarint(append(buffer, int64Tag), uint64(value.Int64))
	}
}

func appendListEntry(buffer []byte, name string, list record.Value) []byte {
	size := 0
	for keyword := range list.Keywords() {
		size += measureDelimited(len(keyword))
	}
	buffer = appendHeader(appendEntryHeader(buffer, name, measureDelimited(size)), listTag, size)
	for keyword := range list.Keywords() {
		buffer = appendDelimited(buffer, elementTag, keyword)
	}
	return buffer
}
