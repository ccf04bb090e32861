package index

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// A checkpoint is a manifest, a log of the rows, and the files of the components. Integers are uvarints.
//
//	manifest:   0; head; newest embedding; count, then for each component: ID, first sequence, 1 if it is pending
//	            or else 0, length-prefixed section
//	head:       sequence; field list, and each field's first sequence; the rows' log
//	field list: count, then for each field: ID, type, length-prefixed name
//	row:        nothing if it is free; key, version byte, length-prefixed record.Fields, the state of
//	            DefaultEmbeddingID without its low byte, and that byte unless the rest is 0; then the ID and
//	            the state of each other component whose state is not 0
//
// If the index has only ever seen DefaultEmbeddingID, the manifest is instead the head and that component's section,
// which is the format of release 0.5.0. A schema has other components only once the cluster version is finalized, so
// until then a node can return to that release. The enclosing file gives the manifest a version and a checksum.
const sectionsMarker = 0

// manifest is the decoded result of Checkpoint.WriteLogs.
type manifest struct {
	sequence        uint32
	fields          []record.Field
	fieldSequences  map[record.FieldID]uint32
	rows            itemlog.Log
	newestEmbedding uint32
	sections        map[component.ID]savedSection
}

type savedSection struct {
	firstSequence uint32
	isPending     bool
	content       []byte
}

func (c *Checkpoint) encodeManifest() []byte {
	head := c.index.saved.rows.AppendPending(c.appendFields(wire.AppendUvarints(nil, uint64(c.sequence))))
	s, newestEmbedding := c.sections, c.index.newestEmbedding.Load()
	if newestEmbedding == 0 && len(s) == 1 && s[0].ID == DefaultEmbeddingID && s[0].firstSequence <= 1 && !s[0].wasPending {
		return append(head, c.sections[0].content...)
	}
	buffer := wire.AppendUvarints(append([]byte{sectionsMarker}, head...), uint64(newestEmbedding), uint64(len(c.sections)))
	for _, s := range c.sections {
		var pendingFlag uint64
		if s.wasPending {
			pendingFlag = 1
		}
		buffer = wire.AppendBytes(wire.AppendUvarints(buffer, uint64(s.ID), uint64(s.firstSequence), pendingFlag), s.content)
	}
	return buffer
}

func decodeManifest(encoded []byte) (*manifest, error) {
	// A sequence is positive, so a head never starts with the marker.
	encoded, hasSections := bytes.CutPrefix(encoded, []byte{sectionsMarker})
	decoder := wire.NewDecoder(encoded)
	m := &manifest{
		sequence: uint32(decoder.ReadUvarint()), fields: readFields(&decoder),
		fieldSequences: map[record.FieldID]uint32{}, sections: map[component.ID]savedSection{},
	}
	for _, field := range m.fields {
		m.fieldSequences[field.ID] = uint32(decoder.ReadUvarint())
	}
	m.rows = itemlog.ReadLog(&decoder)
	if !hasSections {
		m.sections[DefaultEmbeddingID] = savedSection{content: decoder.Remaining()}
		return m, decoder.Err()
	}
	m.newestEmbedding = uint32(decoder.ReadUvarint())
	for range decoder.ReadCount() {
		id := component.ID(decoder.ReadUvarint())
		m.sections[id] = savedSection{
			firstSequence: uint32(decoder.ReadUvarint()), isPending: decoder.ReadUvarint() != 0, content: decoder.ReadBytes(),
		}
	}
	return m, decoder.Finish()
}

func (c *Checkpoint) appendFields(buffer []byte) []byte {
	sequences := c.index.fieldSequences
	fields := slices.DeleteFunc(c.index.table.GetFields(), func(field record.Field) bool {
		return sequences[field.ID] > c.sequence
	})
	buffer = appendFieldList(buffer, fields)
	for _, field := range fields {
		buffer = wire.AppendUvarints(buffer, uint64(sequences[field.ID]))
	}
	return buffer
}

func appendFieldList(buffer []byte, fields []record.Field) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(fields)))
	for _, field := range fields {
		buffer = wire.AppendBytes(wire.AppendUvarints(buffer, uint64(field.ID), uint64(field.Type)), field.Name)
	}
	return buffer
}

func readFields(decoder *wire.Decoder) (fields []record.Field) {
	for range decoder.ReadCount() {
		id, fieldType := decoder.ReadUvarint(), decoder.ReadUvarint()
		if id > math.MaxUint16 || fieldType > uint64(record.KeywordList) {
			decoder.Fail()
		}
		fields = append(fields, record.Field{
			ID: record.FieldID(id), Type: record.FieldType(fieldType), Name: string(decoder.ReadBytes()),
		})
	}
	return fields
}

func (c *Checkpoint) appendRow(buffer []byte, row uint32) []byte {
	table := c.index.table
	if !table.IsLive(row) {
		return buffer
	}
	key := table.GetKey(row)
	buffer = append(append(buffer, key[:]...), table.GetVersionByte(row))
	fieldsStart := len(buffer)
	buffer = table.AppendFields(buffer, row)
	var length [binary.MaxVarintLen32]byte
	buffer = slices.Insert(buffer, fieldsStart, binary.AppendUvarint(length[:0], uint64(len(buffer)-fieldsStart))...)
	buffer = append(buffer, 0)
	for i := range c.sections {
		s := &c.sections[i]
		if s.rowStates == nil {
			continue
		}
		switch state := s.rowStates.GetRowState(row); {
		case state == 0:
		case s.ID == DefaultEmbeddingID: // It is the first section, and replaces the 0.
			buffer = append(binary.AppendUvarint(buffer[:len(buffer)-1], state>>8), uint8(state))
		default:
			buffer = wire.AppendUvarints(buffer, uint64(s.ID), state)
		}
	}
	return buffer
}

// readRow reads a row up to the states of the other components.
func readRow(decoder *wire.Decoder, row uint32) (loaded fieldindex.LoadedRow, defaultState uint64) {
	loaded = fieldindex.LoadedRow{
		Row: row, Key: record.ReadKey(decoder), VersionByte: decoder.ReadUint8(), Fields: decoder.ReadBytes(),
	}
	if high := decoder.ReadUvarint(); high > math.MaxUint32 {
		decoder.Fail()
	} else if high != 0 {
		defaultState = high<<8 | uint64(decoder.ReadUint8())
	}
	return loaded, defaultState
}
