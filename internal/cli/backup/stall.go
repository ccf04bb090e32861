package backup

import (
	"context"
	"fmt"
	"io"
	"net/http/httptrace"
	"time"
)

// minResponseTimeout applies between the end of a request and the start of its response.
// A proxy may transfer a whole object meanwhile, without any visible progress.
const minResponseTimeout = 2 * time.Minute

// stallTimer cancels a request that makes no progress, however long it takes in all.
type stallTimer struct {
	timer   *time.Timer
	timeout time.Duration
	start   time.Time
}

// startStallTimer returns a context that ends once no reader from watchReader has returned a byte for timeout,
// or once the response has not begun for minResponseTimeout.
func startStallTimer(ctx context.Context, timeout time.Duration) (_ context.Context, _ *stallTimer, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	s := &stallTimer{timeout: timeout, start: time.Now()}
	s.timer = time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the request made no progress for %s or more", timeout)) })
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
		s.timer.Reset(max(timeout, minResponseTimeout) + time.Since(s.start))
	}}
	return httptrace.WithClientTrace(ctx, trace), s, func() {
		s.timer.Stop()
		cancel(nil)
	}
}

// watchReader counts each read from source as progress. Sockets and proxies buffer what was read from an upload,
// and hide its progress from then on, so with isUpload the timeout grows by the time that the request has taken.
func (s *stallTimer) watchReader(source io.Reader, isUpload bool) io.Reader {
	return watchedReader{source, s, isUpload}
}

type watchedReader struct {
	source   io.Reader
	timer    *stallTimer
	isUpload bool
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if timeout := r.timer.timeout; count > 0 {
		if r.isUpload {
			timeout += time.Since(r.timer.start)
		}
		r.timer.timer.Reset(timeout)
	}
	return count, err
}
