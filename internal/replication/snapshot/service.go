// Package snapshot transfers a replica's state from one node to another. It makes no
// Raft decision: its caller chooses what to send, and its Recipient what to keep.
package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// serviceName carries the version of the stream's format.
	serviceName = "lagbound.raft.v1.Raft"
	methodName  = "Snapshot"

	maxConcurrentTransfers = 2 // In each direction.
	installTimeout         = 5 * time.Minute
)

var (
	streamDescription = grpc.StreamDesc{StreamName: methodName, ClientStreams: true, ServerStreams: true}
	errAborted        = status.Error(codes.Unavailable, "the stream was aborted, or Raft has stopped on this node")
)

// Source is a consistent copy of a state machine.
type Source interface {
	GetState() membership.AppliedState
	io.WriterTo
	io.Closer
}

// Recipient stores the snapshots that a node receives.
type Recipient interface {
	// Check is called before and after Stage. An error refuses the snapshot.
	Check(sender transport.NodeID, header Header) error
	// Stage consumes stream into temporary storage.
	Stage(header Header, stream io.Reader) (Staged, error)
}

// Staged is a received snapshot. Exactly one of its methods is called.
type Staged interface {
	// Deliver returns nil once the replica durably holds the snapshot's index.
	Deliver() error
	Discard()
}

// Service sends and receives the snapshots of one node. It is safe for concurrent use.
type Service struct {
	transport *transport.Transport
	tasks     *concurrent.Group
	recipient Recipient

	mutex     sync.Mutex
	sendCount int
	receiving map[membership.GroupID]bool
}

// NewService registers the service with peers. It receives on goroutines of tasks.
func NewService(peers *transport.Transport, tasks *concurrent.Group, recipient Recipient) *Service {
	s := &Service{transport: peers, tasks: tasks, recipient: recipient, receiving: map[membership.GroupID]bool{}}
	description := streamDescription
	description.Handler = s.serveStream
	peers.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, HandlerType: (*any)(nil), Streams: []grpc.StreamDesc{description}}, s)
	return s
}

// TryReserveSend takes one of the slots for outgoing transfers, without waiting.
func (s *Service) TryReserveSend() (release func(), isReserved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sendCount >= maxConcurrentTransfers {
		return nil, false
	}
	s.sendCount++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sendCount--
	}, true
}

// Send returns nil once node has durably stored header.State.Index.
func (s *Service) Send(ctx context.Context, node transport.NodeID, header Header, source Source) error {
	ctx, cancel := context.WithCancel(appendSenderTerm(ctx, header.SenderTerm))
	defer cancel()
	timeout := time.AfterFunc(stallTimeout, cancel)
	defer timeout.Stop()
	stream, err := s.transport.GetConnection(node).NewStream(ctx, &streamDescription, "/"+serviceName+"/"+methodName, grpc.CallContentSubtype(codecName))
	if err != nil {
		return err
	}
	writer := &chunkWriter{stream: stream, timeout: timeout}
	// When the recipient ends the stream, only RecvMsg returns the reason.
	if err := writer.writeSnapshot(header, source); err != nil && !writer.isRefused {
		return err
	}
	timeout.Reset(installTimeout)
	return stream.RecvMsg(consumer(discardData))
}

// serveStream returns early when tasks stop or the stream stalls, since only that interrupts RecvMsg.
func (s *Service) serveStream(_ any, stream grpc.ServerStream) error {
	ctx, abort := context.WithCancel(s.tasks.Context())
	defer abort()
	result := make(chan error, 1)
	if !s.tasks.Start(func(context.Context) { result <- s.receive(stream, abort) }) {
		return errAborted
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errAborted
	}
}

// receive replies once the replica durably holds the snapshot's index.
func (s *Service) receive(stream grpc.ServerStream, abort func()) error {
	reader := &chunkReader{stream: stream, timeout: time.AfterFunc(stallTimeout, abort)}
	defer reader.timeout.Stop()
	senderTerm, err := readSenderTerm(stream.Context())
	if err != nil {
		return err
	}
	sender, header := transport.GetStreamSender(stream), Header{SenderTerm: senderTerm}
	if err := stream.RecvMsg(consumer(header.decode)); err != nil {
		return err
	}
	if err := s.recipient.Check(sender, header); err != nil {
		return err
	}
	if err := s.reserveReceive(header.Group); err != nil {
		return err
	}
	defer s.releaseReceive(header.Group)
	reader.timeout.Stop()
	staged, err := s.recipient.Stage(header, reader)
	if err != nil {
		return err
	}
	// Only a cleanly ended stream is complete.
	_, err = io.Copy(io.Discard, reader)
	if err := cmp.Or(err, s.recipient.Check(sender, header)); err != nil {
		staged.Discard()
		return err
	}
	if err := staged.Deliver(); err != nil {
		return err
	}
	return stream.SendMsg([]byte{})
}

func (s *Service) reserveReceive(id membership.GroupID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.receiving[id] || len(s.receiving) >= maxConcurrentTransfers {
		return fmt.Errorf("the node is receiving %d snapshots; the limit is %d, and one per group", len(s.receiving), maxConcurrentTransfers)
	}
	s.receiving[id] = true
	return nil
}

func (s *Service) releaseReceive(id membership.GroupID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.receiving, id)
}
