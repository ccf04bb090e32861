package grpcapi

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// The tags of Record, its map entries and Value. The protobuf library encodes
// maps by reflection, which would be a tenth of a search's CPU time.
const (
	recordsTag   = 1<<3 | byte(protowire.BytesType)
	idTag        = 1<<3 | byte(protowire.BytesType)
	versionTag   = 2<<3 | byte(protowire.VarintType)
	fieldsTag    = 3<<3 | byte(protowire.BytesType)
	embeddingTag = 4<<3 | byte(protowire.BytesType)
	payloadTag   = 5<<3 | byte(protowire.BytesType)
	distanceTag  = 6<<3 | byte(protowire.Fixed32Type)
	nameTag      = 1<<3 | byte(protowire.BytesType)
	valueTag     = 2<<3 | byte(protowire.BytesType)
	keywordTag   = 1<<3 | byte(protowire.BytesType)
	int64Tag     = 2<<3 | byte(protowire.VarintType)
)

// responseEncoder encodes a response whose field 1 may hold records.
type responseEncoder struct {
	records     []*lagboundv1.Record
	recordSizes []int
	// rest is the response without its records.
	rest proto.Message
	size int
}

func newResponseEncoder(message proto.Message) responseEncoder {
	e := responseEncoder{rest: message}
	switch response := message.(type) {
	case *lagboundv1.SearchResponse:
		e.records, e.rest = response.GetRecords(), &lagboundv1.SearchResponse{MissingShards: response.GetMissingShards()}
	case *lagboundv1.QueryResponse:
		e.records, e.rest = response.GetRecords(), &lagboundv1.QueryResponse{NextCursor: response.GetNextCursor(), MissingShards: response.GetMissingShards()}
	}
	e.recordSizes, e.size = make([]int, len(e.records)), proto.Size(e.rest)
	for i, record := range e.records {
		e.recordSizes[i] = measureRecord(record)
		e.size += measureDelimited(e.recordSizes[i])
	}
	return e
}

func (e *responseEncoder) appendTo(buffer []byte) ([]byte, error) {
	for i, record := range e.records {
		buffer = appendRecord(appendHeader(buffer, recordsTag, e.recordSizes[i]), record)
	}
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, e.rest)
}

func measureDelimited(size int) int { return 1 + protowire.SizeBytes(size) }

func appendHeader(buffer []byte, tag byte, size int) []byte {
	return protowire.AppendVarint(append(buffer, tag), uint64(size))
}

func appendString(buffer []byte, tag byte, value string) []byte {
	return protowire.AppendString(append(buffer, tag), value)
}

func measureValue(value *lagboundv1.Value) int {
	switch kind := value.GetKind().(type) {
	case *lagboundv1.Value_Keyword:
		return measureDelimited(len(kind.Keyword))
	case *lagboundv1.Value_Int64:
		return 1 + protowire.SizeVarint(uint64(kind.Int64))
	}
	return 0
}

func measureRecord(record *lagboundv1.Record) int {
	size := measureDelimited(len(record.GetId())) + 1 + protowire.SizeVarint(record.GetVersion())
	for name, value := range record.GetFields() {
		size += measureDelimited(measureDelimited(len(name)) + measureDelimited(measureValue(value)))
	}
	for _, length := range [...]int{4 * len(record.GetEmbedding()), len(record.GetPayload())} {
		if length > 0 {
			size += measureDelimited(length)
		}
	}
	if record.Distance != nil {
		size += 1 + protowire.SizeFixed32()
	}
	return size
}

func appendRecord(buffer []byte, record *lagboundv1.Record) []byte {
	buffer = protowire.AppendVarint(append(appendString(buffer, idTag, record.GetId()), versionTag), record.GetVersion())
	for name, value := range record.GetFields() {
		valueSize := measureValue(value)
		buffer = appendHeader(buffer, fieldsTag, measureDelimited(len(name))+measureDelimited(valueSize))
		buffer = appendHeader(appendString(buffer, nameTag, name), valueTag, valueSize)
		switch kind := value.GetKind().(type) {
		case *lagboundv1.Value_Keyword:
			buffer = appendString(buffer, keywordTag, kind.Keyword)
		case *lagboundv1.Value_Int64:
			buffer = protowire.AppendVarint(append(buffer, int64Tag), uint64(kind.Int64))
		}
	}
	if embedding := record.GetEmbedding(); len(embedding) > 0 {
		buffer = appendHeader(buffer, embeddingTag, 4*len(embedding))
		for _, value := range embedding {
			buffer = protowire.AppendFixed32(buffer, math.Float32bits(value))
		}
	}
	if record.GetPayload() != "" {
		buffer = appendString(buffer, payloadTag, record.GetPayload())
	}
	if record.Distance != nil {
		buffer = protowire.AppendFixed32(append(buffer, distanceTag), math.Float32bits(record.GetDistance()))
	}
	return buffer
}
