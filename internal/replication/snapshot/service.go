// Package snapshot transfers a replica's state from one node to another. It makes no
// Raft decision: its caller chooses what to send, and its Recipient what to keep.
//
// The sender opens a stream with a request, and the recipient replies with the number of chunks
// that it has. The sender then sends the remaining chunks and half-closes the stream, and the
// recipient replies again once the snapshot is durable. An empty chunk aborts the transfer.
package snapshot

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	serviceName = "lagbound.raft.v1.Raft"
	methodName  = "SnapshotV2"

	maxConcurrentTransfers = 2 // In each direction.
	defaultBytesPerSecond  = 256 << 20
	maxChunkBytes          = 128 << 10

	// A stream ends after stallTimeout without a message, and a transfer after
	// resumeTimeout without a stream.
	stallTimeout   = 20 * time.Second
	resumeTimeout  = time.Minute
	installTimeout = 5 * time.Minute
	// contendedResumeTimeout replaces resumeTimeout while another transfer waits for a slot,
	// because a group may have no majority without that transfer's recipient.
	contendedResumeTimeout = 3 * time.Second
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
	// IsSilent reports whether peer has lately answered nothing, inside or outside a transfer.
	IsSilent(peer transport.NodeID) bool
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
	// limiter paces the bytes of all outgoing transfers together.
	limiter    *rate.Limiter
	chunkBytes int

	mutex     sync.Mutex
	sendCount int
	// sendRefusedAt is when TryReserveSend last failed.
	sendRefusedAt time.Time
	sending       map[*outgoingTransfer]context.CancelFunc
	receiving     map[membership.GroupID]*incomingTransfer
}

// NewService registers the service with peers. It receives on goroutines of tasks, and
// sends at most bytesPerSecond, or 256 MiB if that is zero.
func NewService(peers *transport.Transport, tasks *concurrent.Group, recipient Recipient, bytesPerSecond int64) *Service {
	s := &Service{
		transport: peers, tasks: tasks, recipient: recipient, receiving: map[membership.GroupID]*incomingTransfer{},
		sending:    map[*outgoingTransfer]context.CancelFunc{},
		limiter:    rate.NewLimiter(rate.Limit(cmp.Or(bytesPerSecond, defaultBytesPerSecond)), 8*maxChunkBytes),
		chunkBytes: failpoint.Vary(maxChunkBytes, 4<<10),
	}
	stream := *describeStream()
	stream.Handler = s.serveStream
	peers.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName, HandlerType: (*any)(nil), Streams: []grpc.StreamDesc{stream},
	}, s)
	return s
}

// GetLimiter returns the limit on the bytes of outgoing transfers.
func (s *Service) GetLimiter() *rate.Limiter { return s.limiter }

func describeStream() *grpc.StreamDesc {
	return &grpc.StreamDesc{StreamName: methodName, ClientStreams: true, ServerStreams: true}
}

// TryReserveSend takes one of the slots for outgoing transfers, without waiting.
func (s *Service) TryReserveSend() (release func(), isReserved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sendCount >= maxConcurrentTransfers {
		s.sendRefusedAt = time.Now()
		for transfer, cancel := range s.sending {
			if s.isCutOff(transfer.node, &transfer.progress) {
				cancel()
			}
		}
		return nil, false
	}
	s.sendCount++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sendCount--
	}, true
}

// progressClock holds when a transfer began, or last passed a chunk.
type progressClock struct{ last atomic.Pointer[time.Time] }

func (c *progressClock) recordProgress() { c.last.Store(new(time.Now())) }

// isCutOff reports whether a transfer with peer must yield its slot to one that waits. A partition
// closes no stream, and a transfer that is merely slow has a peer that answers.
func (s *Service) isCutOff(peer transport.NodeID, progress *progressClock) bool {
	return time.Since(*progress.last.Load()) >= contendedResumeTimeout && s.recipient.IsSilent(peer)
}

// getResumeTimeout returns how long an outgoing transfer may keep its slot without progress.
func (s *Service) getResumeTimeout() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.sendRefusedAt) < contendedResumeTimeout {
		return contendedResumeTimeout
	}
	return resumeTimeout
}
