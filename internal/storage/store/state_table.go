package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/wire"
)

const stateBucketCount = 32

// stateTable maps shard IDs to their encoded ShardState. Its maps are immutable, so a copy of it is a snapshot.
// A change copies only one bucket, because no memory budget covers that garbage, and a request may commit to every shard.
type stateTable [stateBucketCount]map[uint64]storedState

// storedState keeps the epochs apart from the rest of a ShardState, because they are large and rarely change.
type storedState struct {
	// encoded is from encodeWithoutEpochs, and may end with a Digest.
	encoded []byte
	epochs  EpochTable
}

func newStoredState(state *ShardState) storedState {
	return storedState{state.encodeWithoutEpochs(), state.Epochs}
}

// decode returns a decoder of the bytes that follow the state.
func (s storedState) decode() (*ShardState, wire.Decoder, error) {
	decoder := wire.NewDecoder(s.encoded)
	state, err := readShardState(&decoder)
	if err == nil {
		state.Epochs = s.epochs
	}
	return state, decoder, err
}

// getState returns the zero value for an unknown id.
func (t *stateTable) getState(id uint64) storedState { return t[id%stateBucketCount][id] }

// setState stores a copy of state, or deletes the state of id if state.encoded is empty.
func (t *stateTable) setState(id uint64, state storedState) {
	bucket := cloneMap(t[id%stateBucketCount])
	if bucket[id] = (storedState{bytes.Clone(state.encoded), state.epochs}); len(state.encoded) == 0 {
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
