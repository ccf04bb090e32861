package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// View reads records, changes and states as they were when the view was created.
// It retains the updates of later commits, and delays installs and the deletion
// of ranges, so it must be short-lived and its holder must not commit. One
// goroutine may use it at a time, and each result is valid until its next call.
type View struct {
	store *Store
	pin   *pin
	// snapshot, unless nil, supplies the saved results, and table then supplies the entries.
	snapshot         *Snapshot
	table            *keydir.Table
	results, markers resultstore.Reader

	// last is the item of the latest lookup, in itemBuffer.
	last                   item
	itemBuffer, partBuffer []byte
	values                 partValues
	entries                []keydir.Entry
	pending                pendingReads
	// excessReadTime is by how much the timed reads have exceeded cachedReadTime.
	excessReadTime time.Duration
}

// NewView returns a view of all commits so far. The caller must close it.
func (s *Store) NewView() *View { return s.newView(s.pinCurrent()) }

func (s *Store) newView(pinned *pin) *View {
	return &View{store: s, pin: pinned, results: s.results.NewReader(), markers: s.results.NewSmallValueReader()}
}

// Close frees the view.
func (v *View) Close() error {
	v.store.pins.remove(v.pin)
	return errors.Join(v.results.Close(), v.markers.Close())
}

// WithView calls read with a new view, and closes the view.
func (s *Store) WithView(read func(*View) error) error {
	return s.NewView().readAndClose(read)
}

// WithDurableView is WithView for only the commits that have been flushed.
func (s *Store) WithDurableView(read func(*View) error) error {
	return s.newView(s.pinDurable()).readAndClose(read)
}

func (v *View) readAndClose(read func(*View) error) (err error) {
	defer func() { err = errors.Join(err, v.Close()) }()
	return read(v)
}

func (v *View) appendEntries(
	buffer []keydir.Entry, first, last uint64, limit int,
) (_ []keydir.Entry, covered uint64, err error) {
	if v.snapshot != nil {
		buffer, covered, err = v.table.AppendRange(buffer, first, last, limit)
	} else {
		buffer, covered, err = v.store.appendEntries(buffer, &v.pin.version, first, last, limit)
	}
	return buffer, covered, v.store.checkError(err)
}

func (v *View) findItem(buffer *[]byte, key record.Key, result *item) (err error) {
	if v.entries, _, err = v.appendEntries(v.entries[:0], key.Hash(), key.Hash(), 1); err != nil {
		*result = item{}
		return err
	}
	if len(v.entries) == 0 {
		*result = item{key: key}
		return nil
	}
	start := v.startRead()
	if err := v.store.findItem(buffer, key, v.entries, result); err != nil {
		return err
	}
	return v.finishRead(start, key)
}

// loadItem sets v.last.
func (v *View) loadItem(key record.Key) error {
	if v.last.location != 0 && v.last.key == key {
		return nil
	}
	v.itemBuffer = v.itemBuffer[:0]
	return v.findItem(&v.itemBuffer, key, &v.last)
}

// GetPart returns a part of a record, or nil if it is absent or is a payload inside the record.
// Directly after a read of the same record, it does not repeat that read.
func (v *View) GetPart(key record.Key, id record.PartID) ([]byte, error) {
	if err := v.loadItem(key); err != nil {
		return nil, err
	}
	v.partBuffer = v.partBuffer[:0]
	stored := v.last.parts.findPart(id)
	return v.readPart(&v.partBuffer, key, &stored)
}

// SwapPartBuffer makes GetPart use buffer, and returns the one that it has used.
func (v *View) SwapPartBuffer(buffer []byte) (previous []byte) {
	previous, v.partBuffer = v.partBuffer, buffer
	return previous
}

// GetRecord returns an encoded record.Record, or nil if it is absent. Its
// payload may be SeparatedPayload.
func (v *View) GetRecord(key record.Key) ([]byte, error) {
	err := v.loadItem(key)
	return v.last.record, err
}

// GetRecordForUpdate is GetRecord for a key that batch may then write, and saves
// the commit a read. It also lets a replacing blob go to its own stream. The result is valid until that commit.
func (v *View) GetRecordForUpdate(batch *Batch, key record.Key) ([]byte, error) {
	previous := &batch.getWrite(key).previous
	batch.reserveArena(datalog.MaxLocationBytes)
	err := v.findItem(&batch.arena, key, previous)
	return previous.record, err
}

// SelectContent is the PartFilter for all parts but embeddings, which reads return only on request.
func SelectContent(id record.PartID) bool { return !id.IsEmbedding() }

// ReadRecord returns a copy of an encoded record.Record with the parts of SelectContent,
// or nil if it is absent.
func (v *View) ReadRecord(key record.Key) ([]byte, error) {
	return v.ReadRecordParts(key, SelectContent)
}

// SelectRecordParts is the PartFilter for all parts that a record.Record can hold.
func SelectRecordParts(id record.PartID) bool { return id != record.EmbeddingPart }

// ReadRecordParts is ReadRecord with the selected parts.
func (v *View) ReadRecordParts(key record.Key, selected PartFilter) ([]byte, error) {
	encoded, err := v.GetRecord(key)
	if encoded == nil {
		return nil, err
	}
	stored, err := v.store.decodeRecord(&v.last)
	if err != nil {
		return nil, err
	}
	if !HasSeparatedPayload(&stored) && len(stored.Parts) == 0 {
		return bytes.Clone(encoded), nil
	}
	if err := v.readParts(&v.values, &v.last, selected); err != nil {
		return nil, err
	}
	v.values.completeRecord(&stored)
	return stored.Append(make([]byte, 0, len(encoded)+len(stored.Parts)+len(stored.Payload))), nil
}

// GetEmbedding is GetPart for record.EmbeddingPart.
func (v *View) GetEmbedding(key record.Key) (record.Embedding, error) {
	return v.GetPart(key, record.EmbeddingPart)
}

// GetResults returns the value of Batch.SetResults, or nil. Except
// in a view of a Snapshot, it sees the latest commit.
func (v *View) GetResults(generation Generation, key record.Key) ([]byte, error) {
	if v.snapshot != nil {
		return v.snapshot.results.Get(generation.getResultKey(key))
	}
	if generation.Number&markerGenerationBit != 0 {
		return v.markers.Get(generation.getResultKey(key))
	}
	return v.results.Get(generation.getResultKey(key))
}

// GetState returns a shard's state, or nil if the node has no replica of it.
func (v *View) GetState(id uint64) (*ShardState, error) {
	if stored := v.pin.states.getState(id); stored.encoded != nil {
		state, _, err := stored.decode()
		return state, err
	}
	return nil, nil
}

// ListStates returns the state of every replica, in order of ID.
func (v *View) ListStates() ([]*ShardState, error) { return v.pin.listStates() }
