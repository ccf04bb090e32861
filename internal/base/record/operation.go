package record

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// OperationKind says what an Operation does. Its values are stored on disk.
type OperationKind uint8

const (
	// Put creates or replaces a record.
	Put OperationKind = 1
	// Patch changes the named parts of an existing record.
	Patch OperationKind = 2
	// Delete removes a record.
	Delete OperationKind = 3
)

const (
	kindMask         = 3
	hasIfVersionFlag = 1 << (iota + 1)
	clearEmbeddingFlag
	clearPayloadFlag
	upsertFlag
	replaceFieldsFlag
	protectEmbeddingFlag
	// A Patch with one of patchOptionFlags is encoded with kind 0. Releases without
	// these options reject that kind, whereas they would ignore an unknown flag.
	patchOptionFlags = upsertFlag | replaceFieldsFlag
)

// Operation is one validated write. Equal operations have equal encodings. A
// decoded Operation aliases its input.
type Operation struct {
	Kind OperationKind
	Key  Key
	ID   []byte
	// With HasIfVersion, the record's version must be IfVersion; 0 means absent.
	HasIfVersion bool
	IfVersion    uint64
	Fields       Fields
	// A Patch leaves the embedding or payload unchanged if its value is empty and
	// its Clear flag is false.
	Embedding      Embedding
	Payload        []byte
	ClearEmbedding bool
	ClearPayload   bool
	// Upsert makes a Patch create an absent record.
	Upsert bool
	// ReplaceFields makes a Patch clear the fields that are not in Fields.
	ReplaceFields bool
	// ProtectEmbedding makes the operation fail if the record has an embedding. It requires entry version 5.
	ProtectEmbedding bool
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeFingerprint returns the checksum by which an idempotency key recognizes an encoded operation.
// It ignores ProtectEmbedding, which a retry gains if the cluster version is finalized after the first attempt.
func ComputeFingerprint(encoded []byte) uint32 {
	if encoded[0]&protectEmbeddingFlag == 0 {
		return crc32.Checksum(encoded, castagnoli)
	}
	flagsChecksum := crc32.Checksum([]byte{encoded[0] &^ protectEmbeddingFlag}, castagnoli)
	return crc32.Update(flagsChecksum, castagnoli, encoded[1:])
}

// HasPatchOptions reports whether releases before 0.4.0 cannot decode o.
func (o *Operation) HasPatchOptions() bool { return o.Upsert || o.ReplaceFields }

// Append appends the encoding that ReadOperation reads.
func (o *Operation) Append(buffer []byte) []byte {
	flags := byte(o.Kind)
	if o.HasPatchOptions() {
		flags = 0
	}
	if o.Upsert {
		flags |= upsertFlag
	}
	if o.ReplaceFields {
		flags |= replaceFieldsFlag
	}
	if o.HasIfVersion {
		flags |= hasIfVersionFlag
	}
	if o.ClearEmbedding {
		flags |= clearEmbeddingFlag
	}
	if o.ClearPayload {
		flags |= clearPayloadFlag
	}
	if o.ProtectEmbedding {
		flags |= protectEmbeddingFlag
	}
	buffer = append(append(buffer, flags), o.Key[:]...)
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, o.ID), o.IfVersion)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, o.Fields), o.Embedding)
	return wire.AppendBytes(buffer, o.Payload)
}

// ReadOperation reads one operation from decoder.
func ReadOperation(decoder *wire.Decoder) Operation {
	flags := decoder.ReadUint8()
	kind, hasPatchOptions := OperationKind(flags&kindMask), flags&patchOptionFlags != 0
	if hasPatchOptions != (kind == 0) {
		decoder.Fail()
	}
	if hasPatchOptions {
		kind = Patch
	}
	return Operation{
		Kind:             kind,
		Upsert:           flags&upsertFlag != 0,
		ReplaceFields:    flags&replaceFieldsFlag != 0,
		HasIfVersion:     flags&hasIfVersionFlag != 0,
		ClearEmbedding:   flags&clearEmbeddingFlag != 0,
		ClearPayload:     flags&clearPayloadFlag != 0,
		ProtectEmbedding: flags&protectEmbeddingFlag != 0,
		Key:              ReadKey(decoder),
		ID:               decoder.ReadBytes(),
		IfVersion:        decoder.ReadUvarint(),
		Fields:           decoder.ReadBytes(),
		Embedding:        decoder.ReadBytes(),
		Payload:          decoder.ReadBytes(),
	}
}
