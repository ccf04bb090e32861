package shipping

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
)

// Server implements peerpb.ShippingServer.
type Server struct {
	peerpb.UnimplementedShippingServer
	// GetData returns nil until the node is in an initialized cluster.
	GetData func() (*shard.Set, *builder.Builder)
	// GetLimiter returns the limit on bytes that checkpoints share with snapshots.
	GetLimiter func() *rate.Limiter
}

// FetchCheckpoint implements peerpb.ShippingServer.
func (s *Server) FetchCheckpoint(request *peerpb.FetchCheckpointRequest, stream peerpb.Shipping_FetchCheckpointServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	writer := &chunkWriter{ctx: ctx, stream: stream, limiter: s.GetLimiter(), timeout: time.AfterFunc(senderTimeout, cancel)}
	defer writer.timeout.Stop()
	// A Send to a paused recipient ends only when this function returns.
	result := make(chan error, 1)
	go func() {
		stopKeepalives := writer.startKeepalives()
		err := s.sendCheckpoint(ctx, request, writer)
		stopKeepalives()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Server) sendCheckpoint(ctx context.Context, request *peerpb.FetchCheckpointRequest, writer io.Writer) error {
	set, source := s.GetData()
	if set == nil {
		return errors.New("the node holds no replica yet")
	}
	if err := waitForIndex(ctx, set.List(), request.GetReplicas()); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(writer, maxChunkBytes)
	if err := source.ExportCheckpoint(ctx, buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return set.ConfirmRecords()
}

// waitForIndex returns nil once all replicas serve, and their index has reached the recipient's change logs.
// Those then have every change after the checkpoint's watermarks.
func waitForIndex(ctx context.Context, replicas []*shard.Replica, requested []*peerpb.ReplicaSequence) error {
	var ranges []record.Range
	sequences := map[record.Range]uint64{}
	for _, replica := range requested {
		keyRange := replica.GetRange().ToRange()
		ranges, sequences[keyRange] = append(ranges, keyRange), replica.GetSequence()
	}
	if own := listRanges(replicas); !coverSameKeys(own, ranges) {
		return fmt.Errorf("the node has the key ranges %v, expected %v", own, ranges)
	}
	for _, replica := range replicas {
		state := replica.GetState()
		if !replica.GetIndexStatus().Serving {
			return fmt.Errorf("the replica of shard %d does not serve", state.ID)
		}
		if _, err := replica.WaitForIndex(ctx, false, sequences[state.Range]); err != nil {
			return err
		}
	}
	return nil
}

// chunkWriter sends its input at the limiter's rate.
type chunkWriter struct {
	ctx     context.Context
	limiter *rate.Limiter
	// timeout cancels ctx.
	timeout *time.Timer
	yielder concurrent.Yielder

	// mutex guards stream.
	mutex  sync.Mutex
	stream peerpb.Shipping_FetchCheckpointServer
}

func (w *chunkWriter) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, maxChunkBytes) {
		w.yielder.YieldAtLowestPriority()
		if err := w.limiter.WaitN(w.ctx, len(chunk)); err != nil {
			return byteCount, err
		}
		if err := w.sendChunk(chunk); err != nil {
			return byteCount, err
		}
		w.timeout.Reset(senderTimeout)
		byteCount += len(chunk)
	}
	return byteCount, nil
}

func (w *chunkWriter) sendChunk(chunk []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stream.Send(&peerpb.FetchCheckpointResponse{Chunk: chunk})
}

func (w *chunkWriter) startKeepalives() (stop func()) {
	tasks := concurrent.NewGroup()
	tasks.Start(func(ctx context.Context) {
		for concurrent.Sleep(ctx, keepaliveInterval) {
			if w.ctx.Err() != nil || w.sendChunk(nil) != nil {
				return
			}
		}
	})
	return tasks.Stop
}
