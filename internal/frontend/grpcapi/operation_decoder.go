package grpcapi

import (
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// The tags of Operation, of a map entry, and of Value.
const (
	kindTag      = 1<<3 | byte(protowire.VarintType)
	idTag        = idNumber<<3 | byte(protowire.BytesType)
	fieldsTag    = 3<<3 | byte(protowire.BytesType)
	embeddingTag = 4<<3 | byte(protowire.BytesType)
	keyTag       = 1<<3 | byte(protowire.BytesType)
	valueTag     = 2<<3 | byte(protowire.BytesType)
	keywordTag   = 1<<3 | byte(protowire.BytesType)
	int64Tag     = 2<<3 | byte(protowire.VarintType)
	amountTag    = 2<<3 | byte(protowire.VarintType)
)

// The tags of Operation that have two bytes.
const (
	sourceVersionTag = 80<<3 | uint64(protowire.VarintType)
	incrementTag     = 81<<3 | uint64(protowire.BytesType)
)

var mergeOptions = proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}

// operationDecoder gives the results of proto.Unmarshal. It decodes the frequent members of an operation itself,
// because that function fills maps by reflection and converts floats one at a time.
type operationDecoder struct {
	// names holds recent field names, which the operations of a batch repeat.
	names     [8]string
	nameCount int
}

func (d *operationDecoder) decodeOperation(data []byte) (*lagboundv1.Operation, error) {
	operation := &lagboundv1.Operation{}
	for len(data) > 0 {
		length := d.decodeFrequentMember(operation, data)
		if length == 0 {
			if _, _, length = protowire.ConsumeField(data); length < 0 {
				return nil, protowire.ParseError(length)
			}
			if err := mergeOptions.Unmarshal(data[:length], operation); err != nil {
				return nil, err
			}
		}
		data = data[length:]
	}
	return operation, nil
}

// decodeFrequentMember returns the length of the first field of data, or 0 if it has left operation unchanged.
func (d *operationDecoder) decodeFrequentMember(operation *lagboundv1.Operation, data []byte) int {
	if tag, tagLength := protowire.ConsumeVarint(data); tagLength > 1 {
		if length := d.decodeLongTaggedMember(operation, tag, data[tagLength:]); length > 0 {
			return tagLength + length
		}
		return 0
	}
	if kind, length := consumeVarint(data, kindTag); length > 0 {
		operation.Op = lagboundv1.OperationKind(kind)
		return length
	}
	switch content, length := consumeDelimited(data, data[0]); {
	case length == 0:
	case data[0] == idTag && utf8.Valid(content):
		operation.Id = string(content)
		return length
	case data[0] == embeddingTag && len(content)%4 == 0:
		operation.Embedding = record.Embedding(content).Decode(operation.Embedding)
		return length
	case data[0] == fieldsTag && d.decodeFieldEntry(operation, content):
		return length
	}
	return 0
}

// decodeLongTaggedMember returns the length of the value that starts data. It is not positive if operation is unchanged.
func (d *operationDecoder) decodeLongTaggedMember(operation *lagboundv1.Operation, tag uint64, data []byte) int {
	switch tag {
	case sourceVersionTag:
		version, length := protowire.ConsumeVarint(data)
		if length > 0 {
			operation.SourceVersion = &version
		}
		return length
	case incrementTag:
		entry, length := protowire.ConsumeBytes(data)
		name, nameLength := consumeDelimited(entry, keyTag)
		amount, amountLength := consumeVarint(entry[nameLength:], amountTag)
		if nameLength == 0 || amountLength == 0 || nameLength+amountLength != len(entry) || !utf8.Valid(name) {
			return 0
		}
		if operation.Increment == nil {
			operation.Increment = map[string]int64{}
		}
		operation.Increment[d.internName(name)] = int64(amount)
		return length
	}
	return 0
}

// decodeFieldEntry returns false unless entry is a valid key followed by a valid value.
func (d *operationDecoder) decodeFieldEntry(operation *lagboundv1.Operation, entry []byte) bool {
	name, nameLength := consumeDelimited(entry, keyTag)
	content, valueLength := consumeDelimited(entry[nameLength:], valueTag)
	if nameLength == 0 || valueLength == 0 || nameLength+valueLength != len(entry) || !utf8.Valid(name) {
		return false
	}
	value := &lagboundv1.Value{}
	if number, length := consumeVarint(content, int64Tag); length > 0 && length == len(content) {
		value.Kind = &lagboundv1.Value_Int64{Int64: int64(number)}
	} else if text, length := consumeDelimited(content, keywordTag); length > 0 && length == len(content) &&
		utf8.Valid(text) {
		value.Kind = &lagboundv1.Value_Keyword{Keyword: string(text)}
	} else if mergeOptions.Unmarshal(content, value) != nil {
		return false
	}
	if operation.Fields == nil {
		operation.Fields = map[string]*lagboundv1.Value{}
	}
	operation.Fields[d.internName(name)] = value
	return true
}

func (d *operationDecoder) internName(name []byte) string {
	for _, known := range &d.names {
		if known == string(name) {
			return known
		}
	}
	slot := &d.names[d.nameCount%len(d.names)]
	*slot, d.nameCount = string(name), d.nameCount+1
	return *slot
}

// consumeDelimited returns the content and the length of the first field of data. The length is 0 unless that
// field is complete and starts with tag.
func consumeDelimited(data []byte, tag byte) (content []byte, length int) {
	if len(data) == 0 || data[0] != tag {
		return nil, 0
	}
	content, length = protowire.ConsumeBytes(data[1:])
	return content, max(1+length, 0)
}

// consumeVarint is consumeDelimited for a varint.
func consumeVarint(data []byte, tag byte) (value uint64, length int) {
	if len(data) == 0 || data[0] != tag {
		return 0, 0
	}
	value, length = protowire.ConsumeVarint(data[1:])
	return value, max(1+length, 0)
}
