package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// A snapshot stream is a state message, a size message, the record messages
// in the order of the data log, the change messages in sequence order, and the result
// messages. A message is a big-endian uint32 size, its kind, and length-prefixed fields.
var snapshotFormat = safefile.Format{Name: "shard-snapshot", Version: 2}

const (
	// endOfStream is the kind that messageReader has after the last message.
	endOfStream = iota
	// stateMessage holds a ShardState.
	stateMessage
	// recordMessage holds a key, a record, an embedding and a separated payload.
	recordMessage
	// resultMessage holds a resultstore.Key and its value.
	resultMessage
	// changesMessage holds a chunk of the change log, without its pointer.
	changesMessage
	// sizeMessage holds the estimated bytes of the records and results on disk, as a uvarint.
	sizeMessage
	// recordWithPartsMessage is a recordMessage followed by the record.Parts of a record that has any.
	recordWithPartsMessage
	// resultTablesMessage holds a number of tables, as a uvarint. It occurs only in resultsFormat.
	resultTablesMessage

	maxMessageBytes = 16 << 20
)

var fieldCounts = map[uint8]int{
	stateMessage: 1, recordMessage: 4, resultMessage: 2, changesMessage: 1, sizeMessage: 1, recordWithPartsMessage: 5,
	resultTablesMessage: 1,
}

type messageWriter struct {
	writer io.Writer
	buffer []byte
}

func (w *messageWriter) write(kind uint8, fields ...[]byte) error {
	w.buffer = append(w.buffer[:0], 0, 0, 0, 0, kind)
	for _, field := range fields {
		w.buffer = wire.AppendBytes(w.buffer, field)
	}
	binary.BigEndian.PutUint32(w.buffer, uint32(len(w.buffer)-4))
	_, err := w.writer.Write(w.buffer)
	return err
}

func (w *messageWriter) writeRecord(stored *item, values *partValues) error {
	if len(values.others) > 0 {
		return w.write(recordWithPartsMessage, stored.key[:], stored.record, values.embedding, values.payload, values.others)
	}
	return w.write(recordMessage, stored.key[:], stored.record, values.embedding, values.payload)
}

// messageReader holds the current message of a stream.
type messageReader struct {
	reader io.Reader
	header [4]byte
	buffer []byte
	kind   uint8
	fields [][]byte
}

func (r *messageReader) isAtRecord() bool {
	return r.kind == recordMessage || r.kind == recordWithPartsMessage
}

func (r *messageReader) advance() error {
	r.kind, r.fields = endOfStream, r.fields[:0]
	if _, err := io.ReadFull(r.reader, r.header[:]); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(r.header[:]))
	if size > maxMessageBytes {
		return fmt.Errorf("a snapshot message has %d bytes, expected at most %d", size, maxMessageBytes)
	}
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if _, err := io.ReadFull(r.reader, r.buffer); err != nil {
		return err
	}
	decoder := wire.NewDecoder(r.buffer)
	r.kind = decoder.ReadUint8()
	for range fieldCounts[r.kind] {
		r.fields = append(r.fields, decoder.ReadBytes())
	}
	if len(r.fields) == 0 || decoder.Finish() != nil {
		return fmt.Errorf("%w: a snapshot message of kind %d and %d bytes", wire.ErrMalformed, r.kind, size)
	}
	return nil
}
