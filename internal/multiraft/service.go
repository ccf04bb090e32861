package multiraft

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/transport"
	"github.com/lagbound/lagbound/internal/wal"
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

// serveMessageStream runs receiveMessages on a goroutine that Close waits for.
func (h *Host) serveMessageStream(_ context.Context, sender transport.NodeID, stream *transport.Stream) error {
	result := make(chan error, 1)
	if !h.tasks.Start(func(context.Context) { result <- h.receiveMessages(sender, stream) }) {
		return errHostStopped
	}
	return <-result
}

// receiveMessages serves a peer's message stream. The peer sends nothing until
// it has compared the handshake with its log, so every stamp and message here
// comes from a disk that holds all that this node has counted.
func (h *Host) receiveMessages(sender transport.NodeID, stream *transport.Stream) error {
	defer context.AfterFunc(h.ctx, stream.Close)()
	inbound := h.peers.getInbound(sender)
	generation := inbound.replaceStream(stream.Close)
	reply := handshake{h.log.GetWitnessedStamp(uint64(sender)), h.log.GetLastEntries()}
	err := stream.Send(nil, reply.encode())

	visitStamp := func(stamp wal.Stamp) { h.log.WitnessStamp(uint64(sender), stamp) }
	visit := func(incoming message) {
		if h.startup.isComplete() {
			h.dispatchMessage(sender, incoming)
		}
	}
	consume := func(frame []byte) error {
		defer h.startRound() // It also sends the replies to the frame.
		inbound.mutex.Lock()
		defer inbound.mutex.Unlock()
		if inbound.generation != generation {
			return errHostStopped
		}
		inbound.hasNewFrame.Store(true)
		err := decodeFrame(frame, visitStamp, visit)
		if err != nil {
			h.config.Logger.Warn("closing a peer's Raft stream", "peer", sender, "error", err)
		}
		return err
	}
	for err == nil {
		err = stream.ReceiveOrSkip(h.inboundFrames, consume) // Raft repeats what is lost.
	}
	inbound.mutex.Lock()
	defer inbound.mutex.Unlock()
	if inbound.generation == generation {
		for _, g := range h.listGroups() {
			g.run(func() { g.handleStreamLoss(sender) })
		}
	}
	return err
}
