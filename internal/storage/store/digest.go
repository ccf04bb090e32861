package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// digestVersion covers the encoding of a Digest and the hash functions of its Sum.
const digestVersion = 1

// Digest summarizes the records of one replica. It is stored after the encoded
// ShardState, and each batch that sets the state updates it from its writes.
// A state without one, as release 0.3.0 writes it, has the zero Digest.
type Digest struct {
	// Sum adds the hashes of all records and their parts, modulo 2^64.
	// Without IsComplete, it has an unknown offset, which RecomputeDigest removes.
	Sum        uint64
	IsComplete bool
	// IsDiverged is set by SetDiverged. Both halves of a split keep it, and an install clears it.
	IsDiverged bool
}

func (d Digest) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, digestVersion), d.Sum)
	return wire.AppendBool(wire.AppendBool(buffer, d.IsComplete), d.IsDiverged)
}

// getDigest returns a nil state if the version has no replica of shardID.
func (v *version) getDigest(shardID uint64) (*ShardState, Digest, error) {
	stored := v.states.getState(shardID)
	if stored.encoded == nil {
		return nil, Digest{}, nil
	}
	state, decoder, err := stored.decode()
	if err != nil || !decoder.HasMore() || decoder.ReadUint8() != digestVersion {
		return state, Digest{}, err
	}
	digest := Digest{decoder.ReadUint64(), decoder.ReadBool(), decoder.ReadBool()}
	if decoder.Finish() != nil {
		return nil, Digest{}, fmt.Errorf("%w: the digest of shard %d is malformed", ErrCorrupt, shardID)
	}
	return state, digest, nil
}

// GetDigest returns the state and the digest of a replica as of one commit. The
// state is nil if the node has no replica of shardID, or if it is corrupt, which stops the store.
func (s *Store) GetDigest(shardID uint64) (*ShardState, Digest) {
	complete := s.getCompleteVersion(shardID)
	state, digest, err := complete.getDigest(shardID)
	if s.checkError(err) != nil {
		return nil, Digest{}
	}
	return state, digest
}

// recordTag is the tag of hashComponent for an item's record.
const recordTag = 2

// hashComponent binds contentHash to key and to one component of its item.
func hashComponent(key record.Key, tag, contentHash uint64) uint64 {
	var buffer [record.KeySize + binary.MaxVarintLen64 + 8]byte
	copy(buffer[:], key[:])
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer[:record.KeySize], tag), contentHash))
}

func (i *item) hashRecord() uint64 { return hashComponent(i.key, recordTag, xxhash.Sum64(i.record)) }

// sumHashes adds the hashes of the record and of its parts.
func (i *item) sumHashes() uint64 {
	if i.record == nil {
		return 0
	}
	sum := i.hashRecord()
	for stored := range i.parts.all() {
		sum += stored.computeHash(i.key)
	}
	return sum
}

// computeHash reads no blob, because a blob's pointer holds the checksum of its content.
// It returns 0 for a part that a partList omits.
func (p *part) computeHash(key record.Key) uint64 {
	switch {
	case p.id.HasFixedSlot():
		return hashComponent(key, uint64(p.id), p.getFingerprint())
	case p.isBlob() || len(p.value) > 0:
		return hashComponent(key, recordTag+uint64(p.id), p.getFingerprint())
	default:
		return 0
	}
}

// getFingerprint returns the size and the checksum of the part's content, wherever it is stored.
func (p *part) getFingerprint() uint64 {
	if p.isBlob() {
		return uint64(p.pointer.GetContentSize())<<32 | uint64(p.pointer.GetContentChecksum())
	}
	return uint64(len(p.value))<<32 | uint64(datalog.ComputeContentChecksum(p.value))
}

// digestEdit is a batch's effect on digests.
type digestEdit struct {
	// delta is the change of Digest.Sum by the writes. For an install, it is the whole sum.
	delta uint64
	// update, unless nil, modifies the digest of shardID while writer.mutex is held.
	shardID uint64
	update  func(*Digest)
}

// encodeDigests appends a digest to each state of b, whose writes must be encoded.
func (s *Store) encodeDigests(b *Batch) error {
	if b.staged != nil {
		b.staged.digestSum += b.digest.delta
	}
	for i := range b.edit.states {
		if change := &b.edit.states[i]; len(change.encoded) > 0 {
			digest, err := s.computeNextDigest(b, change)
			if err != nil {
				return err
			}
			change.encoded = digest.appendTo(change.encoded)
		}
	}
	if b.digest.update == nil {
		return nil
	}
	state, digest, err := s.current.getDigest(b.digest.shardID)
	if state != nil {
		b.digest.update(&digest)
		stored := newStoredState(state)
		stored.encoded = digest.appendTo(stored.encoded)
		b.edit.states = append(b.edit.states, stateChange{state.ID, stored})
	}
	return err
}

func (s *Store) computeNextDigest(b *Batch, change *stateChange) (Digest, error) {
	next, nextErr := decodeShardState(change.encoded)
	previous, digest, err := s.current.getDigest(change.id)
	if err := errors.Join(nextErr, err); err != nil {
		return Digest{}, err
	}
	if previous != nil && previous.Range == next.Range && len(b.edit.states) == 1 && len(b.edit.replacedRanges) == 0 {
		digest.Sum += b.digest.delta
		return digest, nil
	}
	s.markDigestReplaced(change.id)
	if b.edit.install.tableID != 0 {
		return Digest{Sum: b.digest.delta, IsComplete: true}, nil
	}
	if previous == nil && len(next.Ancestors) > 0 {
		_, digest, err = s.current.getDigest(next.Ancestors[len(next.Ancestors)-1].ShardID)
	}
	return Digest{IsDiverged: digest.IsDiverged}, err
}

// markDigestReplaced keeps snapshots from before the pending commit from correcting the digest of shardID.
func (s *Store) markDigestReplaced(shardID uint64) {
	if s.writer.digestReplacedAt == nil {
		s.writer.digestReplacedAt = map[uint64]uint64{}
	}
	s.writer.digestReplacedAt[shardID] = s.current.number + 1
}

func (s *Store) updateDigest(shardID uint64, update func(*Digest)) error {
	batch := s.NewBatch()
	batch.digest = digestEdit{shardID: shardID, update: update}
	return batch.Commit()
}

// SetDiverged durably sets Digest.IsDiverged of shardID, if the node has that replica.
func (s *Store) SetDiverged(shardID uint64, isDiverged bool) error {
	if err := s.updateDigest(shardID, func(digest *Digest) { digest.IsDiverged = isDiverged }); err != nil {
		return err
	}
	failpoint.Reach("digest/before-flush")
	return s.Flush()
}

// RecomputeDigest completes or corrects the digest of shardID from its records,
// while commits continue. It reads no blob. It calls checkCanceled for each record,
// and stops at the first error.
func (s *Store) RecomputeDigest(shardID uint64, checkCanceled func() error) error {
	snapshot, err := s.OpenSnapshot(shardID)
	if err != nil {
		return err
	}
	err = snapshot.WithView(func(view *View) error {
		return snapshot.scanAndCorrectDigest(view, nil, func(*item) error { return checkCanceled() })
	})
	return errors.Join(err, snapshot.Close())
}

// scanAndCorrectDigest visits all items of the snapshot. The error of the digest
// at the snapshot equals its error now, so it then corrects the current digest.
func (s *Snapshot) scanAndCorrectDigest(view *View, parts PartFilter, visit func(*item) error) error {
	var sum uint64
	err := s.scanSequentially(view, parts, func(stored *item) error {
		sum += stored.sumHashes()
		return visit(stored)
	})
	if err != nil {
		return err
	}
	_, stored, err := s.pin.getDigest(s.State.ID)
	if err != nil || stored.IsComplete && stored.Sum == sum {
		return err
	}
	s.hasWrongDigest = stored.IsComplete
	failpoint.Reach("digest/after-scan")
	err = s.store.updateDigest(s.State.ID, func(digest *Digest) {
		if s.store.writer.digestReplacedAt[s.State.ID] <= s.versionNumber {
			digest.Sum, digest.IsComplete = digest.Sum+sum-stored.Sum, true
			s.store.markDigestReplaced(s.State.ID)
		}
	})
	if err != nil || !s.hasWrongDigest {
		return err
	}
	// A restart recomputes only an incomplete digest, so a crash would hide the difference again.
	return s.store.Flush()
}

// HasWrongDigest reports whether Encode found that the records contradict their complete digest.
func (s *Snapshot) HasWrongDigest() bool { return s.hasWrongDigest }
