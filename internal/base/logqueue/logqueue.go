// Package logqueue keeps a log's destination from blocking the process that writes to it.
package logqueue

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// maxQueuedBytes bounds the lines that wait for the destination.
	maxQueuedBytes = 128 << 10
	// writeTimeout is how long a line waits for an idle destination, so that a crash does not lose its explanation.
	writeTimeout = 10 * time.Millisecond
)

// Writer forwards whole lines to a destination in order. While the destination is blocked, it queues them, and
// then drops them. It is safe for concurrent use.
type Writer struct {
	destination io.Writer
	formatLoss  func(droppedCount int) []byte

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	// drained is closed when the goroutine that writes has ended. It is nil while none runs.
	drained chan struct{}
}

// NewWriter returns a Writer that puts the result of formatLoss in the position of dropped lines.
func NewWriter(destination io.Writer, formatLoss func(droppedCount int) []byte) *Writer {
	return &Writer{destination: destination, formatLoss: formatLoss}
}

// Write queues line. It never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	isIdle := w.drained == nil
	if isIdle {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	if w.droppedCount > 0 || len(w.queued) > 0 && len(w.queued)+len(line) > maxQueuedBytes {
		w.droppedCount++
	} else {
		w.queued = append(w.queued, line...)
	}
	w.mutex.Unlock()
	if isIdle {
		w.Flush(writeTimeout)
	}
	return len(line), nil
}

// Flush waits up to timeout for the destination to take every queued line.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		concurrent.WaitForEvent(context.Background(), drained, timeout)
	}
}

func (w *Writer) drainQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.queued, w.droppedCount
		w.queued, w.droppedCount = nil, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		if droppedCount > 0 {
			lines = append(lines, w.formatLoss(droppedCount)...)
		}
		_, _ = w.destination.Write(lines) // There is no other destination for the error.
	}
}
