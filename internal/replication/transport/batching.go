package transport

import (
	"context"
	"io"
	"time"
)

const (
	// batchedCallBit marks the ID of a batched call. A node of 0.3.0 ignores it.
	batchedCallBit = 1 << 63
	// A batched request waits at least minRequestDelay for others. A response waits at most
	// maxResponseDelay for the other batched calls that its stream has in progress.
	minRequestDelay  = 500 * time.Microsecond
	maxResponseDelay = 4 * time.Millisecond
)

type sendTimeKey struct{}

// WithBatching lets the calls of a read wait until sendTime, so that those to one peer share a packet, a wake-up
// and a round of read barriers. journal/query-batching.md has the measurements.
func WithBatching(ctx context.Context, sendTime time.Time) context.Context {
	return context.WithValue(ctx, sendTimeKey{}, sendTime)
}

// getRequestDelay returns 0 for a call that is not batched.
func getRequestDelay(ctx context.Context) time.Duration {
	if sendTime, isBatched := ctx.Value(sendTimeKey{}).(time.Time); isBatched {
		return max(time.Until(sendTime), minRequestDelay)
	}
	return 0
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
	s.delayed.timer = time.AfterFunc(time.Until(deadline), func() {
		s.sendMutex.Lock()
		defer s.sendMutex.Unlock()
		if s.delayed.buffer != nil && s.flushLocked() != nil {
			s.Close()
		}
	})
}

func (s *Stream) flushLocked() error {
	buffer := s.delayed.buffer
	defer BufferPool.Put(buffer)
	s.delayed.buffer = nil
	s.delayed.timer.Stop()
	_, err := s.writer.Write(*buffer)
	return err
}

// timedReader records when its latest read returned. Every request read so far began before that time.
type timedReader struct {
	source   io.Reader
	lastRead time.Time
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.lastRead = time.Now()
	return count, err
}
