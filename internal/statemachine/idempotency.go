package statemachine

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/store"
	"github.com/lagbound/lagbound/internal/wire"
)

const (
	// retentionMillis is the promised 10 minutes, plus a margin for a retry that
	// is in flight and for clock rates.
	retentionMillis = uint64(11 * time.Minute / time.Millisecond)
	// generationMillis trades lookups per write against the time that results
	// stay on disk: a write looks in two generations.
	generationMillis = retentionMillis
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
// the previous version, plus one if the record was found.
type history struct {
	write *Write
	saved map[uint64]savedResult
	// encoded is the value in the open generation, which ends at lastVersion.
	encoded     []byte
	lastVersion uint64
	isChanged   bool
}

func (t *transaction) loadHistory(write *Write) (*history, error) {
	h := &history{write: write}
	if len(write.idempotencyKey) == 0 {
		return h, nil
	}
	view, err := t.getView()
	if err != nil {
		return nil, err
	}
	key := record.Key(write.idempotencyKey)
	var value []byte
	for _, generation := range t.state.Generations {
		if value = t.results[resultKey{generation, key}]; value == nil {
			if value, err = view.GetResults(generation, key); err != nil {
				return nil, err
			}
		}
		if err := h.decodeResults(value); err != nil {
			return nil, fmt.Errorf("%w: saved results %x: %w", store.ErrCorrupt, key, err)
		}
	}
	const resultBytes = 13
	h.encoded = append(make([]byte, 0, len(value)+resultBytes*len(write.operations)+8), value...)
	return h, nil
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
	start, identity := 0, operation.Key.Hash()
	if i > 0 {
		start = write.ends[i-1]
	}
	if len(write.ordinals) > 0 {
		identity += uint64(write.ordinals[i])
	}
	fingerprint := crc32.Checksum(write.encoded[start:write.ends[i]], castagnoli)
	if saved, exists := h.saved[identity]; exists {
		if saved.fingerprint != fingerprint {
			return outcome{}, apierror.New(apierror.InvalidArgument, "the idempotency key was already used for a different operation on id %q", operation.ID)
		}
		return saved.outcome, nil
	}
	applied, failure := t.applyOperation(operation)
	if failure == nil {
		packed := (applied.version - h.lastVersion) << 1
		if applied.found {
			packed |= 1
		}
		h.encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(h.encoded, identity), fingerprint)
		h.encoded, h.lastVersion, h.isChanged = binary.AppendUvarint(h.encoded, packed), applied.version, true
	}
	return applied, failure
}

func (h *history) save(t *transaction) {
	if h.isChanged {
		t.results[resultKey{getOpenGeneration(t.state), record.Key(h.write.idempotencyKey)}] = h.encoded
	}
}
