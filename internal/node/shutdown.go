package node

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	leadershipTransferTimeout = 3 * time.Second
	requestDrainTimeout       = 3 * time.Second
	checkpointTimeout         = 10 * time.Second
	// cancellationTimeout is how long a task may take to return after its context has ended.
	cancellationTimeout = time.Second
)

func (n *node) registerCloser(name string, closePart func() error) {
	n.closers = append(n.closers, func() {
		if err := closePart(); err != nil {
			n.config.Logger.Warn("could not close a part of the node", "part", name, "error", err)
		}
	})
}

// drain transfers leadership, finishes the running requests, and saves the index.
func (n *node) drain() {
	n.config.Logger.Info("shutting down", "delay", n.config.ShutdownDelay)
	n.drainRequests()
	if data := n.data.Load(); data != nil {
		runWithTimeout(checkpointTimeout, func(ctx context.Context) {
			if err := data.Builder.SaveCheckpoint(ctx); err != nil {
				n.config.Logger.Warn("could not write a final checkpoint, so the next start replays more", "error", err)
			}
		})
	}
}

// drainRequests fails readiness checks, so that load balancers choose other
// nodes, and closes the client ports once the running requests have finished.
func (n *node) drainRequests() {
	n.isDraining.Store(true)
	delay := time.After(n.config.ShutdownDelay)
	runWithTimeout(leadershipTransferTimeout, n.host.HandOverLeadership)
	<-delay
	runWithTimeout(requestDrainTimeout, func(ctx context.Context) {
		defer context.AfterFunc(ctx, n.grpcServer.Stop)()
		var servers sync.WaitGroup
		defer servers.Wait()
		servers.Go(n.grpcServer.GracefulStop)
		if err := n.httpServer.Shutdown(ctx); err != nil {
			n.config.Logger.Warn("HTTP requests were still running at shutdown", "error", err)
		}
	})
}

// runWithTimeout reports whether task returned in time. It abandons a task that
// ignores its context, as one does that waits for a failed part of the node.
func runWithTimeout(timeout time.Duration, task func(context.Context)) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	select {
	case <-done:
		return true
	case <-time.After(timeout + cancellationTimeout):
		return false
	}
}

func (n *node) closeData() {
	n.hints.Close()
	n.service.Close()
	if data := n.data.Load(); data != nil {
		data.Replicas.Close()
		data.Builder.Close()
	}
}

func (n *node) close() {
	isClosed := runWithTimeout(closeTimeout-cancellationTimeout, func(context.Context) {
		for _, closePart := range slices.Backward(n.closers) {
			closePart()
		}
	})
	if !isClosed {
		n.config.Logger.Warn("the node did not close in time", "timeout", closeTimeout)
	}
}
