package textindex

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// fingerprint identifies a row's text. It is keyed, and is compared only with other texts of the same row, so two
// different texts are taken for equal once in 2^48 comparisons.
type fingerprint [6]byte

// documentSummary is what remains of a document's text. It is zero for a row without a document.
type documentSummary struct {
	fingerprint  fingerprint
	postingCount uint16
	// presentFields has a bit for each of the first record.MaxTextPresenceFields fields that is not empty.
	presentFields uint16
}

// rowEntry locates a row's document, unless slot is 0.
type rowEntry struct {
	slot, document uint16
	documentSummary
}

func (d Document) isEmpty() bool {
	return !slices.ContainsFunc(d, func(text []byte) bool { return len(text) > 0 })
}

func (d Document) collectPresentFields() (fields uint16) {
	for i, text := range d[:min(len(d), record.MaxTextPresenceFields)] {
		if len(text) > 0 {
			fields |= 1 << i
		}
	}
	return fields
}

// HasField reports whether row has a text for the field at fieldIndex, which is below record.MaxTextPresenceFields.
// It requires the shared lock.
func (x *Index) HasField(row uint32, fieldIndex int) bool {
	return x.rows.Items[row].presentFields>>fieldIndex&1 != 0
}

func (x *Index) computeFingerprint(document Document) fingerprint {
	var buffer [sha256.Size]byte
	hash := sha256.New()
	hash.Write(x.fingerprintKey[:])
	for _, text := range document {
		hash.Write(binary.AppendUvarint(buffer[:0], uint64(len(text))))
		hash.Write(text)
	}
	return fingerprint(hash.Sum(buffer[:0]))
}

// GrowRows makes the rows below rowLimit usable, or returns memory.ErrExhausted. It requires the exclusive lock.
func (x *Index) GrowRows(rowLimit int) error { return x.rows.Grow(rowLimit) }

// ShrinkRows releases the rows from rowLimit on, which have no document. It requires the exclusive lock.
func (x *Index) ShrinkRows(rowLimit int) { x.rows.Shrink(rowLimit) }

// MoveRow moves the document of source, if any, to destination, which has none. It requires the exclusive lock.
func (x *Index) MoveRow(source, destination uint32) {
	entry := x.rows.Items[source]
	x.rows.Items[source], x.rows.Items[destination] = rowEntry{}, entry
	if entry.slot != 0 {
		x.slots[entry.slot].SetRow(int(entry.document), destination)
	}
}

// RemoveDocument removes the document of row, if it has one. It needs no memory, and requires the exclusive lock.
func (x *Index) RemoveDocument(row uint32) {
	if entry := &x.rows.Items[row]; entry.slot != 0 {
		owner := x.slots[entry.slot]
		owner.SetRow(int(entry.document), NoRow)
		owner.livePostingCount -= int(entry.postingCount)
		x.live.addCounts(-1, -int(entry.postingCount))
		*entry = rowEntry{}
		x.changeCount.Add(1)
	}
}

// replaceDocument makes a document of owner live, in place of the one that row has.
func (x *Index) replaceDocument(row uint32, owner *segment, document int, summary documentSummary) {
	x.RemoveDocument(row)
	x.rows.Items[row] = rowEntry{owner.slot, uint16(document), summary}
	owner.SetRow(document, row)
	owner.livePostingCount += int(summary.postingCount)
	x.live.addCounts(1, int(summary.postingCount))
	x.changeCount.Add(1)
}

// HasDocument reports whether row has exactly this text. It requires the shared lock.
func (x *Index) HasDocument(row uint32, document Document) bool {
	entry := &x.rows.Items[row]
	if entry.slot == 0 || document.isEmpty() {
		return entry.slot == 0 && document.isEmpty()
	}
	return entry.fingerprint == x.computeFingerprint(document)
}
