package multiraft

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// serviceName carries the version of the stream formats.
	serviceName       = "lagbound.raft.v1.Raft"
	messageStreamName = "raft.v1"
	snapshotMethod    = "Snapshot"
	codecName         = "lagbound-raft"
)

var (
	streamDescription = grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	errHostStopped    = status.Error(codes.Unavailable, "Raft has stopped on this node")

	serviceDescription = grpc.ServiceDesc{
		ServiceName: serviceName,
		HandlerType: (*any)(nil),
		Streams:     []grpc.StreamDesc{describeStream(snapshotMethod, (*Host).receiveSnapshot)},
	}
)

func init() { encoding.RegisterCodecV2(rawCodec{}) }

// consumer receives a stream message, which is valid only during the call.
type consumer func(data []byte) error

// rawCodec sends a []byte and receives into a consumer.
type rawCodec struct{}

func (rawCodec) Name() string { return codecName }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	data, ok := value.([]byte)
	if !ok {
		return nil, fmt.Errorf("codec %s cannot send a %T", codecName, value)
	}
	return mem.BufferSlice{mem.Copy(data, transport.BufferPool)}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	consume, ok := value.(consumer)
	if !ok {
		return fmt.Errorf("codec %s cannot receive into a %T", codecName, value)
	}
	buffer := data.MaterializeToBuffer(transport.BufferPool)
	defer buffer.Free()
	return consume(buffer.ReadOnlyData())
}

func discardData([]byte) error { return nil }

// describeStream runs serve on a host goroutine. The handler returns early when
// the host stops or serve calls abort, since only that interrupts RecvMsg.
func describeStream(name string, serve func(h *Host, stream grpc.ServerStream, abort func()) error) grpc.StreamDesc {
	description := streamDescription
	description.StreamName = name
	description.Handler = func(service any, stream grpc.ServerStream) error {
		h := service.(*Host)
		ctx, abort := context.WithCancel(h.ctx)
		defer abort()
		result := make(chan error, 1)
		if !h.tasks.Start(func(context.Context) { result <- serve(h, stream, abort) }) {
			return errHostStopped
		}
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return status.Error(codes.Unavailable, "the stream was aborted, or Raft has stopped on this node")
		}
	}
	return description
}

func (h *Host) openStream(ctx context.Context, node transport.NodeID, method string) (grpc.ClientStream, error) {
	return h.config.Transport.GetConnection(node).NewStream(ctx, &streamDescription, "/"+serviceName+"/"+method, grpc.CallContentSubtype(codecName))
}
