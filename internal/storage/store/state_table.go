package store

import (
	"bytes"
	"maps"
	"slices"
)

const stateBucketCount = 32

// stateTable maps shard IDs to their encoded ShardState. Its maps are immutable, so a copy of it is a snapshot.
// A change copies only one bucket, because no memory budget covers that garbage, and a request may commit to every shard.
type stateTable [stateBucketCount]map[uint64][]byte

// getState returns nil for an unknown id.
func (t *stateTable) getState(id uint64) []byte { return t[id%stateBucketCount][id] }

// setState stores a copy of encoded, or deletes the state if encoded is empty.
func (t *stateTable) setState(id uint64, encoded []byte) {
	bucket := cloneMap(t[id%stateBucketCount])
	if bucket[id] = bytes.Clone(encoded); len(encoded) == 0 {
		delete(bucket, id)
	}
	t[id%stateBucketCount] = bucket
}

// listIDs returns the shard IDs in ascending order.
func (t *stateTable) listIDs() (ids []uint64) {
	for _, bucket := range t {
		ids = slices.AppendSeq(ids, maps.Keys(bucket))
	}
	slices.Sort(ids)
	return ids
}
