package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// resendBytes exceeds what the transport's flow control lets a broken stream lose.
	resendBytes    = 1536 << 10
	resumeInterval = 200 * time.Millisecond
	abortTimeout   = time.Second
)

// outgoingTransfer writes a byte stream as chunks, over as many streams as it takes.
type outgoingTransfer struct {
	service *Service
	ctx     context.Context
	node    transport.NodeID
	request request

	// recentChunks holds the last of chunkCount finished chunks and the unfinished one,
	// each at its number modulo the length.
	recentChunks [][]byte
	chunkCount   uint64
	// The recipient has at least receivedCount chunks. Each increase clears interruptedAt.
	receivedCount uint64
	interruptedAt time.Time
	progress      progressClock

	// The current stream's next chunk is nextChunk. timeout ends the stream with cancelStream.
	stream       grpc.ClientStream
	nextChunk    uint64
	cancelStream context.CancelFunc
	timeout      *time.Timer
}

// Send returns nil once node has durably stored header.State.Index.
func (s *Service) Send(ctx context.Context, node transport.NodeID, header Header, source Source) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &outgoingTransfer{
		service: s, ctx: ctx, node: node, request: request{transferID: rand.Uint64() | 1, header: header},
		recentChunks: make([][]byte, resendBytes/s.chunkBytes),
	}
	defer s.registerSend(t, cancel)()
	defer t.closeStream()
	if err := t.openStream(); err != nil {
		return err
	}
	t.request.isResumed = true
	err := t.writeSource(source)
	if err != nil {
		t.abort()
	}
	return err
}

func (s *Service) registerSend(t *outgoingTransfer, cancel context.CancelFunc) (unregister func()) {
	t.progress.recordProgress()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sending[t] = cancel
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.sending, t)
	}
}

// writeSource half-closes the stream only if the snapshot is complete.
func (t *outgoingTransfer) writeSource(source Source) error {
	if _, err := source.WriteTo(t); err != nil {
		return err
	}
	if len(*t.getChunk(t.chunkCount)) > 0 {
		if err := t.finishChunk(); err != nil {
			return err
		}
	}
	return t.callWithResume(t.finishStream)
}

func (t *outgoingTransfer) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		chunk := t.getChunk(t.chunkCount)
		size := min(len(data)-written, t.service.chunkBytes-len(*chunk))
		*chunk = append(*chunk, data[written:written+size]...)
		written += size
		if len(*chunk) == t.service.chunkBytes {
			err = t.finishChunk()
		}
	}
	return written, err
}

// finishChunk sends the chunk that Write has filled, and starts the next.
func (t *outgoingTransfer) finishChunk() error {
	if err := t.service.limiter.WaitN(t.ctx, len(*t.getChunk(t.chunkCount))); err != nil {
		return err
	}
	t.chunkCount++
	t.progress.recordProgress()
	next := t.getChunk(t.chunkCount)
	*next = (*next)[:0]
	return t.callWithResume(t.sendChunks)
}

func (t *outgoingTransfer) getChunk(number uint64) *[]byte {
	return &t.recentChunks[number%uint64(len(t.recentChunks))]
}

func (t *outgoingTransfer) sendChunks() error {
	for ; t.nextChunk < t.chunkCount; t.nextChunk++ {
		if err := t.sendMessage(*t.getChunk(t.nextChunk)); err != nil {
			return err
		}
	}
	return nil
}

func (t *outgoingTransfer) finishStream() error {
	if err := t.sendChunks(); err != nil {
		return err
	}
	if err := t.stream.CloseSend(); err != nil {
		return err
	}
	t.timeout.Reset(installTimeout)
	return t.stream.RecvMsg(consumer(discardData))
}

// callWithResume repeats send on new streams, until getResumeTimeout passes without progress.
func (t *outgoingTransfer) callWithResume(send func() error) error {
	err := send()
	for t.canResume(err) && concurrent.Sleep(t.ctx, resumeInterval) {
		err = t.openStream()
		if err == nil {
			err = send()
		}
	}
	return err
}

func (t *outgoingTransfer) canResume(err error) bool {
	if code := status.Code(err); code != codes.Unavailable && code != codes.Canceled {
		return false
	}
	// Flow control proves that the recipient has all but the recent chunks.
	t.recordProgress(t.chunkCount - min(t.chunkCount, uint64(len(t.recentChunks))))
	if t.interruptedAt.IsZero() {
		t.interruptedAt = time.Now()
	}
	return time.Since(t.interruptedAt) < t.service.getResumeTimeout()
}

func (t *outgoingTransfer) openStream() (err error) {
	t.closeStream()
	header := &t.request.header
	ctx, cancel := context.WithCancel(appendHistory(appendSenderTerm(t.ctx, header.SenderTerm), header.History))
	t.cancelStream, t.timeout = cancel, time.AfterFunc(stallTimeout, cancel)
	t.stream, err = t.service.transport.GetConnection(t.node).NewStream(
		ctx, describeStream(), "/"+serviceName+"/"+methodName, grpc.CallContentSubtype(codecName))
	if err != nil {
		return err
	}
	if err := t.sendMessage(t.request.encode()); err != nil {
		return err
	}
	return t.stream.RecvMsg(consumer(t.readReceivedCount))
}

func (t *outgoingTransfer) readReceivedCount(data []byte) error {
	reader := wire.NewDecoder(data)
	t.nextChunk = reader.ReadUvarint()
	if t.nextChunk > t.chunkCount || t.chunkCount-t.nextChunk >= uint64(len(t.recentChunks)) {
		return fmt.Errorf("the recipient has %d of %d chunks, and cannot resume", t.nextChunk, t.chunkCount)
	}
	t.recordProgress(t.nextChunk)
	return reader.Finish()
}

func (t *outgoingTransfer) recordProgress(receivedCount uint64) {
	if receivedCount > t.receivedCount {
		t.receivedCount, t.interruptedAt = receivedCount, time.Time{}
	}
}

func (t *outgoingTransfer) sendMessage(data []byte) error {
	t.timeout.Reset(stallTimeout)
	err := t.stream.SendMsg(data)
	if !errors.Is(err, io.EOF) {
		return err
	}
	// When the stream has ended, only RecvMsg returns the reason.
	for {
		if err := t.stream.RecvMsg(consumer(discardData)); err != nil {
			return err
		}
	}
}

// abort saves the recipient its wait for resumeTimeout, if it is reachable.
func (t *outgoingTransfer) abort() {
	ctx, cancel := context.WithTimeout(t.service.tasks.Context(), abortTimeout)
	defer cancel()
	t.ctx = ctx
	if t.openStream() == nil && t.sendMessage([]byte{}) == nil {
		_ = t.stream.RecvMsg(consumer(discardData)) // Waits for the delivery. The reply is always an error.
	}
}

func (t *outgoingTransfer) closeStream() {
	if t.cancelStream != nil {
		t.timeout.Stop()
		t.cancelStream()
	}
}
