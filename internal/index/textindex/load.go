package textindex

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/textindex/termdict"
)

// A worker of a load holds a segment's keys and terms on the Go heap, about 8 MiB, so a small node gets few workers.
const maxLoadWorkers, budgetBytesPerLoadWorker = 8, 256 << 20

// loader is the state of one LoadCheckpoint.
type loader struct {
	*Index
	directory Directory
	terms     *termdict.Loader
}

// LoadCheckpoint fills a new index, once the table has its rows and GrowRows has covered them. A saved document is
// live if its key has a row. After an error, the caller closes the index and builds another from the records.
func (x *Index) LoadCheckpoint(directory Directory, manifest []byte) error {
	terms, err := x.dictionary.NewLoader(x.config.Budget.Limit())
	if err != nil {
		return err
	}
	defer terms.Close()
	entries, err := x.readCatalog(directory, string(manifest))
	if err == nil {
		err = (&loader{x, directory, terms}).loadSegments(entries)
	}
	if err == nil {
		err = terms.Finish()
	}
	if err != nil {
		return fmt.Errorf("load text checkpoint: %w", err)
	}
	return nil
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
func (x *loader) loadSegments(entries []catalogEntry) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(min(maxLoadWorkers, runtime.GOMAXPROCS(0), 1+int(x.config.Budget.Limit()/budgetBytesPerLoadWorker)))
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
			loaded, err := x.readSegmentFile(entry.file.name, &documents)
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
