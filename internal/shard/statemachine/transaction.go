package statemachine

import (
	"fmt"
	"sync"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// row is a record as the transaction sees it.
type row struct {
	key    record.Key
	exists bool
	record record.Record
	// With its flag, each of these replaces the stored value; empty deletes it.
	embedding record.Embedding
	payload   []byte
	// changedParts replace the other stored parts.
	changedParts partValues
	// text is the current record.TextPart, or nil if it was neither loaded nor set.
	text record.Fields
	// sourceVersion is that of the id before the current operation, also if the record is absent.
	// It may be 0 instead of one that is below the operation's.
	sourceVersion uint64

	recordChanged, embeddingChanged, payloadChanged bool
	// isRewritten says that the record is stored again even without recordChanged, which implies a logged change.
	isRewritten bool
}

// transaction buffers the effects of consecutive entries, so that a key that
// changes often is read and written once.
type transaction struct {
	config  Config
	commit  Commit
	sources sourceLocator
	// state starts as a copy of previous.
	previous, state *store.ShardState

	header Header
	// entryTerm is the Raft term of the entry. header.Term may be older.
	entryTerm uint64
	// jobID is the ID of the Purge that is being applied, or 0.
	jobID uint64
	// entryFieldBytes is the sum of countFieldBytes in the current entry.
	entryFieldBytes int
	// maxFrameBytes is the store's GetMaxFrameBytes at the start of the transaction.
	maxFrameBytes int
	view          *store.View
	// group is not nil from commitPart until finish.
	group *store.Group
	// These are nil outside a transaction, because no budget counts what an idle shard retains.
	batch *store.Batch
	*transactionBuffers
}

var buffersPool = sync.Pool{New: func() any {
	return &transactionBuffers{
		rowIndexes: map[record.Key]int{}, results: map[resultKey][]byte{}, changes: store.ChangeWriter{SharesParts: true},
	}
}}

type transactionBuffers struct {
	rows       []row
	rowIndexes map[record.Key]int
	// arena holds the fields of patched records.
	arena []byte
	// freeSums is empty, with the capacity that computeIncremented has left. Results refer to the bytes before it.
	freeSums record.Fields
	changes  store.ChangeWriter
	// results holds saved results and delete markers.
	results map[resultKey][]byte
	// resultBytes is the memory of results.
	resultBytes int
	// partBytes is the memory of the changedParts and the text of rows.
	partBytes int
}

func (t *transaction) begin() {
	t.previous, t.state = t.commit.State, t.commit.State.Clone()
	t.commit, t.batch = Commit{State: t.state}, t.config.Store.NewBatch()
	t.transactionBuffers, t.maxFrameBytes = buffersPool.Get().(*transactionBuffers), t.config.Store.GetMaxFrameBytes()
}

// moveBuffersToBatch empties the buffers.
func (t *transaction) moveBuffersToBatch() {
	if t.config.LocateEntry != nil {
		t.batch.SetSourceLocator(t.sources.locateValue)
	}
	t.writeRows(t.batch)
	t.batch.AppendChanges(t.state.ID, &t.changes)
	for key, results := range t.results {
		t.batch.SetResults(key.generation, key.key, results)
	}
	clear(t.results)
	clear(t.rows)
	clear(t.rowIndexes)
	t.rows, t.arena, t.partBytes, t.resultBytes = t.rows[:0], t.arena[:0], 0, 0
	t.changes.Reset()
}

func (t *transaction) releaseBuffers() {
	if cap(t.arena) <= 2*maxTransactionBytes {
		buffersPool.Put(t.transactionBuffers)
	}
	t.batch, t.transactionBuffers = nil, nil
}

func (t *transaction) getBufferedBytes() int { return t.getRowBytes() + t.resultBytes }

// getRowBytes returns the buffered size without the saved results.
func (t *transaction) getRowBytes() int {
	const rowBytes = 450
	return t.batch.GetSize() + len(t.arena) + t.partBytes + t.changes.GetSize() + rowBytes*len(t.rows)
}

// getView returns a view of the store as of the previous commit.
func (t *transaction) getView() *store.View {
	if t.view == nil {
		t.view = t.config.Store.NewView()
	}
	return t.view
}

// closeView ignores the error of Close, which repeats that of an earlier read.
func (t *transaction) closeView() {
	if t.view != nil {
		_ = t.view.Close()
		t.view = nil
	}
}

// prefetchRows announces the reads of the records that commands name.
func (t *transaction) prefetchRows(commands ...Command) {
	t.getView().Prefetch(listKeys(commands...), nil)
}

func listKeys(commands ...Command) (keys []record.Key) {
	for _, command := range commands {
		switch command := command.(type) {
		case *Write:
			for i := range command.operations {
				keys = append(keys, command.operations[i].Key)
			}
		case *DropEmbeddings:
			keys = append(keys, command.Keys...)
		case *Purge:
			keys = append(keys, command.Keys...)
		}
	}
	return keys
}

// accessRow makes the row of key available to getRow, and counts it toward the entry's limit.
func (t *transaction) accessRow(key record.Key) error {
	if t.needsPart() {
		if err := t.commitPart(); err != nil {
			return err
		}
	}
	index, isLoaded := t.rowIndexes[key]
	if !isLoaded {
		index = len(t.rows)
		if err := t.loadRow(key); err != nil {
			return err
		}
	}
	t.countFieldBytes(&t.rows[index])
	return nil
}

func (t *transaction) loadRow(key record.Key) error {
	encoded, err := t.getView().GetRecordForUpdate(t.batch, key)
	if err != nil {
		return err
	}
	loaded := row{key: key, exists: encoded != nil}
	if loaded.exists {
		if loaded.record, err = record.DecodeRecord(encoded); err != nil {
			return fmt.Errorf("%w: record %x: %w", store.ErrCorrupt, key, err)
		}
	}
	t.rowIndexes[key] = len(t.rows)
	t.rows = append(t.rows, loaded)
	return nil
}

func (t *transaction) getRow(key record.Key) *row { return &t.rows[t.rowIndexes[key]] }

// finish commits the buffered effects together with the shard's state.
func (t *transaction) finish() error {
	t.closeView()
	t.checkInvariants()
	batch := t.batch
	t.moveBuffersToBatch()
	if t.commit.Abandoned != nil {
		batch.DeleteRecords(*t.commit.Abandoned)
	}
	if t.commit.Child != nil {
		batch.SetState(t.commit.Child)
	}
	batch.SetState(t.state)
	t.releaseBuffers()

	failpoint.Reach("apply/before-commit")
	if err := t.commitLastBatch(batch); err != nil {
		return err
	}
	failpoint.Reach("apply/after-commit")
	return t.config.OnCommit(t.commit)
}

func (t *transaction) restart() error {
	err := t.finish()
	t.begin()
	return err
}

// writeRows shares the parts with batch. Each is in a log entry or has its own allocation, and never changes.
func (t *transaction) writeRows(batch *store.Batch) {
	for i := range t.rows {
		changed := &t.rows[i]
		if !changed.exists {
			if changed.recordChanged {
				batch.SetRecord(changed.key, nil)
			}
			continue
		}
		if changed.embeddingChanged {
			batch.SetSharedPart(changed.key, record.EmbeddingPart, changed.embedding)
		}
		if changed.payloadChanged {
			batch.SetSharedPart(changed.key, record.PayloadPart, changed.payload)
		}
		for _, part := range changed.changedParts {
			batch.SetSharedPart(changed.key, part.id, part.value)
		}
		if changed.recordChanged || changed.isRewritten {
			batch.SetRecord(changed.key, &changed.record)
		}
	}
}
