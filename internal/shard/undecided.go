package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/host"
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

// listKeys returns the sorted keys that entries may change. visitUndecided is that method of the replica's group.
func (c *undecidedKeys) listKeys(
	entries replica.Undecided, visitUndecided func(replica.Undecided, func(command []byte) error) error,
) ([]record.Key, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries != entries || errors.Is(c.err, host.ErrLogRead) {
		c.entries, c.keys = entries, nil
		c.err = visitUndecided(entries, func(command []byte) (err error) {
			if c.keys, err = statemachine.AppendChangedKeys(c.keys, command); len(c.keys) > maxUndecidedKeyCount {
				c.keys, err = nil, fmt.Errorf("they change over %d records", maxUndecidedKeyCount)
			}
			return err
		})
		slices.SortFunc(c.keys, record.Key.Compare)
	}
	return c.keys, c.err
}

// checkUndecided returns an error if entries may change a record that request needs.
// isComplete means that they change no record at all.
func (r *Replica) checkUndecided(entries replica.Undecided, request BarrierRequest) (isComplete bool, err error) {
	group := r.getGroup()
	if group == nil {
		return false, errNoGroup
	}
	undecided, err := r.undecided.listKeys(entries, group.VisitUndecided)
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
