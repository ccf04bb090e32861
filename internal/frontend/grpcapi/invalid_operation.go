package grpcapi

import (
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// These are the numbers of WriteRequest.operations and Operation.id.
const operationsNumber, idNumber = 1, 2

// errLongOperation means that the next field is an operation above maxFieldBytes.
var errLongOperation = errors.New("the operation exceeds maxFieldBytes")

// invalidOperation is an operation that cannot be decoded. Its bytes are discarded as they arrive,
// except for the id, so that the service refuses it and the later operations on that id.
type invalidOperation struct {
	placeholder *lagboundv1.Operation
	// remainingBytes is the unread length of the operation, and fieldBytes that of its current field.
	remainingBytes, fieldBytes int
}

// measureFieldHeader returns the number and the sizes of the first field of data, whose content may be incomplete.
func measureFieldHeader(data []byte) (number protowire.Number, headerBytes, contentBytes int, err error) {
	number, wireType, tagLength := protowire.ConsumeTag(data)
	switch {
	case tagLength < 0:
		return 0, 0, 0, protowire.ParseError(tagLength)
	case wireType == protowire.StartGroupType:
		return 0, 0, 0, errMalformedMessage
	case wireType != protowire.BytesType:
		length := protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
		return number, tagLength + length, 0, protowire.ParseError(length)
	}
	size, length := protowire.ConsumeVarint(data[tagLength:])
	if size > record.MaxRequestBytes {
		return 0, 0, 0, errMalformedMessage
	}
	return number, tagLength + length, int(size), protowire.ParseError(length)
}

// discardBytes returns how many bytes of data it has consumed.
func (o *invalidOperation) discardBytes(data []byte) (offset int, err error) {
	hasEnd := len(data) >= o.remainingBytes
	data = data[:min(len(data), o.remainingBytes)]
	for offset < len(data) {
		if o.fieldBytes == 0 {
			number, headerBytes, contentBytes, err := measureFieldHeader(data[offset:])
			end := offset + headerBytes + contentBytes
			isID := number == idNumber && contentBytes <= record.MaxIDBytes
			if !hasEnd && (errors.Is(err, io.ErrUnexpectedEOF) || isID && end > len(data)) {
				break
			}
			if err != nil || end > o.remainingBytes {
				return 0, errMalformedMessage
			}
			if isID {
				o.placeholder.Id = string(data[end-contentBytes : end])
			}
			o.fieldBytes = end - offset
		}
		count := min(o.fieldBytes, len(data)-offset)
		o.fieldBytes, offset = o.fieldBytes-count, offset+count
	}
	o.remainingBytes -= offset
	return offset, nil
}

// failOperation appends a placeholder for the operation with which data starts, and returns the bytes consumed.
func (d *chunkDecoder) failOperation(data []byte, cause error) (int, error) {
	_, headerBytes, contentBytes, err := measureFieldHeader(data)
	if err != nil {
		return 0, errMalformedMessage
	}
	batch := d.request.(*lagboundv1.WriteRequest)
	if d.operationErrors == nil {
		d.operationErrors = jsonapi.OperationErrors{}
	}
	index := len(batch.Operations)
	d.operationErrors[index] = apierror.New(apierror.InvalidArgument, "operations[%d] is invalid: %v", index, cause)
	d.invalid = invalidOperation{placeholder: &lagboundv1.Operation{}, remainingBytes: contentBytes}
	batch.Operations = append(batch.Operations, d.invalid.placeholder)
	count, err := d.invalid.discardBytes(data[headerBytes:])
	return headerBytes + count, err
}

// mergeFields decodes complete fields that have been measured. An operation with invalid UTF-8 fails alone.
func (d *chunkDecoder) mergeFields(data []byte) (err error) {
	if batch, isBatch := d.request.(*lagboundv1.WriteRequest); isBatch {
		err = d.mergeBatchFields(batch, data)
	} else {
		err = mergeOptions.Unmarshal(data, d.request)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "the request message is invalid: %v", err)
	}
	return nil
}

func (d *chunkDecoder) mergeBatchFields(batch *lagboundv1.WriteRequest, data []byte) error {
	for len(data) > 0 {
		field, length, err := consumeField(batch.ProtoReflect().Descriptor(), data)
		switch {
		case err != nil:
		case field.number == operationsNumber && field.isDelimited:
			err = d.appendOperation(batch, field.content, data)
		default:
			err = mergeOptions.Unmarshal(data[:length], batch)
		}
		if err != nil {
			return err
		}
		data = data[length:]
	}
	return nil
}

// appendOperation decodes content, which is that of the first field of data.
func (d *chunkDecoder) appendOperation(batch *lagboundv1.WriteRequest, content, data []byte) error {
	operation, err := d.operations.decodeOperation(content)
	if err == nil {
		err = unpackEmbeddings(operation)
	}
	if err != nil {
		_, err = d.failOperation(data, err)
		return err
	}
	batch.Operations = append(batch.Operations, operation)
	return nil
}
