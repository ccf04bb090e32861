package shard

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/storage/store"
)

// An open snapshot keeps overwritten data on disk, so unclaimed ones expire.
const (
	checksumLifetime = time.Minute
	maxChecksumCount = 8
)

type checksumSnapshot struct {
	id        uint64
	expiresAt time.Time
	snapshot  *store.Snapshot
}

// checksumSnapshots holds the snapshots of Checksum commands, oldest first.
type checksumSnapshots struct {
	mutex sync.Mutex
	held  []checksumSnapshot
}

// expire closes the snapshots that have expired at now, or all if now is zero.
func (c *checksumSnapshots) expire(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.held) > 0 && (now.IsZero() || now.After(c.held[0].expiresAt) || len(c.held) > maxChecksumCount) {
		// Closing a snapshot cannot fail.
		_ = c.held[0].snapshot.Close()
		c.held = c.held[1:]
	}
}

func (r *Replica) keepChecksumSnapshot(id uint64) error {
	snapshot, err := r.set.config.Store.OpenSnapshot(r.id)
	if err != nil {
		return err
	}
	r.checksums.mutex.Lock()
	defer r.checksums.mutex.Unlock()
	r.checksums.held = append(r.checksums.held, checksumSnapshot{id, time.Now().Add(checksumLifetime), snapshot})
	return nil
}

// TakeChecksumSnapshot returns the replica as it was at the Checksum command id. It
// can be called once per command, and the caller must close the snapshot.
func (r *Replica) TakeChecksumSnapshot(id uint64) (*store.Snapshot, error) {
	r.checksums.mutex.Lock()
	defer r.checksums.mutex.Unlock()
	i := slices.IndexFunc(r.checksums.held, func(held checksumSnapshot) bool { return held.id == id })
	if i < 0 {
		return nil, fmt.Errorf("the replica of shard %d has no snapshot for checksum %x", r.id, id)
	}
	snapshot := r.checksums.held[i].snapshot
	r.checksums.held = slices.Delete(r.checksums.held, i, i+1)
	return snapshot, nil
}
