package statemachine

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// operationID tells an operation from the others of its idempotency key.
type operationID struct {
	key     record.Key
	ordinal uint32
}

// getShortID returns the 64 bits that identify the operation before entry version 4.
func (id operationID) getShortID() uint64 { return id.key.Hash() + uint64(id.ordinal) }

// savedResult is what an idempotency key remembers of one operation.
//
// A value of a generation without a seed is a sequence of results in two forms. The short form has the short ID, the
// fingerprint, and a varint of twice the difference from the previous version, plus one if the record was found.
// That varint is never 0. The full form has the first half of the record's key, the fingerprint, a 0, the second
// half, a varint of twice the ordinal plus hasSuccessor, and the version as before, but signed.
type savedResult struct {
	// The outcome is zero if the operation failed.
	outcome
	// fingerprint is a CRC of the operation's encoding.
	fingerprint uint32
	// hasSuccessor is false only if the request had no later operation on the id.
	hasSuccessor bool
	// isInOpenGeneration is not stored.
	isInOpenGeneration bool
}

func packFlag(value uint64, flag bool) uint64 {
	if flag {
		return value<<1 | 1
	}
	return value << 1
}

func (r savedResult) appendShortForm(value []byte, id operationID, previousVersion uint64) []byte {
	value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(value, id.getShortID()), r.fingerprint)
	return binary.AppendUvarint(value, packFlag(r.version-previousVersion, r.found))
}

func (r savedResult) appendFullForm(value []byte, id operationID, previousVersion uint64) []byte {
	value = binary.BigEndian.AppendUint32(append(value, id.key[:8]...), r.fingerprint)
	value = binary.AppendUvarint(append(append(value, 0), id.key[8:]...), packFlag(uint64(id.ordinal), r.hasSuccessor))
	return binary.AppendVarint(value, int64(packFlag(r.version-previousVersion, r.found)))
}

// savedResults holds decoded results. A later one replaces an earlier one of the same form.
type savedResults struct {
	full  map[operationID]savedResult
	short map[uint64]savedResult
	// compact is indexed by getHash.
	compact        map[uint64]savedResult
	seed           uint64
	idempotencyKey []byte
}

func (s *savedResults) getHash(id operationID) uint64 {
	return id.computeHash(s.seed, s.idempotencyKey)
}

// findResult returns the result with which the operation was applied, or else its latest failure.
func (s *savedResults) findResult(id operationID) (savedResult, bool) {
	earlier, exists := s.findUnseededResult(id)
	if len(s.compact) > 0 {
		if result, isCompact := s.compact[s.getHash(id)]; result.hasSucceeded() || isCompact && earlier.version == 0 {
			return result, true
		}
	}
	return earlier, exists
}

func (s *savedResults) findUnseededResult(id operationID) (result savedResult, exists bool) {
	if result, exists = s.full[id]; result.version == 0 {
		if applied, isApplied := s.short[id.getShortID()]; isApplied {
			return applied, true
		}
	}
	return result, exists
}

// decodeValue adds the results in value, and returns the version of the last.
func (s *savedResults) decodeValue(value []byte, isInOpenGeneration bool) (lastVersion uint64, err error) {
	if len(value) > 0 && s.full == nil {
		s.full, s.short = map[operationID]savedResult{}, map[uint64]savedResult{}
	}
	decoder := wire.NewDecoder(value)
	for decoder.HasMore() {
		prefix, fingerprint, packed := decoder.ReadUint64(), decoder.ReadFixed(4), decoder.ReadUvarint()
		if decoder.Err() != nil {
			break
		}
		result := savedResult{fingerprint: binary.BigEndian.Uint32(fingerprint), isInOpenGeneration: isInOpenGeneration}
		if packed != 0 {
			result.outcome, result.hasSuccessor = outcome{version: lastVersion + packed>>1, found: packed&1 != 0}, true
			s.short[prefix] = result
		} else {
			var key record.Key
			binary.BigEndian.PutUint64(key[:], prefix)
			binary.BigEndian.PutUint64(key[8:], decoder.ReadUint64())
			position, difference := decoder.ReadUvarint(), decoder.ReadVarint()
			result.outcome = outcome{version: lastVersion + uint64(difference>>1), found: difference&1 != 0}
			result.hasSuccessor = position&1 != 0
			s.full[operationID{key, uint32(position >> 1)}] = result
		}
		lastVersion = result.version
	}
	return lastVersion, decoder.Err()
}
