package transport

import (
	"io"
	"time"
)

// progressInterval is the least time between two reports of a frame's progress.
const progressInterval = 50 * time.Millisecond

// timedReader records when its latest read returned. Every request read so far began before that time.
type timedReader struct {
	source    io.Reader
	frames    *frameClock
	lastRead  time.Time
	readBytes int64
	// reportedAt is the start of the current frame or its last report of progress, and zero between frames.
	reportedAt time.Time
	onProgress func()
	// stallTimer, unless nil, restarts after each drainChunkBytes.
	stallTimer *time.Timer
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.lastRead = time.Now()
	if r.stallTimer != nil && r.readBytes%drainChunkBytes+int64(count) >= drainChunkBytes {
		r.stallTimer.Reset(stallTimeout)
	}
	r.readBytes += int64(count)
	if count > 0 && !r.reportedAt.IsZero() && r.lastRead.Sub(r.reportedAt) >= progressInterval {
		r.reportedAt = r.lastRead
		r.frames.recordFrame()
		r.onProgress()
	}
	return count, err
}

// SetProgressHandler makes the receiving goroutine call onProgress while the bytes of a frame arrive slowly.
// They are the only sign that the peer is running, because all its other frames wait behind that one.
func (s *Stream) SetProgressHandler(onProgress func()) { s.input.onProgress = onProgress }
