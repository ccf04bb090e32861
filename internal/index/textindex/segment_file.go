package textindex

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// A segment file depends on no other file and on no row number. It holds postings.Segment.WriteLists, and then:
//
//	file name | uvarint posting count | uvarint count of saved documents
//	for each document that was live: uvarint number, key, fingerprint, uvarint posting count, uvarint present fields
//	for each list: its term
//
// The name and each term have a uvarint length.
var segmentFormat = safefile.Format{Name: "text-segment", Version: 2}

// segmentFile has the keys of all documents that were live at version of its segment.
type segmentFile struct {
	name    string
	version uint64
}

// segmentDocuments describes the live documents of a segment, in parallel slices.
type segmentDocuments struct {
	rows    []uint32
	keys    []record.Key
	entries []savedDocument
}

type savedDocument struct {
	document uint16
	documentSummary
}

func (d *segmentDocuments) resizeTo(count int) {
	d.rows, d.keys, d.entries = resizeSlice(d.rows, count), resizeSlice(d.keys, count), resizeSlice(d.entries, count)
}

// copyFrom requires the shared lock.
func (d *segmentDocuments) copyFrom(x *Index, source *segment) {
	d.resizeTo(source.GetLiveCount())
	d.rows = source.AppendLiveRows(d.rows[:0], source.GetLiveBitmap())
	x.config.Table.GetKeys(d.rows, d.keys)
	for i, row := range d.rows {
		entry := &x.rows.Items[row]
		d.entries[i] = savedDocument{
			entry.document, documentSummary{entry.fingerprint, entry.postingCount, x.getPresentFields(row)},
		}
	}
}

func (x *Index) writeSegmentFile(directory Directory, name string, source *segment, documents *segmentDocuments) error {
	return safefile.Write(directory.FS, directory.joinPath(name), segmentFormat, func(writer io.Writer) error {
		var buffer []byte
		err := source.WriteLists(writer)
		writeItem := func(item []byte) {
			if buffer = item[:0]; err == nil {
				_, err = writer.Write(item)
			}
		}
		writeItem(wire.AppendBytes(buffer, name))
		writeItem(wire.AppendUvarints(buffer, uint64(source.postingCount), uint64(len(documents.keys))))
		for i, entry := range documents.entries {
			item := append(binary.AppendUvarint(buffer, uint64(entry.document)), documents.keys[i][:]...)
			item = append(item, entry.fingerprint[:]...)
			writeItem(wire.AppendUvarints(item, uint64(entry.postingCount), entry.presentFields))
		}
		var term []byte
		for entry := range source.IterateEntries() {
			term = x.dictionary.AppendTerm(term[:0], entry.GetTermID())
			writeItem(wire.AppendBytes(buffer, term))
		}
		return err
	})
}

// readSegmentFile adds the segment's terms to the dictionary, and fills documents except for their rows.
func (x *loader) readSegmentFile(name string, documents *segmentDocuments) (*segment, error) {
	directory := x.directory
	var lists *postings.Segment
	var trailer []byte
	err := safefile.Read(directory.FS, directory.joinPath(name), segmentFormat, func(reader io.Reader) (err error) {
		if lists, err = postings.ReadSegment(x.pool, reader); err == nil {
			trailer, err = io.ReadAll(reader)
		}
		return err
	})
	postingCount := 0
	if err == nil {
		postingCount, err = x.loadTrailer(trailer, name, lists, documents)
	}
	if err == nil {
		return x.wrapSegment(lists, postingCount), nil
	}
	if lists != nil {
		lists.Close()
	}
	return nil, err
}

func (x *loader) loadTrailer(trailer []byte, name string, lists *postings.Segment, documents *segmentDocuments,
) (postingCount int, err error) {
	decoder := wire.NewDecoder(trailer)
	if savedName := string(decoder.ReadBytes()); savedName != name {
		return 0, fmt.Errorf("%w: %s was written as %s", safefile.ErrMixedFiles, name, savedName)
	}
	postingCount = int(decoder.ReadUvarint())
	documents.resizeTo(decoder.ReadListLength(record.KeySize))
	for i := range documents.entries {
		entry := &documents.entries[i]
		entry.document, documents.keys[i] = uint16(decoder.ReadUvarint()), record.ReadKey(&decoder)
		copy(entry.fingerprint[:], decoder.ReadFixed(uint64(len(entry.fingerprint))))
		entry.postingCount, entry.presentFields = uint16(decoder.ReadUvarint()), decoder.ReadUvarint()
	}
	// The terms are decoded in chunks, because a slice header for each would be larger than the file's trailer.
	var terms [][]byte
	visitTermIDs(lists, func(ids, counts []uint32) {
		terms = terms[:0]
		for range ids {
			terms = append(terms, decoder.ReadBytes())
		}
		if err == nil && decoder.Err() == nil {
			err = x.terms.AddTerms(terms, ids, counts)
		}
	})
	if err == nil {
		err = decoder.Finish()
	}
	return postingCount, err
}
