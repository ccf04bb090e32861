package keydir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

const (
	// EntryBytes is the size of an encoded Entry.
	EntryBytes = 16

	blockEntryCount   = 512
	blockBytes        = blockEntryCount*EntryBytes + 4
	maxUnwrittenBytes = 16 * blockBytes
)

// AppendEncoded appends the encoding of entries to buffer.
func AppendEncoded(buffer []byte, entries []Entry) []byte {
	for _, entry := range entries {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, entry.Hash), uint64(entry.Location))
	}
	return buffer
}

// AppendDecoded appends the whole entries in data to entries.
func AppendDecoded(entries []Entry, data []byte) []Entry {
	for ; len(data) >= EntryBytes; data = data[EntryBytes:] {
		entries = append(entries, Entry{binary.BigEndian.Uint64(data), datalog.Location(binary.BigEndian.Uint64(data[8:]))})
	}
	return entries
}

// Table is a file of entries in order of hash, in blocks that each end with a
// checksum. Once finished it is safe for concurrent use. The file that refers to
// a table holds its format version and its entry count.
type Table struct {
	path  string
	file  vfs.File
	count int
	// lastHashes holds the last hash of each block.
	lastHashes []uint64

	// unwritten holds encoded blocks. It grows on demand, because verify writes a table for every replica.
	unwritten []byte
	pending   []Entry
}

// CreateTable starts a table. The caller must call Finish before it reads.
func CreateTable(fs vfs.FS, path string) (*Table, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Table{path: path, file: file}, nil
}

// OpenTable opens a finished table of count entries.
func OpenTable(fs vfs.FS, path string, count int) (*Table, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	t := &Table{path: path, file: file, count: count}
	var entries []Entry
	for block := 0; block*blockEntryCount < count; block++ {
		if entries, err = t.readBlock(entries[:0], block); err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.lastHashes = append(t.lastHashes, entries[len(entries)-1].Hash)
	}
	return t, nil
}

// Add appends an entry whose hash is not below the previous one.
func (t *Table) Add(entry Entry) error {
	t.count++
	if t.pending = append(t.pending, entry); len(t.pending) < blockEntryCount {
		return nil
	}
	if t.encodeBlock(); len(t.unwritten) < maxUnwrittenBytes {
		return nil
	}
	return t.writeBlocks()
}

func (t *Table) encodeBlock() {
	start := len(t.unwritten)
	data := AppendEncoded(slices.Grow(t.unwritten, len(t.pending)*EntryBytes+4), t.pending)
	t.unwritten = binary.BigEndian.AppendUint32(data, datalog.ComputeChecksum(uint64(len(t.lastHashes)), data[start:]))
	t.lastHashes, t.pending = append(t.lastHashes, t.pending[len(t.pending)-1].Hash), t.pending[:0]
}

func (t *Table) writeBlocks() error {
	if len(t.unwritten) == 0 {
		return nil
	}
	_, err := t.file.Write(t.unwritten)
	t.unwritten = t.unwritten[:0]
	return err
}

// Finish writes the last block.
func (t *Table) Finish() error {
	defer func() { t.unwritten, t.pending = nil, nil }()
	if len(t.pending) > 0 {
		t.encodeBlock()
	}
	return t.writeBlocks()
}

// Sync makes the content of a finished table durable.
func (t *Table) Sync() error { return t.file.Sync() }

// Close closes the table's file.
func (t *Table) Close() error { return t.file.Close() }

// OpenCopy opens the file of a finished table again, even after Close. The caller must close the result.
func (t *Table) OpenCopy(fs vfs.FS) (*Table, error) {
	file, err := fs.Open(t.path)
	if err != nil {
		return nil, err
	}
	return &Table{path: t.path, file: file, count: t.count, lastHashes: t.lastHashes}, nil
}

// GetCount returns the number of entries.
func (t *Table) GetCount() int { return t.count }

func (t *Table) readBlock(entries []Entry, block int) ([]Entry, error) {
	size := min(t.count-block*blockEntryCount, blockEntryCount) * EntryBytes
	data := make([]byte, size+4)
	_, err := t.file.ReadAt(data, int64(block)*blockBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err != nil || binary.BigEndian.Uint32(data[size:]) != datalog.ComputeChecksum(uint64(block), data[:size]) {
		return nil, fmt.Errorf("%w: block %d of %s is truncated or has a wrong checksum", safefile.ErrCorrupt, block, t.path)
	}
	return AppendDecoded(entries, data[:size]), nil
}

// AppendRange is like Directory.AppendRange.
func (t *Table) AppendRange(buffer []Entry, first, last uint64, limit int) (_ []Entry, covered uint64, err error) {
	collector := collector{buffer, len(buffer) + limit, last}
	entries := make([]Entry, 0, min(t.count, blockEntryCount))
	for block, _ := slices.BinarySearch(t.lastHashes, first); block < len(t.lastHashes); block++ {
		if entries, err = t.readBlock(entries[:0], block); err != nil {
			return nil, 0, err
		}
		if !collector.add(entries[slices.IndexFunc(entries, func(entry Entry) bool { return entry.Hash >= first }):]) {
			break
		}
	}
	return collector.entries, collector.last, nil
}
