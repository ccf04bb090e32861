package textindex

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// A checkpoint is a catalog file, and the segment files that it lists. Files have random names and never change, so
// files from different times either form exactly one checkpoint or fail to load. A catalog holds:
//
//	definition | fingerprint key | for each segment, oldest first: file name, live bitmap
//
// Each of these has a uvarint length.
var catalogFormat = safefile.Format{Name: "text-catalog", Version: 1}

// Directory holds the checkpoint files of one text index, and nothing else.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (d Directory) joinPath(name string) string { return d.FS.PathJoin(d.Path, name) }

func generateFileName(extension string) string {
	return fmt.Sprintf("%016x.%s", rand.Uint64(), extension)
}

// fileSets names the files to keep. A checkpoint that was written may be durable even though its commit failed.
type fileSets struct{ committed, written []string }

// catalogEntry is a segment as a checkpoint found it.
type catalogEntry struct {
	segment *segment
	file    segmentFile
	live    []byte
}

// WriteCheckpoint saves the segments that have no file yet and a new catalog, and returns the manifest for
// LoadCheckpoint. The index may change meanwhile: a replay of the changes since the start of the call makes a loaded
// index exact. It takes the lock briefly for each segment, and delays the release of at most one.
//
// Calls of WriteCheckpoint, CommitCheckpoint and RemoveObsoleteFiles must not overlap, and must use one directory.
func (x *Index) WriteCheckpoint(ctx context.Context, directory Directory) (manifest []byte, err error) {
	if err := safefile.CreateDirectory(directory.FS, directory.Path); err != nil {
		return nil, err
	}
	catalogName := generateFileName("catalog")
	entries, err := x.writeSegments(ctx, directory)
	if err == nil {
		err = x.writeCatalog(directory, catalogName, entries)
	}
	if err == nil {
		x.files.written = []string{catalogName}
		for _, entry := range entries {
			entry.segment.file, x.files.written = entry.file, append(x.files.written, entry.file.name)
		}
	}
	if err := errors.Join(err, x.RemoveObsoleteFiles(directory)); err != nil {
		return nil, fmt.Errorf("write text checkpoint: %w", err)
	}
	return []byte(catalogName), nil
}

// CommitCheckpoint reports that the last manifest is durable. It does no I/O.
func (x *Index) CommitCheckpoint() { x.files.committed = x.files.written }

// RemoveObsoleteFiles removes the files that neither the last committed checkpoint nor a later one needs.
func (x *Index) RemoveObsoleteFiles(directory Directory) error {
	names, err := directory.FS.List(directory.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !slices.Contains(x.files.committed, name) && !slices.Contains(x.files.written, name) {
			err = errors.Join(err, directory.FS.Remove(directory.joinPath(name)))
		}
	}
	return err
}

func (x *Index) writeSegments(ctx context.Context, directory Directory) (entries []catalogEntry, err error) {
	// The files hold term IDs, which must mean the same in all of them.
	defer x.dictionary.SuspendRemovals()()
	var documents segmentDocuments
	var entry catalogEntry
	err = x.walkSegments(x.config.Table.RunShared, func(current *segment) {
		entry = catalogEntry{segment: current, file: current.file}
		for _, word := range current.GetLiveBitmap() {
			entry.live = binary.LittleEndian.AppendUint64(entry.live, word)
		}
		if entry.file.version != current.version {
			entry.file = segmentFile{generateFileName("segment"), current.version}
			documents.copyFrom(x, current)
		}
	}, func(current *segment) error {
		isContained := func(earlier catalogEntry) bool { return earlier.segment.firstBatch >= current.firstBatch }
		entries = append(slices.DeleteFunc(entries, isContained), entry)
		if err := ctx.Err(); err != nil || entry.file == current.file {
			return err
		}
		return x.writeSegmentFile(directory, entry.file.name, current, &documents)
	})
	return entries, err
}

// describeDefinition covers everything that determines the postings of a text.
func (c Config) describeDefinition() string { return fmt.Sprint(c.Analyzer, c.Fields) }

func (x *Index) writeCatalog(directory Directory, name string, entries []catalogEntry) error {
	return safefile.Write(directory.FS, directory.joinPath(name), catalogFormat, func(writer io.Writer) error {
		blocks := [][]byte{[]byte(x.config.describeDefinition()), x.fingerprintKey[:]}
		for _, entry := range entries {
			blocks = append(blocks, []byte(entry.file.name), entry.live)
		}
		return writeBlocks(writer, blocks...)
	})
}

// writeBlocks writes each block as wire.AppendBytes encodes it.
func writeBlocks(writer io.Writer, blocks ...[]byte) error {
	for _, block := range blocks {
		if _, err := writer.Write(wire.AppendUvarints(nil, uint64(len(block)))); err != nil {
			return err
		}
		if _, err := writer.Write(block); err != nil {
			return err
		}
	}
	return nil
}
