package hints

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// Hints are dropped beyond these bounds on one sender's queue and on all queues.
	maxQueueBytes        = 256 << 10
	maxTotalQueueBytes   = 1 << 20
	messageOverheadBytes = 96
	// retryDelay follows a failed stream.
	retryDelay = 3 * time.Second
)

// sender streams hints to one node.
type sender struct {
	exchange *Exchange
	client   peerpb.HintsClient
	cancel   context.CancelFunc
	wake     chan struct{}
	// isSuspended is set between streams, and after the last.
	isSuspended atomic.Bool

	mutex      sync.Mutex
	queue      []*peerpb.ShardHints
	queueBytes int64
}

func (e *Exchange) startSender(ctx context.Context, node transport.NodeID) *sender {
	s := &sender{exchange: e, client: peerpb.NewHintsClient(e.transport.GetConnection(node)), wake: make(chan struct{}, 1)}
	ctx, s.cancel = context.WithCancel(ctx)
	e.tasks.Start(func(context.Context) {
		for {
			err := s.runStream(ctx)
			s.isSuspended.Store(true)
			s.takeQueue()
			e.logger.Debug("a stream of neighbor hints ended", "node", node, "error", err)
			if !concurrent.Sleep(ctx, retryDelay) {
				return
			}
			s.isSuspended.Store(false)
		}
	})
	return s
}

func (s *sender) enqueue(hints *peerpb.ShardHints) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := int64(len(hints.GetHints()) + messageOverheadBytes)
	if s.isSuspended.Load() || s.queueBytes+size > maxQueueBytes || s.exchange.queuedBytes.Load()+size > maxTotalQueueBytes {
		return
	}
	s.queue, s.queueBytes = append(s.queue, hints), s.queueBytes+size
	s.exchange.queuedBytes.Add(size)
	concurrent.Signal(s.wake)
}

func (s *sender) takeQueue() []*peerpb.ShardHints {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queue
	s.exchange.queuedBytes.Add(-s.queueBytes)
	s.queue, s.queueBytes = nil, 0
	return queue
}

// runStream sends the queue until the stream fails or ctx ends.
func (s *sender) runStream(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.client.SendHints(ctx)
	for err == nil {
		select {
		case <-s.wake:
			if queue := s.takeQueue(); len(queue) > 0 {
				err = stream.Send(&peerpb.SendHintsRequest{Coverage: s.exchange.builder.Load().GetCoverage(), Shards: queue})
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if stream != nil && errors.Is(err, io.EOF) {
		_, err = stream.CloseAndRecv()
	}
	return err
}
