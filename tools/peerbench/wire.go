package main

import (
	"context"
	"encoding/binary"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

// message is an encoded protobuf message. Addressing fields by number lets the
// driver call Weaviate without a dependency on it.
type message []byte

func (m message) appendBytes(number protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, number, protowire.BytesType), value)
}

func (m message) appendString(number protowire.Number, value string) message {
	return protowire.AppendString(protowire.AppendTag(m, number, protowire.BytesType), value)
}

func (m message) appendVarint(number protowire.Number, value uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, number, protowire.VarintType), value)
}

// listValues returns the value of each occurrence of a field, without its length prefix.
func (m message) listValues(number protowire.Number) (values []message) {
	for len(m) > 0 {
		fieldNumber, wireType, fieldLength := protowire.ConsumeField(m)
		if fieldLength < 0 {
			break
		}
		if fieldNumber == number {
			value := m[protowire.SizeTag(number):fieldLength]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			values = append(values, value)
		}
		m = m[fieldLength:]
	}
	return values
}

// getValue returns the first value of a field, or nil.
func (m message) getValue(number protowire.Number) message {
	if values := m.listValues(number); len(values) > 0 {
		return values[0]
	}
	return nil
}

func (m message) getVarint(number protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(m.getValue(number))
	return value
}

func encodeEmbedding(embedding []float32) []byte {
	encoded := make([]byte, 0, 4*len(embedding))
	for _, value := range embedding {
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(value))
	}
	return encoded
}

// invokeMethod carries both messages as the unknown fields of an empty one.
func invokeMethod(ctx context.Context, connection *grpc.ClientConn, method string, request message) (message, error) {
	var input, output emptypb.Empty
	input.ProtoReflect().SetUnknown([]byte(request))
	err := connection.Invoke(ctx, method, &input, &output)
	return message(output.ProtoReflect().GetUnknown()), err
}
