package client

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// newLowMemoryOptions returns the options of a call whose encoded request is kept only until it is sent.
// By default gRPC keeps it until the response.
func newLowMemoryOptions() []grpc.CallOption { return []grpc.CallOption{grpc.MaxRetryRPCBufferSize(0)} }

// writeCodec is the protocol buffer codec of one WriteRequest. Its buffer has only the request's size,
// whereas one of over 32 KiB from gRPC's pool takes at least 1 MiB.
type writeCodec struct {
	encoding.CodecV2
	// operationBytes is at least the encoded size of the operations.
	operationBytes int
	// isPacked applies packEmbeddings to them.
	isPacked bool
}

var protoCodec = encoding.GetCodecV2(protocodec.Name)

// encodeOperations returns a WriteRequest with only operations, in a buffer with spareBytes of capacity left.
func (c *writeCodec) encodeOperations(operations []*lagboundv1.Operation, spareBytes int) (encoded []byte, err error) {
	encoded = make([]byte, 0, c.operationBytes+spareBytes)
	for i := 0; i < len(operations) && err == nil; i++ {
		encoded, err = appendOperation(encoded, operations[i], c.isPacked)
	}
	return encoded, err
}

func (c *writeCodec) Marshal(message any) (mem.BufferSlice, error) {
	request := message.(*lagboundv1.WriteRequest)
	rest := &lagboundv1.WriteRequest{IdempotencyKey: request.IdempotencyKey, Elastic: request.Elastic}
	encoded, err := c.encodeOperations(request.Operations, proto.Size(rest))
	if err == nil {
		encoded, err = proto.MarshalOptions{}.MarshalAppend(encoded, rest)
	}
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// Name is empty, so that the content type stays application/grpc.
func (*writeCodec) Name() string { return "" }
