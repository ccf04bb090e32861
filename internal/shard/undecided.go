package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// maxUndecidedKeyCount bounds the memory of one replica's undecidedKeys, to about 256 KiB.
const maxUndecidedKeyCount = 16 << 10

// errUndecided means that the replica can answer key reads, but not for all of its records.
var errUndecided = errors.New("the request needs a record whose last write is undecided")

// undecidedKeys caches the keys that a stalled leader's undecided entries may change.
type undecidedKeys struct {
	mutex   sync.Mutex
	entries replica.Undecided
	// keys is sorted, and is replaced rather than modified.
	keys []record.Key
	err  error
}

// listUndecidedKeys returns the sorted keys that entries may change.
func (r *Replica) listUndecidedKeys(entries replica.Undecided) ([]record.Key, error) {
	cache := &r.undecided
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	group := r.getGroup()
	if group == nil {
		return nil, errNoGroup
	}
	if cache.entries != entries {
		cache.entries, cache.keys = entries, nil
		cache.err = group.VisitUndecided(entries, func(command []byte) (err error) {
			if cache.keys, err = statemachine.AppendChangedKeys(cache.keys, command); len(cache.keys) > maxUndecidedKeyCount {
				cache.keys, err = nil, fmt.Errorf("they change over %d records", maxUndecidedKeyCount)
			}
			return err
		})
		slices.SortFunc(cache.keys, record.Key.Compare)
	}
	return cache.keys, cache.err
}

// checkUndecided returns an error if entries may change a record that request needs.
// isComplete means that they change no record at all.
func (r *Replica) checkUndecided(entries replica.Undecided, request BarrierRequest) (isComplete bool, err error) {
	undecided, err := r.listUndecidedKeys(entries)
	if err != nil || len(undecided) == 0 {
		return err == nil, err
	}
	if request.Keys == nil {
		return false, errUndecided
	}
	for key := range slices.Chunk(request.Keys, record.KeySize) {
		if _, isUndecided := slices.BinarySearchFunc(undecided, record.Key(key), record.Key.Compare); isUndecided {
			return false, errUndecided
		}
	}
	return false, nil
}
