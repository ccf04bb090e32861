package coordinator

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// maxConcurrentSteps bounds the calls that one request has in progress at a node.
const maxConcurrentSteps = 4

// requestStep is a part of a request that takes rounds of calls, and depends on no other.
type requestStep func(context.Context, *session) error

// hasSpareMemory reports whether the request may take size more bytes only to finish sooner.
func (s *session) hasSpareMemory(size int) bool {
	return s.memory.budget.Used()+int64(size) <= s.memory.budget.Limit()/2
}

// runSteps overlaps the rounds of steps, unless the node is short of CPU time or memory. The first step gets s.
// The others may get a session without text. A step may be repeated after an error.
func (s *session) runSteps(ctx context.Context, steps []requestStep) error {
	for len(steps) > 0 {
		count := min(len(steps), maxConcurrentSteps)
		if s.isInLongBatch() || s.longScan.isHeld || !s.hasSpareMemory(0) {
			count = 1
		}
		if err := s.runConcurrently(ctx, steps[:count]); err != nil {
			return err
		}
		steps = steps[count:]
	}
	return nil
}

// runConcurrently repeats a refused step by itself if another has succeeded, which may have held the memory or the
// slots for long scans.
func (s *session) runConcurrently(ctx context.Context, steps []requestStep) error {
	if len(steps) == 1 {
		return steps[0](ctx, s)
	}
	sessions, errs, usage := make([]*session, len(steps)), make([]error, len(steps)), s.memory.getUsage()
	sessions[0] = s
	for i := 1; i < len(steps); i++ {
		sessions[i] = s.forkSession()
		defer sessions[i].memory.release()
	}
	stepContext, cancel := context.WithCancel(ctx)
	defer cancel()
	concurrent.RunParallelForwardingPanic(len(steps), func(i int) {
		if errs[i] = steps[i](stepContext, sessions[i]); i == 0 && errs[i] != nil && !isOverloaded(errs[i]) {
			cancel()
		}
	})
	mayRepeat := slices.Contains(errs, nil) && !s.longScan.isRefused()
	var repeated []requestStep
	for i, err := range errs {
		switch current := sessions[i]; {
		case err != nil && (!mayRepeat || !isOverloaded(err)):
			s.failures = current.failures
			return err
		case err != nil && current == s:
			s.memory.restoreUsage(usage)
			repeated, s.failures = append(repeated, steps[i]), nil
		case err != nil:
			current.memory.release()
			repeated = append(repeated, steps[i])
		case current != s:
			if err := s.joinSession(current); err != nil {
				return err
			}
		}
	}
	for _, step := range repeated {
		if err := step(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

func isOverloaded(err error) bool {
	return apierror.From(err, apierror.Unavailable).Code == apierror.Overloaded
}

// forkSession returns a session that shares no mutable state with s.
func (s *session) forkSession() *session {
	fork := &session{
		router: s.router, schema: s.schema, coordinator: s.coordinator, memory: reservation{budget: s.memory.budget},
		retryTimeout: s.retryTimeout, indexTimeout: s.indexTimeout,
	}
	if s.profiler != nil {
		fork.profiler = &profiler{needsEveryProfile: s.profiler.needsEveryProfile}
	}
	return fork
}

// joinSession moves the memory and the profiled calls of fork to s.
func (s *session) joinSession(fork *session) error {
	if s.profiler != nil {
		s.profiler.calls = append(s.profiler.calls, fork.profiler.calls...)
	}
	size := int(fork.memory.usedBytes)
	fork.memory.release()
	return s.memory.charge(size)
}
