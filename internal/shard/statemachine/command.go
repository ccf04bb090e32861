package statemachine

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// EntryVersion is the newest version of a log entry, which is a Header and
// a sequence of commands. A command's first byte is its kind. Version 2 has the
// encoding of version 1, and expires saved results sooner. Version 3 adds the options of a patch,
// keyword lists and version 2 of filters. docs/internals/formats.md lists what later versions add.
const EntryVersion = Version6

// Version6 is the entry version of release 0.7.0, which a leader writes once it knows that the upgrade is finalized.
// Nodes learn that at different times, so the next leader may still write Version5.
const Version6 = 6

// Version5 is the entry version of release 0.6.0. Earlier versions are only read.
const Version5 = 5

// Version4 is the entry version of release 0.5.0.
const Version4 = 4

const (
	writeKind = iota + 1
	purgeKind
	splitKind
	checksumKind
	restoreKind
	recoveryKind
	fullResultsWriteKind
	// resultSeedKind precedes Header.ResultSeed, which is no command.
	resultSeedKind
	updateKind
	// activeJobsKind precedes Purge.EarlierActiveIDs, and then the job's own kind.
	activeJobsKind
	// logicalTypesKind precedes Header.LogicalTypes, which is no command.
	logicalTypesKind
)

// Header carries the leader's observations, so that all replicas decide alike.
type Header struct {
	// Version is the entry's version, which every replica must support. 0 stands for Version4.
	Version uint8
	// ElapsedMillis is the monotonic time since the previous entry that the
	// leader of Term proposed.
	Term, ElapsedMillis uint64
	// RecordLimit is the record count at which creates fail.
	RecordLimit uint64
	// With KeywordsFull, operations that set a keyword fail. With DiskFull, all
	// but deletes do.
	KeywordsFull, DiskFull bool
	// With IsOvercommitted, operations fail that make the index analyze a text, even one that they only shorten.
	// Entries before Version6 omit it.
	IsOvercommitted bool
	// ResultSeed is from NewResultSeed. The first that is not 0 becomes the shard's. Only Version4 holds it.
	ResultSeed uint64
	// Epoch is the same in all entries of one leadership. Entries before Version5 omit it and the following.
	Epoch Epoch
	// UnixMicros is the leader's wall clock. No decision depends on it.
	UnixMicros uint64
	// MarkerRetentionMillis is how long a deleted id keeps its source version. 0 keeps the shard's last one.
	MarkerRetentionMillis uint64
	// LogicalTypes, unless it is empty, extends the shard's table. Entries before Version6 omit it.
	LogicalTypes record.LogicalTypeTable
}

// Command is one request in a log entry: *Write, *Purge, *DropEmbeddings, *Restore, *Recovery, *Split or *Checksum.
type Command interface {
	// GetWeight returns the command's admission weight.
	GetWeight() uint64
	// GetSize returns roughly the size of the command's encoding.
	GetSize() int

	appendTo(buffer []byte) []byte
	applyTo(*transaction) (Result, error)
}

// IsExclusive reports whether command needs a log entry to itself, because it
// acts on the stored content of the shard at exactly its own index.
func IsExclusive(command Command) bool {
	switch command.(type) {
	case *Split, *Recovery, *Checksum:
		return true
	default:
		return false
	}
}

// GetRequiredVersion returns the oldest entry version that can hold command.
func GetRequiredVersion(command Command) uint8 {
	if versioned, isVersioned := command.(interface{ getRequiredVersion() uint8 }); isVersioned {
		return versioned.getRequiredVersion()
	}
	return 1
}

// FindDeletes reports whether some of the changes of command are deletes, and whether all are.
// A deferred delete counts for the first, because the refusal of a part is that of the whole write.
func FindDeletes(command Command) (hasDelete, isDeleteOnly bool) {
	if _, isDrop := command.(*DropEmbeddings); isDrop {
		return true, true // It only frees space.
	}
	write, isWrite := command.(*Write)
	if !isWrite {
		purge, isPurge := command.(*Purge)
		// The command that only ends an update is admitted whenever deletes are.
		isPurge = isPurge && (purge.Patch == nil || len(purge.Keys) == 0)
		return isPurge, isPurge
	}
	deleteCount := 0
	for i := range write.operations {
		if write.operations[i].Kind == record.Delete {
			deleteCount++
		}
	}
	return deleteCount > 0 || write.hasDeferredDelete, deleteCount == len(write.operations)
}

// EncodeEntry returns the log entry that Machine.Apply reads. Its version is at least
// the one that commands require, so a replica that is too old stops at the entry.
func EncodeEntry(header Header, commands []Command) []byte {
	size, version := 80, cmp.Or(header.Version, Version4)
	for _, command := range commands {
		size += command.GetSize()
		version = max(version, GetRequiredVersion(command))
	}
	buffer := append(make([]byte, 0, size), version)
	buffer = wire.AppendUvarints(buffer, header.Term, header.ElapsedMillis, header.RecordLimit)
	buffer = wire.AppendBool(wire.AppendBool(buffer, header.KeywordsFull), header.DiskFull)
	if version >= Version5 {
		buffer = wire.AppendUvarints(binary.BigEndian.AppendUint64(buffer, header.Epoch.ID), header.Epoch.VersionGap)
		buffer = wire.AppendUvarints(buffer, header.UnixMicros, header.MarkerRetentionMillis)
	}
	if version >= Version6 {
		buffer = wire.AppendBool(buffer, header.IsOvercommitted)
	}
	if header.ResultSeed != 0 && header.Version >= Version4 {
		buffer = wire.AppendUvarints(append(buffer, resultSeedKind), header.ResultSeed)
	}
	if header.LogicalTypes != "" && version >= Version6 {
		buffer = wire.AppendBytes(append(buffer, logicalTypesKind), []byte(header.LogicalTypes))
	}
	for _, command := range commands {
		buffer = command.appendTo(buffer)
	}
	return buffer
}

func decodeEntry(data []byte) (Header, []Command, error) {
	decoder := wire.NewDecoder(data)
	version := decoder.ReadUint8()
	if version == 0 || version > EntryVersion {
		return Header{}, nil, fmt.Errorf("%w: a log entry has version %d, and this build reads versions 1 to %d",
			safefile.ErrUnsupportedVersion, version, EntryVersion)
	}
	header := Header{
		Version: version, Term: decoder.ReadUvarint(), ElapsedMillis: decoder.ReadUvarint(),
		RecordLimit: decoder.ReadUvarint(), KeywordsFull: decoder.ReadBool(), DiskFull: decoder.ReadBool(),
	}
	if version >= Version5 {
		header.Epoch = Epoch{ID: decoder.ReadUint64(), VersionGap: decoder.ReadUvarint()}
		header.UnixMicros, header.MarkerRetentionMillis = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
	if version >= Version6 {
		header.IsOvercommitted = decoder.ReadBool()
	}
	var commands []Command
	for decoder.HasMore() {
		switch decoder.ReadUint8() {
		case resultSeedKind:
			header.ResultSeed = decoder.ReadUvarint()
		case logicalTypesKind:
			header.LogicalTypes = record.LogicalTypeTable(decoder.ReadBytes())
		case writeKind:
			commands = append(commands, readWrite(&decoder))
		case fullResultsWriteKind:
			commands = append(commands, readFullResultsWrite(&decoder))
		case purgeKind:
			commands = append(commands, readPurge(&decoder))
		case updateKind:
			commands = append(commands, readUpdate(&decoder))
		case activeJobsKind:
			commands = append(commands, readJobWithActiveIDs(&decoder))
		case restoreKind:
			commands = append(commands, readRestore(&decoder))
		case dropEmbeddingsKind:
			commands = append(commands, readDropEmbeddings(&decoder))
		case splitKind:
			commands = append(commands, readSplit(&decoder))
		case recoveryKind:
			commands = append(commands, &Recovery{})
		case checksumKind:
			commands = append(commands, &Checksum{ID: decoder.ReadUint64()})
		default:
			decoder.Fail()
		}
	}
	return header, commands, decoder.Err()
}
