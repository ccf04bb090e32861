package grpcapi

import (
	"cmp"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Heap sizes of decoded parts, rounded up.
const (
	messageHeapBytes = 48
	fieldHeapBytes   = 16
	mapHeapBytes     = 272
	// A oneof is an interface value and the wrapper of one member.
	maxOneofHeapBytes = 48
)

// maxMessageDepth bounds the recursion. Each level of "$or" is a map entry, a Condition and a Filter.
const maxMessageDepth = 3 * (record.MaxAlternatives + 2)

var errMalformedMessage = apierror.New(apierror.InvalidArgument, "the request is not a well-formed protocol buffer message")

// wireField is one encoded field. descriptor is nil if the field is unknown.
type wireField struct {
	number     protowire.Number
	descriptor protoreflect.FieldDescriptor
	// content is set for a length-delimited field.
	content     []byte
	isDelimited bool
}

// consumeField returns the first field of data and its encoded length, or
// io.ErrUnexpectedEOF if data ends inside it.
func consumeField(message protoreflect.MessageDescriptor, data []byte) (field wireField, length int, err error) {
	number, wireType, tagLength := protowire.ConsumeTag(data)
	if tagLength < 0 {
		return field, 0, protowire.ParseError(tagLength)
	}
	switch wireType {
	case protowire.StartGroupType:
		// No request has a group, and skipping one recurses without a useful bound.
		return field, 0, errMalformedMessage
	case protowire.BytesType:
		field.isDelimited = true
		field.content, length = protowire.ConsumeBytes(data[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
	}
	field.number, field.descriptor = number, message.Fields().ByNumber(number)
	return field, tagLength + length, protowire.ParseError(length)
}

// checkKnown refuses an unknown field in a message of the public API, because dropping it would change the request's meaning.
func checkKnown(message protoreflect.MessageDescriptor, field wireField) error {
	if field.descriptor != nil || message.ParentFile() != lagboundv1.File_lagbound_v1_lagbound_proto {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "a %s has field number %d, which this node's release does not support",
		message.Name(), field.number)
}

// messageMeter estimates the heap size of a message from its encoding, without
// allocating. An empty operation takes 2 bytes encoded and over 100 decoded.
type messageMeter struct {
	heapBytes int64
	// packedBytes is the size of the packed lists so far. The decoder copies a
	// list each time that it extends it.
	packedBytes int64
	hasMap      bool
	// elementCounts is indexed like the fields of a request. Those beyond its length share the last count.
	elementCounts [24]int16
	depth         int
}

// measureRequestFields measures the complete fields at the start of data, and
// returns their length.
func (m *messageMeter) measureRequestFields(request protoreflect.MessageDescriptor, data []byte) (int, error) {
	offset := 0
	for offset < len(data) {
		field, length, err := consumeField(request, data[offset:])
		isIncomplete := errors.Is(err, io.ErrUnexpectedEOF)
		if isIncomplete {
			length = len(data) - offset
		}
		switch {
		case length > maxFieldBytes && request.Name() == "WriteRequest" && field.number == operationsNumber:
			return offset, cmp.Or(m.countElement(field), errLongOperation)
		case length > maxFieldBytes:
			return 0, newOversizedFieldError(field.descriptor)
		case isIncomplete:
			return offset, nil
		case err != nil:
			return 0, errMalformedMessage
		}
		if err := checkKnown(request, field); err != nil {
			return 0, err
		}
		if err := m.countElement(field); err != nil {
			return 0, err
		}
		if err := m.measureField(field); err != nil {
			return 0, err
		}
		offset += length
	}
	return offset, nil
}

func newOversizedFieldError(field protoreflect.FieldDescriptor) error {
	name := protoreflect.Name("an unknown field")
	if field != nil {
		name = field.Name()
	}
	return apierror.New(apierror.InvalidArgument, "one value of %s is longer than the limit of %d bytes", name, maxFieldBytes)
}

// countElement limits the operations, ids or map entries of a request.
func (m *messageMeter) countElement(field wireField) error {
	if field.descriptor == nil || field.descriptor.Cardinality() != protoreflect.Repeated || field.descriptor.IsPacked() {
		return nil
	}
	limit := record.MaxBatchSize
	if field.descriptor.IsMap() {
		limit = record.MaxFieldCount
		key, _, _ := consumeField(field.descriptor.Message(), field.content) // measureField reports an error.
		if lagboundv1.IsReservedKey(string(key.content)) {
			return nil
		}
	}
	count := &m.elementCounts[min(field.descriptor.Index(), len(m.elementCounts)-1)]
	*count++
	if int(*count) > limit {
		return apierror.New(apierror.InvalidArgument, "%s has more than the limit of %d elements", field.descriptor.Name(), limit)
	}
	return nil
}

func (m *messageMeter) measureField(field wireField) error {
	switch descriptor := field.descriptor; {
	case descriptor == nil:
	case !field.isDelimited:
		m.heapBytes += fieldHeapBytes
	case descriptor.Message() != nil:
		if !m.hasMap && descriptor.IsMap() {
			m.hasMap = true
			m.heapBytes += mapHeapBytes
		}
		if err := m.measureMessage(descriptor.Message(), field.content); err != nil {
			return err
		}
	case descriptor.IsPacked():
		m.packedBytes += int64(len(field.content))
		m.heapBytes += m.packedBytes
	case descriptor.FullName() == float16ValuesField:
		m.heapBytes += int64(2 * len(field.content))
	default:
		m.heapBytes += int64(fieldHeapBytes + len(field.content))
	}
	if m.heapBytes > record.MaxDecodedRequestBytes {
		return apierror.New(apierror.InvalidArgument, "%s has too many elements: the decoded request exceeds the limit of %d bytes",
			field.descriptor.Name(), record.MaxDecodedRequestBytes)
	}
	return nil
}

func (m *messageMeter) measureMessage(message protoreflect.MessageDescriptor, data []byte) error {
	if m.depth == maxMessageDepth {
		return apierror.New(apierror.InvalidArgument, "filter.$or has more than the limit of %d levels", record.MaxAlternatives)
	}
	nested := messageMeter{heapBytes: m.heapBytes + messageHeapBytes, depth: m.depth + 1}
	if !message.IsMapEntry() {
		nested.heapBytes += estimateFieldsBytes(message)
	}
	for len(data) > 0 {
		field, length, err := consumeField(message, data)
		if err != nil {
			return errMalformedMessage
		}
		if err := checkKnown(message, field); err != nil {
			return err
		}
		if err := nested.measureField(field); err != nil {
			return err
		}
		data = data[length:]
	}
	m.heapBytes = nested.heapBytes
	return nil
}

// estimateFieldsBytes returns the size of message's fields, in which the members of a oneof share theirs.
func estimateFieldsBytes(message protoreflect.MessageDescriptor) int64 {
	size, oneofs := fieldHeapBytes*message.Fields().Len(), message.Oneofs()
	for i := range oneofs.Len() {
		size -= max(0, fieldHeapBytes*oneofs.Get(i).Fields().Len()-maxOneofHeapBytes)
	}
	return int64(size)
}
