package shard

import (
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// unappliedBucketCount gives a replica's table 32 KiB. A collision only makes a read wait for Apply.
const unappliedBucketCount = 4096

// unappliedKeys tells which records the entries that a replica has not applied may change.
type unappliedKeys struct {
	mutex sync.Mutex
	// seen is the last entry that the following fields cover. They may also cover replaced entries.
	seen wal.EntryID
	// lastIndexes holds the last entry that changes a key, by the key's hash. It is nil until it is needed.
	lastIndexes *[unappliedBucketCount]uint64
	// lastOpaqueIndex is the last entry that may change any record, or the membership.
	lastOpaqueIndex uint64
	buffer          []record.Key
}

// areKeysCurrent reports whether the entries that joined still waits for leave the concatenated keys unchanged.
func (u *unappliedKeys) areKeysCurrent(joined host.Barrier, keys []byte) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	unapplied, isKnown := joined.ListUnapplied(u.seen)
	if !isKnown {
		return false
	}
	u.addEntries(unapplied)
	return u.findLastChange(keys) <= unapplied.AppliedIndex
}

func (u *unappliedKeys) addEntries(unapplied host.Unapplied) {
	if u.lastIndexes == nil {
		u.lastIndexes = new([unappliedBucketCount]uint64)
	}
	if replica.IsBehind(u.seen, unapplied.Last) {
		u.seen = unapplied.Last
	}
	for _, entry := range unapplied.Entries {
		index, keys, isOpaque := entry.GetIndex(), u.buffer[:0], replica.IsMembershipEntry(entry)
		if replica.IsCommand(entry) {
			var err error
			keys, err = statemachine.AppendChangedKeys(keys, entry.GetData())
			isOpaque = err != nil
		}
		if isOpaque {
			u.lastOpaqueIndex = max(u.lastOpaqueIndex, index)
		}
		for _, key := range keys {
			last := &u.lastIndexes[key.Hash()%unappliedBucketCount]
			*last = max(*last, index)
		}
		if cap(keys) <= record.MaxBatchSize {
			u.buffer = keys
		}
	}
}

// findLastChange returns an index at or after the last seen entry that changes one of keys.
func (u *unappliedKeys) findLastChange(keys []byte) uint64 {
	index := u.lastOpaqueIndex
	for key := range slices.Chunk(keys, record.KeySize) {
		index = max(index, u.lastIndexes[record.Key(key).Hash()%unappliedBucketCount])
	}
	return index
}
