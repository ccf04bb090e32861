package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/lineage"
)

const (
	writebackBytes = 512 << 10
	// A flush starts at flushBytes of log or flushResultBytes of saved results.
	// Commits wait for it at stallFactor times those, which bounds their memory.
	flushBytes       = 16 << 20
	flushResultBytes = 512 << 10
	stallFactor      = 6

	retryDelay = 500 * time.Millisecond
)

type flusher struct {
	// mutex serializes flushes, and guards witness, which is nil until SetWitness.
	mutex       sync.Mutex
	witness     lineage.Witness
	wakeups     chan struct{}
	isRequested atomic.Bool
	count       atomic.Uint64
	// appendedBytes counts the log's bytes since Open, and flushedBytes the
	// durable ones among them.
	appendedBytes, flushedBytes atomic.Int64

	durableMutex sync.Mutex
	durable      *pin

	group groupState
}

// Flush makes all earlier commits durable.
func (s *Store) Flush() error {
	f := &s.flusher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := s.lockOutsideGroup(); err != nil {
		return err
	}
	s.writer.mutex.Lock()
	pinned, appendedBytes := s.pinCurrent(), f.appendedBytes.Load()
	s.checkFlushedVersion()
	s.results.Seal()
	s.writer.mutex.Unlock()
	f.group.mutex.Unlock()
	defer func() { s.pins.remove(pinned) }()
	if err := s.syncLog(&pinned.version); err != nil {
		return s.checkError(err)
	}
	f.durableMutex.Lock()
	pinned, f.durable = f.durable, pinned
	f.durableMutex.Unlock()
	f.flushedBytes.Store(appendedBytes)
	f.count.Add(1)
	return s.checkError(s.results.Persist())
}

// RequestFlush starts a Flush without waiting for it.
func (s *Store) RequestFlush() {
	s.flusher.isRequested.Store(true)
	concurrent.Signal(s.flusher.wakeups)
}

// GetFlushCount returns a number that changes after every flush.
func (s *Store) GetFlushCount() uint64 { return s.flusher.count.Load() }

func (s *Store) pinDurable() *pin {
	s.flusher.durableMutex.Lock()
	defer s.flusher.durableMutex.Unlock()
	return s.pins.add(&pin{version: s.flusher.durable.version})
}

// exceedsUnflushed reports whether the unflushed data has reached factor times
// flushBytes or flushResultBytes.
func (s *Store) exceedsUnflushed(factor int) bool {
	return s.flusher.appendedBytes.Load()-s.flusher.flushedBytes.Load() >= int64(factor)*flushBytes ||
		s.results.GetBufferedBytes() >= factor*flushResultBytes
}

func (s *Store) limitUnflushed() error {
	if s.exceedsUnflushed(stallFactor) {
		return s.Flush()
	}
	return nil
}

func (s *Store) countAppended(size int) {
	total := s.flusher.appendedBytes.Add(int64(size))
	previous := total - int64(size)
	if total/writebackBytes != previous/writebackBytes {
		concurrent.Signal(s.flusher.wakeups)
	}
	if segmentBytes := int64(s.log.GetSegmentBytes()); total/segmentBytes != previous/segmentBytes {
		concurrent.Signal(s.maintenance.wakeups)
	}
}

func (s *Store) runFlusher() {
	for {
		select {
		case <-s.flusher.wakeups:
		case <-s.ctx.Done():
			return
		}
		err := s.checkError(s.log.StartWriteback())
		if s.flusher.isRequested.Swap(false) || s.exceedsUnflushed(1) {
			err = s.Flush()
			s.reserveCompactionSpace()
		}
		if err != nil && s.getFailure() == nil {
			s.config.Logger.Warn("could not flush the store, and will retry", "error", err)
			concurrent.Sleep(s.ctx, retryDelay)
			s.RequestFlush()
		}
	}
}
