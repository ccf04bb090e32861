package concurrent

import (
	"context"
	"sync"
	"time"
)

// maxSampleWait is how long after its start a measurement is awaited.
const maxSampleWait = 50 * time.Millisecond

// Sampler provides a measurement that may block, such as on a hung disk, to callers that must not.
// At most one measurement runs at a time. It is safe for concurrent use.
type Sampler[T any] struct {
	measure  func() T
	lifetime time.Duration

	mutex     sync.Mutex
	value     T
	startedAt time.Time
	// running is nil, or ends with the running measurement or after maxSampleWait.
	running      context.Context
	isClosed     bool
	measurements sync.WaitGroup
}

// NewSampler returns a sampler that calls measure now, and then on demand once its last result is older than lifetime.
func NewSampler[T any](lifetime time.Duration, measure func() T) *Sampler[T] {
	return &Sampler[T]{measure: measure, lifetime: lifetime, value: measure(), startedAt: time.Now()}
}

// Get returns the previous result if a measurement takes longer than maxSampleWait.
func (s *Sampler[T]) Get() T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil && !s.isClosed && time.Since(s.startedAt) >= s.lifetime {
		s.startMeasurementLocked()
	}
	if running := s.running; running != nil {
		s.mutex.Unlock()
		<-running.Done()
		s.mutex.Lock()
	}
	return s.value
}

func (s *Sampler[T]) startMeasurementLocked() {
	running, cancel := context.WithTimeout(context.Background(), maxSampleWait)
	s.running, s.startedAt = running, time.Now()
	s.measurements.Go(func() {
		defer cancel()
		value := s.measure()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.value, s.running = value, nil
	})
}

// Close waits for a running measurement, and prevents further ones.
func (s *Sampler[T]) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.measurements.Wait()
}
