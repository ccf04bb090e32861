package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lagbound/lagbound/internal/record"
)

// Batch collects writes that commit atomically. Its methods copy their
// arguments, and Commit reports their errors.
type Batch struct {
	batch      *pebble.Batch
	key, value []byte
	err        error
}

// NewBatch returns an empty batch. The caller must call Commit.
func (s *Store) NewBatch() *Batch { return &Batch{batch: s.db.NewBatch()} }

// set writes a key, or deletes it if value is empty.
func (b *Batch) set(key, value []byte) {
	switch {
	case b.err != nil:
	case len(value) == 0:
		b.err = b.batch.Delete(key, nil)
	default:
		b.err = b.batch.Set(key, value, nil)
	}
}

func (b *Batch) deleteSpan(keys span) {
	if b.err == nil {
		b.err = b.batch.DeleteRange(keys.start, keys.end, nil)
	}
}

// SetRecord writes a record, or deletes it if value is nil.
func (b *Batch) SetRecord(key record.Key, value *record.Record) {
	b.key, b.value = appendRecordKey(b.key[:0], recordTable, key), b.value[:0]
	if value != nil {
		b.value = value.Append(b.value)
	}
	b.set(b.key, b.value)
}

// SetEmbedding writes an embedding, or deletes it if embedding is empty.
func (b *Batch) SetEmbedding(key record.Key, embedding record.Embedding) {
	b.key = appendRecordKey(b.key[:0], embeddingTable, key)
	b.set(b.key, embedding)
}

// SetResults saves the results of an idempotency key.
func (b *Batch) SetResults(generation Generation, key record.Key, results []byte) {
	b.set(newResultKey(generation, key), results)
}

// SetState writes a shard's state.
func (b *Batch) SetState(state *ShardState) { b.set(newKey(stateTable, state.ID), state.encode()) }

// DeleteState removes a shard's state.
func (b *Batch) DeleteState(id uint64) { b.set(newKey(stateTable, id), nil) }

// DeleteRecords removes all records in keyRange.
func (b *Batch) DeleteRecords(keyRange record.Range) {
	for _, keys := range listRecordSpans(keyRange) {
		b.deleteSpan(keys)
	}
}

// Commit makes the writes visible, but not yet durable, and frees the batch.
func (b *Batch) Commit() error {
	if b.err == nil {
		b.err = b.batch.Commit(pebble.NoSync)
	}
	return errors.Join(b.err, b.batch.Close())
}
