package textindex

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// fingerprint identifies a row's text. It is keyed, and is compared only with other texts of the same row, so two
// different texts are taken for equal once in 2^48 comparisons.
type fingerprint [6]byte

// documentSummary is what remains of a document's text. It is zero for a row without a document.
type documentSummary struct {
	fingerprint  fingerprint
	postingCount uint16
	// presentFields has a bit for each field that is not empty.
	presentFields uint64
}

// fieldsPerRowEntry fields have their presence in a rowEntry, and any others in Index.presentFields.
const fieldsPerRowEntry = 16

// rowEntry locates a row's document, unless slot is 0.
type rowEntry struct {
	slot, document              uint16
	fingerprint                 fingerprint
	postingCount, presentFields uint16
}

func (d Document) isEmpty() bool {
	return !slices.ContainsFunc(d, func(text []byte) bool { return len(text) > 0 })
}

func (d Document) collectPresentFields() (fields uint64) {
	for i, text := range d {
		if len(text) > 0 {
			fields |= 1 << i
		}
	}
	return fields
}

// HasField reports whether row has a text for the field at fieldIndex. It requires the shared lock.
func (x *Index) HasField(row uint32, fieldIndex int) bool {
	return x.getPresentFields(row)>>fieldIndex&1 != 0
}

func (x *Index) getPresentFields(row uint32) uint64 {
	if entry := &x.rows.Items[row]; x.presentFields == nil || entry.slot == 0 {
		return uint64(entry.presentFields)
	}
	return x.presentFields.Items[row]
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
func (x *Index) GrowRows(rowLimit int) error {
	if x.presentFields != nil {
		if err := x.presentFields.Grow(rowLimit); err != nil {
			return err
		}
	}
	return x.rows.Grow(rowLimit)
}

// ShrinkRows releases the rows from rowLimit on, which have no document. It requires the exclusive lock.
func (x *Index) ShrinkRows(rowLimit int) {
	if x.rows.Shrink(rowLimit); x.presentFields != nil {
		x.presentFields.Shrink(rowLimit)
	}
}

// MoveRow moves the document of source, if any, to destination, which has none. It requires the exclusive lock.
func (x *Index) MoveRow(source, destination uint32) {
	entry := x.rows.Items[source]
	x.rows.Items[source], x.rows.Items[destination] = rowEntry{}, entry
	if entry.slot != 0 {
		x.slots[entry.slot].SetRow(int(entry.document), destination)
	}
	if x.presentFields != nil {
		x.presentFields.Items[destination] = x.presentFields.Items[source]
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
	x.rows.Items[row] = rowEntry{
		owner.slot, uint16(document), summary.fingerprint, summary.postingCount, uint16(summary.presentFields),
	}
	if x.presentFields != nil {
		x.presentFields.Items[row] = summary.presentFields
	}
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
