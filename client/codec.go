package client

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// newLowMemoryOptions returns the options of a call whose encoded request takes only its own size, and only
// until it is sent. By default gRPC keeps it until the response, and one of over 32 KiB takes at least 1 MiB.
func newLowMemoryOptions() []grpc.CallOption {
	codec := unpooledCodec{encoding.GetCodecV2(protocodec.Name)}
	return []grpc.CallOption{grpc.ForceCodecV2(codec), grpc.MaxRetryRPCBufferSize(0)}
}

// unpooledCodec is the protocol buffer codec, except that it allocates a buffer for each request.
type unpooledCodec struct{ encoding.CodecV2 }

func (unpooledCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(message.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// Name is empty, so that the content type stays application/grpc.
func (unpooledCodec) Name() string { return "" }
