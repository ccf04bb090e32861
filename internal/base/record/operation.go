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
	// ProtectEmbedding makes the operation fail if the record has the ProtectedPart. It requires entry version 5.
	ProtectEmbedding bool
	Extensions
}

// extensionsMarker precedes the Extensions of an operation that has any. As an operation's flags it is invalid.
const extensionsMarker = 0

// NeedsVersion5 reports whether releases before 0.6.0 cannot apply o.
func (o *Operation) NeedsVersion5() bool { return o.ProtectEmbedding || o.getFlags() != 0 }

// KeepsFields reports whether the stored fields that o does not name stay.
func (o *Operation) KeepsFields() bool { return o.Kind == Patch && !o.ReplaceFields }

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

// Append appends the encoding that ReadOperation reads.
func (o *Operation) Append(buffer []byte) []byte {
	if extensionFlags := o.getFlags(); extensionFlags != 0 {
		buffer = o.appendMembers(binary.AppendUvarint(append(buffer, extensionsMarker), extensionFlags))
	}
	flags := byte(o.Kind)
	if o.Upsert || o.ReplaceFields {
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
func ReadOperation(decoder *wire.Decoder) (operation Operation) {
	operation.Decode(decoder)
	return operation
}

// Decode is ReadOperation without a copy. o must be zero.
func (o *Operation) Decode(decoder *wire.Decoder) {
	flags := decoder.ReadUint8()
	if flags == extensionsMarker {
		o.readMembers(decoder, decoder.ReadUvarint())
		flags = decoder.ReadUint8()
	}
	o.Kind = OperationKind(flags & kindMask)
	if hasPatchOptions := flags&patchOptionFlags != 0; hasPatchOptions != (o.Kind == 0) {
		decoder.Fail()
	} else if hasPatchOptions {
		o.Kind = Patch
	}
	o.Upsert, o.ReplaceFields = flags&upsertFlag != 0, flags&replaceFieldsFlag != 0
	o.ClearEmbedding, o.ClearPayload = flags&clearEmbeddingFlag != 0, flags&clearPayloadFlag != 0
	o.HasIfVersion, o.ProtectEmbedding = flags&hasIfVersionFlag != 0, flags&protectEmbeddingFlag != 0
	o.Key, o.ID, o.IfVersion = ReadKey(decoder), decoder.ReadBytes(), decoder.ReadUvarint()
	o.Fields, o.Embedding, o.Payload = decoder.ReadBytes(), decoder.ReadBytes(), decoder.ReadBytes()
}
