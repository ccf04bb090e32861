package textindex

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// maxLoadWorkers is enough to keep the dictionary busy, whose inserts are serial.
const maxLoadWorkers = 4

// Load reads a checkpoint into a new index, once the table has its rows, all below rowLimit. A saved document is live
// if its key has a row. After an error, the caller builds a new index from the records.
func Load(config Config, directory Directory, manifest []byte, rowLimit int) (*Index, error) {
	x, err := New(config)
	if err != nil {
		return nil, err
	}
	entries, err := x.readCatalog(directory, string(manifest))
	if err == nil {
		err = x.ResizeRows(rowLimit)
	}
	if err == nil {
		err = x.loadSegments(directory, entries)
	}
	if err != nil {
		x.Close()
		return nil, fmt.Errorf("load text checkpoint: %w", err)
	}
	x.dictionary.FinishLoad()
	return x, nil
}

func (x *Index) readCatalog(directory Directory, name string) (entries []catalogEntry, err error) {
	content, err := safefile.ReadBytes(directory.FS, directory.joinPath(name), catalogFormat)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(content)
	if saved, expected := string(decoder.ReadBytes()), x.config.describeDefinition(); saved != expected {
		return nil, fmt.Errorf("it was built as %s, but the schema needs %s", saved, expected)
	}
	copy(x.fingerprintKey[:], decoder.ReadBytes())
	x.files.committed = []string{name}
	for decoder.HasMore() {
		entry := catalogEntry{file: segmentFile{name: string(decoder.ReadBytes())}, live: decoder.ReadBytes()}
		entries, x.files.committed = append(entries, entry), append(x.files.committed, entry.file.name)
	}
	x.files.written = x.files.committed
	return entries, decoder.Finish()
}

// loadSegments reads the files in parallel, and attaches them in their order.
func (x *Index) loadSegments(directory Directory, entries []catalogEntry) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(min(maxLoadWorkers, runtime.GOMAXPROCS(0)))
	lastDone := make(chan struct{})
	close(lastDone)
	for _, entry := range entries {
		previousDone, done := lastDone, make(chan struct{})
		if lastDone = done; ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			defer close(done)
			var documents segmentDocuments
			loaded, err := x.readSegmentFile(directory, entry.file.name, &documents)
			if err == nil {
				x.config.Table.FindRows(documents.keys, documents.rows)
			}
			if <-previousDone; err == nil {
				x.attachSegment(loaded, entry, &documents)
			}
			return err
		})
	}
	return group.Wait()
}

// attachSegment lets a newer document of a key replace an older one. Both were saved only if the record was edited
// during the checkpoint, and then the replay decides.
func (x *Index) attachSegment(loaded *segment, entry catalogEntry, documents *segmentDocuments) {
	x.appendSegment(loaded)
	loaded.file = segmentFile{entry.file.name, loaded.version}
	for i, saved := range documents.entries {
		if isLive := entry.live[saved.document/8]>>(saved.document%8)&1 != 0; isLive && documents.rows[i] != NoRow {
			x.replaceDocument(documents.rows[i], loaded, int(saved.document), saved.documentSummary)
		}
	}
}
