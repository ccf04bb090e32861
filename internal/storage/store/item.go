package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// MaxInlinePayloadBytes bounds the payload kept inside a record. A larger one is
// stored separately, so that a field edit neither loads nor rewrites it.
const MaxInlinePayloadBytes = 512

// SeparatedPayload stands in a stored record for a payload that is stored
// separately. It is not valid JSON.
var SeparatedPayload = []byte{0}

// HasSeparatedPayload reports whether stored's payload is stored separately.
func HasSeparatedPayload(stored *record.Record) bool {
	return bytes.Equal(stored.Payload, SeparatedPayload)
}

// item is what a directory entry points to. It is encoded as a checksum, the key,
// the record and its parts.
type item struct {
	// location is 0 for an absent item.
	location datalog.Location
	key      record.Key
	record   []byte
	parts    partList
}

func (i *item) getEntry() keydir.Entry { return keydir.Entry{Hash: i.key.Hash(), Location: i.location} }

// dependsOn reports whether any of the item's bytes are in slot.
func (i *item) dependsOn(slot datalog.Slot) bool {
	if i.location != 0 && i.location.GetSlot() == slot {
		return true
	}
	for stored := range i.parts.all() {
		if stored.isBlob() && stored.pointer.Slot == slot {
			return true
		}
	}
	return false
}

// appendTo adds the item to frame, and sets its location.
func (i *item) appendTo(frame *datalog.Frame) error {
	start := len(frame.Data)
	data := wire.AppendBytes(append(append(frame.Data, 0, 0, 0, 0), i.key[:]...), i.record)
	data = append(data, i.parts...)
	if size := len(data) - start; size > datalog.MaxLocationBytes {
		return fmt.Errorf("record %x has %d bytes, expected at most %d", i.key, size, datalog.MaxLocationBytes)
	}
	frame.Data = data
	i.location = frame.GetLocation(start)
	binary.BigEndian.PutUint32(data[start:], datalog.ComputeChecksum(uint64(i.location), data[start+4:]))
	return nil
}

// decode verifies the bytes at location. The item aliases them.
func (i *item) decode(data []byte, location datalog.Location) error {
	decoder := wire.NewDecoder(data)
	if checksum := decoder.ReadFixed(4); checksum == nil ||
		binary.BigEndian.Uint32(checksum) != datalog.ComputeChecksum(uint64(location), data[4:]) {
		decoder.Fail()
	}
	*i = item{location: location, key: record.ReadKey(&decoder), record: decoder.ReadBytes()}
	i.parts = decoder.Remaining()
	if decoder.Err() != nil {
		*i = item{}
		return fmt.Errorf("%w: the record at offset %d of segment slot %d has a wrong checksum or encoding",
			ErrCorrupt, location.GetOffset(), location.GetSlot())
	}
	return nil
}

// readItem reads the item at location into the end of buffer.
func (s *Store) readItem(buffer *[]byte, location datalog.Location, result *item) error {
	data, err := s.log.AppendLocation(*buffer, location)
	if err == nil {
		err, *buffer = result.decode(data[len(*buffer):], location), data
	}
	return s.checkError(err)
}

// findItem reads the item of key, among the entries with its hash, into the end
// of buffer. The result is absent if there is none.
func (s *Store) findItem(buffer *[]byte, key record.Key, entries []keydir.Entry, result *item) (err error) {
	for _, entry := range entries {
		if err = s.readItem(buffer, entry.Location, result); err != nil {
			break
		} else if result.key == key {
			return nil
		}
	}
	*result = item{key: key}
	return err
}

// readPart returns a part's value, which it may read into the end of buffer.
func (s *Store) readPart(buffer *[]byte, stored *part) ([]byte, error) {
	if !stored.isBlob() {
		return stored.value, nil
	}
	start := len(*buffer)
	data, err := s.log.AppendPointer(*buffer, stored.pointer)
	if err != nil {
		return nil, s.checkError(err)
	}
	*buffer = data
	return data[start:], nil
}

func (s *Store) decodeRecord(stored *item) (record.Record, error) {
	decoded, err := record.DecodeRecord(stored.record)
	if err != nil {
		return decoded, s.fail(fmt.Errorf("%w: record %x: %w", ErrCorrupt, stored.key, err))
	}
	return decoded, nil
}
