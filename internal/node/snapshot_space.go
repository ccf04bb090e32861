package node

import (
	"fmt"
	"sync/atomic"
	"time"
)

// reclaimDuration is how long garbage and retained changes give way after a refused snapshot.
const reclaimDuration = 10 * time.Second

// snapshotSpace decides whether the disk has room for incoming snapshots.
type snapshotSpace struct {
	lastRefusal atomic.Pointer[time.Time]
}

// requestBytes lets snapshots take half of the reserve, which clients' writes cannot use.
func (s *snapshotSpace) requestBytes(directory *dataDirectory, byteCount int64) error {
	if spareBytes := directory.getBytesAboveReserve(0.5); spareBytes < byteCount {
		s.lastRefusal.Store(new(time.Now()))
		return fmt.Errorf("the disk has %d bytes above its reserve, and snapshots need %d", spareBytes, byteCount)
	}
	return nil
}

// extendCondition returns a function that is true while isShort is, or while a snapshot waits for room.
func (s *snapshotSpace) extendCondition(isShort func() bool) func() bool {
	return func() bool {
		refusal := s.lastRefusal.Load()
		return refusal != nil && time.Since(*refusal) < reclaimDuration || isShort()
	}
}
