package resultstore

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// linkSuffix names the link to a table that Pebble takes over.
const linkSuffix = ".link"

// TableWriter writes a file for Ingest.
type TableWriter struct {
	writer      *sstable.Writer
	byteCount   int64
	targetBytes int64
}

// CreateTable creates a file on the store's file system. The caller must close the writer.
func (s *Store) CreateTable(filesystem vfs.FS, path string) (*TableWriter, error) {
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	options := s.options.Clone()
	options.EnsureDefaults()
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, s.db.TableFormat())
	return &TableWriter{
		writer:      sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions),
		targetBytes: options.TargetFileSizes[2],
	}, nil
}

// Add appends a result. It fails unless key is above the previous one.
func (w *TableWriter) Add(key Key, value []byte) error {
	w.byteCount += int64(len(key) + len(value))
	return w.writer.Set(key[:], value)
}

// IsFull reports whether the table has the size of the store's own.
func (w *TableWriter) IsFull() bool { return w.byteCount >= w.targetBytes }

// Close completes and syncs the file.
func (w *TableWriter) Close() error { return w.writer.Close() }

// Ingest is Restore for the results in tables, which must not overlap. It keeps the files, and shares their disk space.
// deletedSpans are compacted first. Otherwise the tables would join level 0 above the deletions, and be rewritten at once.
func (s *Store) Ingest(ctx context.Context, paths []string, deletedSpans []Span) error {
	// An ingestion is durable at once, and Pebble must keep a prefix of its writes.
	if err := s.db.Flush(); err != nil {
		return err
	}
	compactionContext, cancel := context.WithTimeout(ctx, ingestCompactionTimeout)
	defer cancel()
	for _, span := range deletedSpans {
		if err := s.compactSpan(compactionContext, span); err != nil {
			return err
		}
	}
	links := make([]string, len(paths))
	for i, path := range paths {
		links[i] = path + linkSuffix
		if err := s.options.FS.Remove(links[i]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := vfs.LinkOrCopy(s.options.FS, path, links[i]); err != nil {
			return classifyError(err)
		}
	}
	err := s.db.Ingest(context.WithoutCancel(ctx), links)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeCount++
	return classifyError(err)
}
