package shard

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/keydir"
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
	// snapshot is nil if the disk had no room for it.
	snapshot *store.Snapshot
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
	for len(c.held) > 0 && (now.IsZero() || now.After(c.held[0].expiresAt)) {
		c.removeSnapshotLocked(0)
	}
}

func (s *Set) runChecksumExpiry() {
	for concurrent.WaitForTick(s.ctx, time.Second) {
		now := time.Now()
		for _, replica := range s.List() {
			replica.checksums.expire(now)
		}
	}
}

// addSnapshot closes the snapshot that an earlier attempt of the same coordinator has abandoned.
func (c *checksumSnapshots) addSnapshot(id uint64, snapshot *store.Snapshot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isSuperseded := func(held checksumSnapshot) bool { return peerpb.IsChecksumSuperseded(held.id, id) }
	if index := slices.IndexFunc(c.held, isSuperseded); index >= 0 {
		c.removeSnapshotLocked(index)
	} else if len(c.held) == maxChecksumCount {
		c.removeSnapshotLocked(0)
	}
	c.held = append(c.held, checksumSnapshot{id, time.Now().Add(checksumLifetime), snapshot})
}

func (c *checksumSnapshots) removeSnapshotLocked(index int) {
	if snapshot := c.held[index].snapshot; snapshot != nil {
		_ = snapshot.Close() // Closing a snapshot cannot fail.
	}
	c.held = slices.Delete(c.held, index, index+1)
}

// beginChecksumSnapshot returns nil rather than use the disk's reserve, because a node without it gives up a replica.
func (r *Replica) beginChecksumSnapshot() (*store.Snapshot, error) {
	set, tableBytes := r.set, int64(r.GetState().RecordCount)*keydir.EntryBytes
	releaseBytes := func() { set.awaitedBytes.Add(-tableBytes) }
	// Each replica of the node applies such a command at about the same time.
	if set.awaitedBytes.Add(tableBytes) > set.config.Disk.GetSpareBytes(diskspace.Snapshots) {
		releaseBytes()
		return nil, nil
	}
	snapshot, err := set.config.Store.BeginSnapshot(r.id)
	if err != nil {
		releaseBytes()
		return nil, err
	}
	set.checksumTables.addTask(&set.tasks, func() {
		defer releaseBytes()
		snapshot.FinishOpening()
	})
	return snapshot, nil
}

func (r *Replica) keepChecksumSnapshot(id uint64) error {
	snapshot, err := r.beginChecksumSnapshot()
	if err != nil {
		return err
	}
	r.checksums.addSnapshot(id, snapshot)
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
	if snapshot == nil {
		return nil, fmt.Errorf("%s of shard %d, which takes %d bytes per record",
			apierror.NoSnapshotSpaceMessage, r.id, keydir.EntryBytes)
	}
	return snapshot, nil
}
