package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lagbound/lagbound/internal/record"
)

// View reads the store as it was when the view was created. It holds write
// buffers in memory, so it must be short-lived. One goroutine may use it at a
// time, and each result is valid until its next call. Reads in ascending key
// order are the fastest.
type View struct {
	iterator *pebble.Iterator
	key      []byte
}

// NewView returns a view of all commits so far. The caller must close it.
func (s *Store) NewView() (*View, error) { return newView(s.db, pebble.IterOptions{}) }

func newView(reader pebble.Reader, options pebble.IterOptions) (*View, error) {
	options.UseL6Filters = true
	iterator, err := reader.NewIter(&options)
	return &View{iterator: iterator}, classifyError(err)
}

// Close frees the view.
func (v *View) Close() error { return classifyError(v.iterator.Close()) }

// get returns nil if key is absent.
func (v *View) get(key []byte) ([]byte, error) {
	if !v.iterator.SeekPrefixGE(key) {
		return nil, classifyError(v.iterator.Error())
	}
	value, err := v.iterator.ValueAndErr()
	return value, classifyError(err)
}

// scan visits the keys in order until visit returns false or an error. The
// visit function may call get.
func (v *View) scan(keys span, visit func(key, value []byte) (bool, error)) (err error) {
	iterator, err := v.newIterator(keys)
	if err != nil {
		return err
	}
	defer func() { err = classifyError(errors.Join(err, iterator.Close())) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if more, err := visit(iterator.Key(), value); !more || err != nil {
			return err
		}
	}
	return nil
}

func (v *View) newIterator(keys span) (*pebble.Iterator, error) {
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: keys.start, UpperBound: keys.end}})
}

// GetRecord returns an encoded record.Record, or nil if it is absent. Its
// payload may be SeparatedPayload.
func (v *View) GetRecord(key record.Key) ([]byte, error) {
	v.key = appendRecordKey(v.key[:0], recordTable, key)
	return v.get(v.key)
}

// GetEmbedding returns a record's embedding, or nil if it has none.
func (v *View) GetEmbedding(key record.Key) (record.Embedding, error) {
	v.key = appendRecordKey(v.key[:0], embeddingTable, key)
	return v.get(v.key)
}

// GetResults returns the results saved under an idempotency key, or nil.
func (v *View) GetResults(generation Generation, key record.Key) ([]byte, error) {
	return v.get(newResultKey(generation, key))
}

// GetState returns a shard's state, or nil if the node has no replica of it.
func (v *View) GetState(id uint64) (*ShardState, error) {
	value, err := v.get(newKey(stateTable, id))
	if value == nil {
		return nil, err
	}
	return decodeShardState(value)
}

// ListStates returns the state of every replica, in order of ID.
func (v *View) ListStates() (states []*ShardState, err error) {
	err = v.scan(newTableSpan(stateTable), func(_, value []byte) (bool, error) {
		state, err := decodeShardState(value)
		states = append(states, state)
		return true, err
	})
	return states, err
}

// CountRecords returns the number of records in keyRange.
func (v *View) CountRecords(keyRange record.Range) (count uint64, err error) {
	err = v.scan(newRangeSpan(recordTable, keyRange), func(_, _ []byte) (bool, error) {
		count++
		return true, nil
	})
	return count, err
}

// ScanRecords visits the records in keyRange whose keys are above after, in key
// order, until visit returns false or an error. The zero Key precedes all keys.
func (v *View) ScanRecords(keyRange record.Range, after record.Key, visit func(record.Key, *record.Record, record.Embedding) (bool, error)) (err error) {
	embeddings, err := v.newIterator(newRangeSpan(embeddingTable, keyRange))
	if err != nil {
		return err
	}
	defer func() { err = classifyError(errors.Join(err, embeddings.Close())) }()
	keys := newRangeSpan(recordTable, keyRange)
	if after.Hash() >= keyRange.First {
		keys.start = append(appendRecordKey(nil, recordTable, after), 0)
	}
	var embeddingKey []byte
	var stored record.Record
	return v.scan(keys, func(encodedKey, value []byte) (more bool, err error) {
		key := record.Key(encodedKey[1:])
		if stored, err = record.DecodeRecord(value); err != nil {
			return false, fmt.Errorf("%w: record %x: %w", ErrCorrupt, key, err)
		}
		var embedding []byte
		if stored.HasEmbedding {
			embeddingKey = appendRecordKey(embeddingKey[:0], embeddingTable, key)
			if !embeddings.SeekGE(embeddingKey) || record.Key(embeddings.Key()[1:]) != key {
				return false, errors.Join(embeddings.Error(), fmt.Errorf("the embedding of record %q is missing", stored.ID))
			}
			if embedding, err = embeddings.ValueAndErr(); err != nil {
				return false, err
			}
		}
		return visit(key, &stored, embedding)
	})
}

// WithView calls read with a new view, and closes the view.
func (s *Store) WithView(read func(*View) error) error {
	return withView(s.db, pebble.IterOptions{}, read)
}

// WithDurableView is WithView for only the commits that have been flushed.
func (s *Store) WithDurableView(read func(*View) error) error {
	return withView(s.db, pebble.IterOptions{OnlyReadGuaranteedDurable: true}, read)
}

func withView(reader pebble.Reader, options pebble.IterOptions, read func(*View) error) (err error) {
	view, err := newView(reader, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	return read(view)
}
