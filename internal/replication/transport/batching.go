package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// batchedCallBit marks the ID of a batched call.
	batchedCallBit = 1 << 63
	// A batched request waits at least minRequestDelay for others. A response waits at most
	// maxResponseDelay for the other batched calls that its stream has in progress.
	minRequestDelay  = 500 * time.Microsecond
	maxResponseDelay = 4 * time.Millisecond
)

// Batch delays the calls of concurrent reads, so that those to one peer share a packet, a wake-up and a round
// of read barriers. The first step of each read waits for the batch's end, and its second step for that of all
// other reads. journal/batch-steps.md has the measurements.
type Batch struct {
	end      time.Time
	duration time.Duration

	mutex sync.Mutex
	// awaitedCount counts the members that have neither started their second step nor left.
	awaitedCount int
	// heldStreams have frames of second steps.
	heldStreams []*Stream
}

// NewBatch returns a batch that ends after duration, and delays no call for longer.
func NewBatch(duration time.Duration) *Batch {
	return &Batch{end: time.Now().Add(duration), duration: duration}
}

// GetEnd returns when the first steps are due.
func (b *Batch) GetEnd() time.Time { return b.end }

// HasEnded reports whether the first steps are due.
func (b *Batch) HasEnded() bool { return time.Until(b.end) <= 0 }

// The values of batchMember.step. Any higher one is a later step.
const firstStep, secondStep = 0, 1

type batchMember struct {
	batch *Batch
	step  atomic.Int32
}

type batchMemberKey struct{}

// Join returns the context for the calls of one read, which must call leave at its end.
func (b *Batch) Join(ctx context.Context) (_ context.Context, leave func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.awaitedCount++
	member := &batchMember{batch: b}
	return context.WithValue(ctx, batchMemberKey{}, member), func() {
		if member.step.Swap(secondStep+1) <= secondStep {
			b.removeAwaitedMember()
		}
	}
}

func getBatchMember(ctx context.Context) *batchMember {
	member, _ := ctx.Value(batchMemberKey{}).(*batchMember)
	return member
}

// AdvanceBatchStep declares that a read has started all calls of a step. It ignores a read outside any Batch.
func AdvanceBatchStep(ctx context.Context) {
	if member := getBatchMember(ctx); member != nil && member.step.Add(1) == secondStep+1 {
		member.batch.removeAwaitedMember()
	}
}

func (b *Batch) removeAwaitedMember() {
	b.mutex.Lock()
	var due []*Stream
	b.awaitedCount--
	if b.awaitedCount == 0 {
		due, b.heldStreams = b.heldStreams, nil
	}
	b.mutex.Unlock()
	for _, stream := range due {
		stream.flushDelayed()
	}
}

func (b *Batch) holdStream(stream *Stream) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.heldStreams, stream) {
		b.heldStreams = append(b.heldStreams, stream)
	}
}

// sendFrame sends at once if m is nil.
func (m *batchMember) sendFrame(stream *Stream, header, body []byte) error {
	switch {
	case m == nil:
		return stream.Send(header, body)
	case m.step.Load() == secondStep:
		m.batch.holdStream(stream)
		return stream.sendWithin(m.batch.duration, header, body)
	default:
		return stream.sendWithin(max(time.Until(m.batch.end), minRequestDelay), header, body)
	}
}

// delayedFrames are whole frames that wait for a timer, or for the stream's next Send.
type delayedFrames struct {
	// buffer is nil if there are none.
	buffer   *[]byte
	deadline time.Time
	timer    *time.Timer
}

// sendWithin is Send for a frame that may wait up to delay for later ones.
func (s *Stream) sendWithin(delay time.Duration, header, body []byte) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	delayed, size := &s.delayed, lengthBytes+len(header)+len(body)
	if delayed.buffer != nil && len(*delayed.buffer)+size > maxUnchargedFrameBytes {
		if err := s.flushLocked(); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(delay)
	if delayed.buffer == nil {
		if delay == 0 || size > maxUnchargedFrameBytes || s.GetBacklogBytes() > 0 {
			return s.writeFrameLocked(header, body)
		}
		delayed.buffer = BufferPool.Get(maxUnchargedFrameBytes)
		*delayed.buffer = (*delayed.buffer)[:0]
		s.scheduleFlushLocked(deadline)
	}
	*delayed.buffer = append(appendFrameStart(*delayed.buffer, header, len(body)), body...)
	if delay == 0 {
		return s.flushLocked()
	}
	if deadline.Before(delayed.deadline) {
		s.scheduleFlushLocked(deadline)
	}
	return nil
}

func (s *Stream) scheduleFlushLocked(deadline time.Time) {
	s.delayed.deadline = deadline
	if s.delayed.timer != nil {
		s.delayed.timer.Reset(time.Until(deadline))
		return
	}
	s.delayed.timer = time.AfterFunc(time.Until(deadline), s.flushDelayed)
}

func (s *Stream) flushDelayed() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.delayed.buffer != nil && s.flushLocked() != nil {
		s.Close()
	}
}

func (s *Stream) flushLocked() error {
	buffer := s.delayed.buffer
	defer BufferPool.Put(buffer)
	s.delayed.buffer = nil
	s.delayed.timer.Stop()
	_, err := s.writer.Write(*buffer)
	return err
}
