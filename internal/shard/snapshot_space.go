package shard

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// A snapshot checks the free disk space again after each spaceCheckBytes of its stream.
	spaceCheckBytes = 4 << 20
	// The cleaner has shortageTimeout to make room for a snapshot beside the replica that it
	// replaces. Refusals belong to one shortage if they are at most maxRefusalInterval apart.
	shortageTimeout    = 10 * time.Second
	maxRefusalInterval = time.Minute
	// A node without space for Raft entries gives up one replica per exhaustionTimeout. It
	// could not otherwise reach the deletes that follow in the logs.
	exhaustionTimeout = 15 * time.Second
)

// spaceShortage is the period in which a replica's snapshots have been refused for lack of disk space.
type spaceShortage struct {
	mutex      sync.Mutex
	start, end time.Time
}

func (s *spaceShortage) recordRefusal(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.end) > maxRefusalInterval {
		s.start = now
	}
	s.end = now
}

func (s *spaceShortage) reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.start, s.end = time.Time{}, time.Time{}
}

// isLasting reports whether the replica should leave its group, which deletes its stale
// records, and return as a new replica.
func (s *spaceShortage) isLasting(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.end.Sub(s.start) >= shortageTimeout && now.Sub(s.end) < shortageTimeout
}

// lacksDiskSpace reports whether the replica asks its leader to replace it. The leader does
// so only while a majority of the shard's target is caught up and has space without it.
func (r *Replica) lacksDiskSpace() bool {
	replicas := r.set.List()
	turn := int(r.set.config.Disk.GetExhaustedDuration() / exhaustionTimeout)
	isSelected := turn > 0 && len(replicas) > 0 && replicas[(turn-1)%len(replicas)] == r
	return isSelected || r.shortage.isLasting(time.Now())
}

// requestSpace returns an error unless the disk has room for the rest of all incoming snapshots.
func (s *stagedSnapshot) requestSpace() error {
	err := s.set.config.Disk.RequestSnapshotBytes(s.set.awaitedBytes.Load())
	if err == nil {
		return nil
	}
	if replica := s.set.Get(s.shardID); replica != nil {
		replica.shortage.recordRefusal(time.Now())
	}
	return fmt.Errorf("receive a snapshot of shard %d: %w", s.shardID, err)
}

func (s *stagedSnapshot) setAwaitedBytes(byteCount int64) {
	s.set.awaitedBytes.Add(max(byteCount, 0) - s.awaitedBytes)
	s.awaitedBytes = max(byteCount, 0)
}

// spaceCheckingReader ends a snapshot's stream before it fills the disk. It also lets requests precede the staging.
type spaceCheckingReader struct {
	source         io.Reader
	staged         *stagedSnapshot
	uncheckedBytes int64
	yielder        concurrent.Yielder
}

func (r *spaceCheckingReader) Read(data []byte) (int, error) {
	r.yielder.YieldAtLowestPriority()
	if r.uncheckedBytes >= spaceCheckBytes {
		r.staged.setAwaitedBytes(r.staged.awaitedBytes - r.uncheckedBytes)
		r.uncheckedBytes = 0
		if err := r.staged.requestSpace(); err != nil {
			return 0, err
		}
	}
	size, err := r.source.Read(data)
	r.uncheckedBytes += int64(size)
	return size, err
}
