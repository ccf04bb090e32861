package grpcapi

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lagbound/lagbound/internal/coordinator/inflight"
)

const (
	// grpc-go does not report the release of a buffer of 1 KiB or less.
	minResponseBufferBytes = 2 << 10
	// Above this size the shared pool would round a buffer up to 1 MiB.
	maxPooledResponseBytes = 32 << 10
)

// encodedResponse keeps its call's reservation while the response waits in
// grpc-go's send queue, which outlasts the handler if the client reads slowly.
// It is the mem.BufferPool of its own buffer, to learn when that is released.
type encodedResponse struct {
	mem.BufferPool
	call        *call
	buffer      *[]byte
	transfer    *inflight.Transfer
	stopWaiting func() bool
	releaseOnce sync.Once
}

func (c *call) encodeResponse(message proto.Message, guardsValues bool) (*encodedResponse, error) {
	size := proto.Size(message)
	var err error
	if inflight.IsReport(message) {
		err = c.reservation.SwitchToReport(c, int64(size)) // Each call has its own encoding.
	} else {
		err = c.reservation.SwitchToResponse(int64(size))
	}
	if err != nil {
		return nil, err
	}
	response := &encodedResponse{BufferPool: mem.DefaultBufferPool(), call: c}
	if size > maxPooledResponseBytes {
		response.BufferPool = mem.NopBufferPool{}
	}
	response.buffer = response.Get(max(size, minResponseBufferBytes))
	if *response.buffer, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*response.buffer)[:0],
		message); err != nil {
		return nil, fmt.Errorf("encode the response: %w", err)
	}
	if guardsValues {
		if guarded := guardValues(*response.buffer, message.ProtoReflect().Descriptor()); guarded != nil {
			response.BufferPool.Put(response.buffer)
			replacement := &emptypb.Empty{}
			replacement.ProtoReflect().SetUnknown(guarded)
			return c.encodeResponse(replacement, false)
		}
	}
	// A queued response cannot be withdrawn, so a timeout closes the connection.
	response.transfer = c.server.limiter.StartTransfer(func(*inflight.Transfer) {
		c.server.config.Logger.Warn("closing a gRPC connection that does not read its responses",
			"client", c.connection.RemoteAddr())
		_ = c.connection.socket.Close()
	})
	response.transfer.AddProgress(size)
	// grpc-go drops the buffers of a closed connection without releasing them.
	response.stopWaiting = context.AfterFunc(c.connection.ctx, response.release)
	return response, nil
}

// Put is called when grpc-go has written or discarded the response.
func (r *encodedResponse) Put(buffer *[]byte) {
	r.abandon()
	r.BufferPool.Put(buffer)
}

// abandon releases the reservation without waiting for the connection to close.
func (r *encodedResponse) abandon() {
	r.stopWaiting()
	r.release()
}

func (r *encodedResponse) release() {
	r.releaseOnce.Do(func() {
		r.transfer.Stop()
		r.call.release()
	})
}

// codec is the protocol buffer codec, except that it passes an encodedResponse through.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(protocodec.Name)} }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	if response, ok := message.(*encodedResponse); ok {
		return mem.BufferSlice{mem.NewBuffer(response.buffer, response)}, nil
	}
	return c.CodecV2.Marshal(message)
}
