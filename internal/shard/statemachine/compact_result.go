package statemachine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// A value of a seeded generation is a sequence of results in the compact form. One has 11 bytes: 53 bits of the hash
// of its operationID, 3 flags and the fingerprint. Its version follows that of the previous applied operation,
// unless hasVersionFlag is set. Then a varint follows: 0 for a failed operation, or else the signed difference.
// A result with a detail has detailMarker there, and then its version, isSkipped and the incremented fields.
//
// Two operations of one idempotency key have the same hash with a probability of 2^-53, whoever chose their ids,
// because no client knows the seed. Their fingerprints still differ, so one is refused as a reuse of the key.
const (
	foundFlag = 1 << iota
	hasSuccessorFlag
	hasVersionFlag
	flagMask = 1<<iota - 1

	// detailMarker is a difference that is otherwise never stored.
	detailMarker = 1

	compactIDBytes     = 7
	compactResultBytes = compactIDBytes + 4
)

// computeHash returns the compactIDBytes that identify the operation, in which the bits of flagMask are 0.
func (id operationID) computeHash(seed uint64, idempotencyKey []byte) uint64 {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, sha256.BlockSize), seed)
	input = binary.BigEndian.AppendUint32(append(append(input, idempotencyKey...), id.key[:]...), id.ordinal)
	digest := sha256.Sum256(input)
	return binary.BigEndian.Uint64(digest[:]) >> (64 - 8*compactIDBytes) &^ flagMask
}

// appendCompactForm appends r to a value whose last version other than 0 is previousVersion.
func (r savedResult) appendCompactForm(value []byte, idHash, previousVersion uint64) []byte {
	if r.found {
		idHash |= foundFlag
	}
	if r.hasSuccessor {
		idHash |= hasSuccessorFlag
	}
	// A skipped operation has the version of an earlier one.
	hasDetail := r.hasDetail() || r.version != 0 && r.version == previousVersion
	if r.version != previousVersion+1 || hasDetail {
		idHash |= hasVersionFlag
	}
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], idHash)
	value = binary.BigEndian.AppendUint32(append(value, encoded[8-compactIDBytes:]...), r.fingerprint)
	if hasDetail {
		value = binary.AppendUvarint(binary.AppendVarint(value, detailMarker), r.version)
		return wire.AppendBytes(wire.AppendBool(value, r.isSkipped), r.incremented)
	}
	switch r.version {
	case previousVersion + 1:
		return value
	case 0:
		return append(value, 0)
	default:
		return binary.AppendVarint(value, int64(r.version-previousVersion))
	}
}

// decodeCompactValue adds the results in value, and returns its last version other than 0.
func (s *savedResults) decodeCompactValue(value []byte, isInOpenGeneration bool) (lastVersion uint64, err error) {
	if len(value) > 0 && s.compact == nil {
		s.compact = make(map[uint64]savedResult, len(value)/compactResultBytes)
	}
	decoder := wire.NewDecoder(value)
	for decoder.HasMore() {
		encoded := decoder.ReadFixed(compactResultBytes)
		if decoder.Err() != nil {
			break
		}
		flaggedHash := binary.BigEndian.Uint64(encoded) >> (64 - 8*compactIDBytes)
		result := savedResult{
			outcome:      outcome{found: flaggedHash&foundFlag != 0},
			fingerprint:  binary.BigEndian.Uint32(encoded[compactIDBytes:]),
			hasSuccessor: flaggedHash&hasSuccessorFlag != 0, isInOpenGeneration: isInOpenGeneration,
		}
		difference := int64(1)
		if flaggedHash&hasVersionFlag != 0 {
			difference = decoder.ReadVarint()
		}
		if flaggedHash&hasVersionFlag != 0 && difference == detailMarker {
			result.version, result.isSkipped = decoder.ReadUvarint(), decoder.ReadBool()
			result.incremented = append(result.incremented, decoder.ReadBytes()...)
		} else if difference != 0 {
			result.version = lastVersion + uint64(difference)
		}
		lastVersion = cmp.Or(result.version, lastVersion)
		s.compact[flaggedHash&^flagMask] = result
	}
	return lastVersion, decoder.Err()
}
