package statemachine

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// retentionMillis is the promised 10 minutes, plus a margin for a retry that
	// is in flight and for clock rates.
	retentionMillis = uint64(11 * time.Minute / time.Millisecond)
	// generationsPerRetention trades lookups against the time that results stay on
	// disk: a write looks in one more generation than this. It is 1 for entries of version 1.
	generationsPerRetention = 5
	// fullValueBytes bounds the work of a write, since any number of requests may share
	// a key. It is part of the format: all replicas must store results alike.
	fullValueBytes = 32 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// advanceClock adds the entry's elapsed time, and opens and expires generations.
// Time counts only between entries of one leader, so the clock may run slow but
// never fast.
func (t *transaction) advanceClock() {
	state := t.state
	if t.header.Term == state.ClockTerm {
		state.ClockMillis += t.header.ElapsedMillis
	}
	state.ClockTerm = t.header.Term
	generationMillis := retentionMillis
	if t.header.Version >= 2 {
		generationMillis /= generationsPerRetention
	}
	if state.ClockMillis-getOpenGeneration(state).OpenedAtMillis >= generationMillis {
		openGeneration(state)
	}
	for len(state.Generations) > 1 && state.ClockMillis-state.Generations[1].OpenedAtMillis >= retentionMillis {
		state.Generations = state.Generations[1:]
	}
}

func getOpenGeneration(state *store.ShardState) store.Generation {
	return state.Generations[len(state.Generations)-1]
}

func openGeneration(state *store.ShardState) {
	next := store.Generation{ShardID: state.ID, Number: getOpenGeneration(state).Number + 1, OpenedAtMillis: state.ClockMillis}
	state.Generations = append(state.Generations, next)
}

type resultKey struct {
	generation store.Generation
	key        record.Key
}

type savedResult struct {
	outcome
	fingerprint uint32
}

// history holds the results that a write's idempotency key has already had.
// Failures are not saved: they applied nothing, so a retry evaluates them again.
//
// A stored value is a sequence of results: eight bytes that identify the
// operation, a CRC of its encoding, and a varint of twice the difference from
// the previous version, plus one if the record was found. Once a key's value
// in a generation has fullValueBytes, each further result is a value of its own.
type history struct {
	write *Write
	saved map[uint64]savedResult
	// encoded is the value in the open generation, which ends at lastVersion.
	encoded     []byte
	lastVersion uint64
	isChanged   bool
	isFull      bool
}

func (t *transaction) loadHistory(write *Write) (*history, error) {
	h := &history{write: write}
	if len(write.idempotencyKey) == 0 {
		return h, nil
	}
	var value []byte
	for _, generation := range t.state.Generations {
		var err error
		if value, err = h.loadValue(t, resultKey{generation, record.Key(write.idempotencyKey)}); err != nil {
			return nil, err
		}
		h.isFull = len(value) >= fullValueBytes
		for i := 0; h.isFull && i < len(write.operations); i++ {
			if _, err := h.loadValue(t, resultKey{generation, h.getOverflowKey(i)}); err != nil {
				return nil, err
			}
		}
	}
	if !h.isFull {
		const resultBytes = 13
		h.encoded = append(make([]byte, 0, len(value)+resultBytes*len(write.operations)+8), value...)
	}
	return h, nil
}

// loadValue adds the results under key to saved. The value is valid until the next call.
func (h *history) loadValue(t *transaction, key resultKey) (value []byte, err error) {
	if value = t.results[key]; value == nil {
		if value, err = t.getView().GetResults(key.generation, key.key); err != nil {
			return nil, err
		}
	}
	if err := h.decodeResults(value); err != nil {
		return nil, fmt.Errorf("%w: saved results %x: %w", store.ErrCorrupt, key.key, err)
	}
	return value, nil
}

// getIdentity tells operation i from the other operations of its idempotency key.
func (h *history) getIdentity(i int) uint64 {
	identity := h.write.operations[i].Key.Hash()
	if len(h.write.ordinals) > 0 {
		identity += uint64(h.write.ordinals[i])
	}
	return identity
}

// getOverflowKey returns the key of operation i's result in a full generation.
func (h *history) getOverflowKey(i int) record.Key {
	key := record.Key(h.write.idempotencyKey)
	binary.BigEndian.PutUint64(key[8:], binary.BigEndian.Uint64(key[8:])^h.getIdentity(i))
	return key
}

func (h *history) decodeResults(value []byte) error {
	h.lastVersion = 0
	decoder := wire.NewDecoder(value)
	for decoder.HasMore() {
		identity, fingerprint, packed := decoder.ReadUint64(), decoder.ReadFixed(4), decoder.ReadUvarint()
		if decoder.Err() != nil {
			break
		}
		if h.saved == nil {
			h.saved = map[uint64]savedResult{}
		}
		h.lastVersion += packed >> 1
		h.saved[identity] = savedResult{outcome{h.lastVersion, packed&1 != 0}, binary.BigEndian.Uint32(fingerprint)}
	}
	return decoder.Err()
}

// applyOnce applies operation i of the write, unless its result is saved.
func (h *history) applyOnce(t *transaction, i int) (outcome, *apierror.Error) {
	write, operation := h.write, &h.write.operations[i]
	if len(write.idempotencyKey) == 0 {
		return t.applyOperation(operation)
	}
	start, identity := 0, h.getIdentity(i)
	if i > 0 {
		start = write.ends[i-1]
	}
	fingerprint := crc32.Checksum(write.encoded[start:write.ends[i]], castagnoli)
	if saved, exists := h.saved[identity]; exists {
		if saved.fingerprint != fingerprint {
			return outcome{}, apierror.New(apierror.InvalidArgument, "%s on id %q", record.ReusedKeyMessage, operation.ID)
		}
		return saved.outcome, nil
	}
	applied, failure := t.applyOperation(operation)
	switch result := (savedResult{applied, fingerprint}); {
	case failure != nil:
	case h.isFull:
		t.results[resultKey{getOpenGeneration(t.state), h.getOverflowKey(i)}] = result.appendTo(nil, identity, 0)
	default:
		h.encoded, h.lastVersion, h.isChanged = result.appendTo(h.encoded, identity, h.lastVersion), applied.version, true
	}
	return applied, failure
}

func (r savedResult) appendTo(value []byte, identity, previousVersion uint64) []byte {
	packed := (r.version - previousVersion) << 1
	if r.found {
		packed |= 1
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(value, identity), r.fingerprint), packed)
}

func (h *history) save(t *transaction) {
	if h.isChanged {
		t.results[resultKey{getOpenGeneration(t.state), record.Key(h.write.idempotencyKey)}] = h.encoded
	}
}
