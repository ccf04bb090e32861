package record

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// A uvarint of these flags says which members of Extensions follow. Bit 0 belongs to the enclosing encoding.
const (
	hasPartsFlag = 1 << (iota + 1)
	hasSourceVersionFlag
	hasTextVersionFlag
	hasProtectedPartFlag
	hasIncrementsFlag
	extensionFlagLimit
)

// Extensions are the optional members of a Record or an Operation. They require entry version 5.
// An empty member takes no bytes, so a record or operation without any has the encoding of earlier versions.
type Extensions struct {
	// In a Record, Parts lists the parts that it has. A value is empty unless the part was read too.
	//
	// In an Operation, each listed part replaces the stored one, and an empty value removes it.
	// The TextPart is instead treated like Operation.Fields: a patch changes only the fields that it names.
	Parts Parts
	// SourceVersion is the position of the write in the caller's own database, or 0.
	// An operation without one keeps that of the record.
	SourceVersion uint64
	// TextVersion is the version of a Record at which its TextPart was set. Later changes have not logged that text.
	TextVersion uint64
	// ProtectedPart is the embedding to which Operation.ProtectEmbedding refers.
	ProtectedPart PartID
	// Increments holds the amounts that a Patch adds to Int64 fields, none of which is in Operation.Fields.
	Increments Fields
}

func (e *Extensions) getFlags() uint64 {
	return uint64(getFlag(len(e.Parts) > 0, hasPartsFlag) | getFlag(e.SourceVersion != 0, hasSourceVersionFlag) |
		getFlag(e.TextVersion != 0, hasTextVersionFlag) | getFlag(e.ProtectedPart != EmbeddingPart, hasProtectedPartFlag) |
		getFlag(len(e.Increments) > 0, hasIncrementsFlag))
}

func (e *Extensions) appendMembers(buffer []byte) []byte {
	if len(e.Parts) > 0 {
		buffer = wire.AppendBytes(buffer, e.Parts)
	}
	if e.SourceVersion != 0 {
		buffer = binary.AppendUvarint(buffer, e.SourceVersion)
	}
	if e.TextVersion != 0 {
		buffer = binary.AppendUvarint(buffer, e.TextVersion)
	}
	if e.ProtectedPart != EmbeddingPart {
		buffer = binary.AppendUvarint(buffer, uint64(e.ProtectedPart))
	}
	if len(e.Increments) > 0 {
		buffer = wire.AppendBytes(buffer, e.Increments)
	}
	return buffer
}

// readMembers fails on an unknown flag, because it cannot skip that member.
func (e *Extensions) readMembers(decoder *wire.Decoder, flags uint64) {
	if flags >= extensionFlagLimit {
		decoder.Fail()
	}
	if flags&hasPartsFlag != 0 {
		e.Parts = decoder.ReadBytes()
	}
	if flags&hasSourceVersionFlag != 0 {
		e.SourceVersion = decoder.ReadUvarint()
	}
	if flags&hasTextVersionFlag != 0 {
		e.TextVersion = decoder.ReadUvarint()
	}
	if flags&hasProtectedPartFlag != 0 {
		e.ProtectedPart = PartID(decoder.ReadUvarint())
	}
	if flags&hasIncrementsFlag != 0 {
		e.Increments = decoder.ReadBytes()
	}
}
