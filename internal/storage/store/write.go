package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// write is the change of one key.
type write struct {
	// previous is the key's item, if the directory still has its entry.
	previous item
	// With hasRecord, record replaces the stored one; nil deletes it.
	record    []byte
	hasRecord bool
	// deletesParts removes the stored parts for which parts has no value.
	deletesParts bool
	// parts is in ascending order of ID.
	parts []partWrite
}

// partWrite is the change of one part of a key.
type partWrite struct {
	id record.PartID
	// blobNumber is the index plus one of the part's last blob in the batch, or 0.
	blobNumber int32
	// With hasValue, value replaces the stored one; nil deletes it.
	hasValue bool
	value    []byte
}

func (w *write) isChanged() bool {
	return w.hasRecord || slices.ContainsFunc(w.parts, func(p partWrite) bool { return p.hasValue })
}

// getPart returns a pointer that is valid until the next call with another id.
func (w *write) getPart(id record.PartID) *partWrite {
	index := 0
	for index < len(w.parts) && w.parts[index].id < id {
		index++
	}
	if index == len(w.parts) || w.parts[index].id != id {
		w.parts = slices.Insert(w.parts, index, partWrite{id: id})
	}
	return &w.parts[index]
}

// refreshPrevious makes w.previous the current item of its key.
func (s *Store) refreshPrevious(b *Batch, w *write) error {
	known := w.previous.getEntry()
	s.writer.entries, _ = s.directory.AppendRange(s.writer.entries[:0], known.Hash, known.Hash, 1)
	if slices.Contains(s.writer.entries, known) {
		return nil
	}
	b.reserveArena(datalog.MaxLocationBytes)
	return s.findItem(&b.arena, w.previous.key, s.writer.entries, &w.previous)
}

func (s *Store) encodeWrite(b *Batch, w *write, frame *datalog.Frame) (err error) {
	if b.staged == nil {
		if err := s.refreshPrevious(b, w); err != nil {
			return err
		}
	}
	if b.isRelocation && !w.previous.dependsOn(b.sourceSlot) {
		return nil
	}
	next := w.previous
	if next.location = 0; w.hasRecord {
		next.record = w.record
	}
	if next.record != nil {
		err = s.encodeItem(b, w, &next, frame)
	} else {
		b.digest.delta -= w.previous.sumHashes()
		for stored := range w.previous.parts.all() {
			b.addLiveBlob(&stored, -1)
		}
	}
	if w.previous.location != 0 || next.location != 0 {
		b.edit.updates = append(b.edit.updates, update{next.key.Hash(), w.previous.location, next.location})
	}
	return err
}

// encodeItem applies the part writes of w to next, and appends that to frame.
func (s *Store) encodeItem(b *Batch, w *write, next *item, frame *datalog.Frame) (err error) {
	isCreated := w.previous.record == nil
	if isCreated {
		next.parts = emptyPartList
		b.digest.delta += next.hashRecord()
	} else if w.hasRecord {
		b.digest.delta += next.hashRecord() - w.previous.hashRecord()
	}
	if isCreated || len(w.parts) > 0 || w.deletesParts || b.isRelocation && next.dependsOn(b.sourceSlot) {
		if s.writer.parts, err = b.appendWrittenParts(s.writer.parts[:0], w, next.parts); err != nil {
			return err
		}
		next.parts = s.writer.parts
	}
	return next.appendTo(frame)
}

// appendWrittenParts appends to result the parts of previous as changed by w.
func (b *Batch) appendWrittenParts(result partList, w *write, previous partList) (_ partList, err error) {
	pending := w.parts
	appendPart := func(stored part) {
		change := partWrite{id: stored.id}
		if len(pending) > 0 && pending[0].id == stored.id {
			change, pending = pending[0], pending[1:]
		}
		err = cmp.Or(err, b.replacePart(w, &change, &stored))
		result = result.appendPart(&stored)
	}
	for stored := range previous.all() {
		for len(pending) > 0 && pending[0].id < stored.id {
			appendPart(part{id: pending[0].id})
		}
		appendPart(stored)
	}
	for len(pending) > 0 {
		appendPart(part{id: pending[0].id})
	}
	return result, err
}

// replacePart applies change to stored, and accounts for it in the digest and the live bytes.
func (b *Batch) replacePart(w *write, change *partWrite, stored *part) error {
	isCreated, isRelocated := w.previous.record == nil, b.relocatesBlob(stored)
	if !isCreated && !isRelocated && !change.hasValue && !w.deletesParts {
		return nil
	}
	key, next := w.previous.key, part{id: stored.id, value: change.value}
	if isRelocated || b.store.needsBlob(next.id, len(next.value)) {
		next.value, next.pointer = nil, b.getBlob(change).pointer
	}
	switch {
	case isCreated:
		b.digest.delta += next.computeHash(key)
	case !isRelocated:
		b.digest.delta += next.computeHash(key) - stored.computeHash(key)
	case next.getFingerprint() != stored.getFingerprint():
		// The current item must have inherited the blob that was copied.
		return fmt.Errorf("record %x has gained a blob in segment slot %d during its relocation", key, b.sourceSlot)
	}
	b.addLiveBlob(stored, -1)
	b.addLiveBlob(&next, 1)
	*stored = next
	return nil
}

// addLiveBlob adds the part's blob, if it has one, to the live bytes of its segment. sign is 1 or -1.
func (b *Batch) addLiveBlob(stored *part, sign int64) {
	if stored.isBlob() {
		b.edit.addBlobBytes(stored.pointer.Slot, sign*int64(stored.pointer.Size))
	}
}
