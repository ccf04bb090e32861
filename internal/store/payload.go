package store

import (
	"bytes"
	"fmt"

	"github.com/lagbound/lagbound/internal/record"
)

// MaxInlinePayloadBytes bounds the payload kept inside a record. A larger one
// has its own key, so that a field edit neither loads nor rewrites it.
const MaxInlinePayloadBytes = 512

// SeparatedPayload stands in a stored record for a payload that has its own
// key. It is not valid JSON.
var SeparatedPayload = []byte{0}

// HasSeparatedPayload reports whether stored's payload has its own key.
func HasSeparatedPayload(stored *record.Record) bool {
	return bytes.Equal(stored.Payload, SeparatedPayload)
}

// SetPayload writes a separated payload, or deletes it if payload is empty.
func (b *Batch) SetPayload(key record.Key, payload []byte) {
	b.key = appendRecordKey(b.key[:0], payloadTable, key)
	b.set(b.key, payload)
}

// ReadRecord returns a copy of an encoded record.Record with its full payload,
// or nil if it is absent.
func (v *View) ReadRecord(key record.Key) ([]byte, error) {
	encoded, err := v.GetRecord(key)
	if encoded == nil {
		return nil, err
	}
	encoded = bytes.Clone(encoded)
	stored, err := record.DecodeRecord(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: record %x: %w", ErrCorrupt, key, err)
	}
	if !HasSeparatedPayload(&stored) {
		return encoded, nil
	}
	v.key = appendRecordKey(v.key[:0], payloadTable, key)
	if stored.Payload, err = v.get(v.key); err != nil {
		return nil, err
	}
	return stored.Append(nil), nil
}
