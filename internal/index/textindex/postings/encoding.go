package postings

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

func (s *Segment) getImmutableBytes() []byte {
	return s.region.array.Items[s.layout.getEntriesOffset():s.layout.getEndOffset()]
}

// WriteLists writes the immutable parts of the segment as they are in memory, after three counts. It may overlap SetRow.
func (s *Segment) WriteLists(writer io.Writer) error {
	header := [3]uint32{uint32(s.layout.documentCount), uint32(s.layout.listBytes), uint32(s.layout.listCount)}
	if err := binary.Write(writer, binary.NativeEndian, header); err != nil {
		return err
	}
	_, err := writer.Write(s.getImmutableBytes())
	return err
}

// ReadSegment reads the output of WriteLists, whose checksum reader has verified. No document of the result is live.
func ReadSegment(pool *Pool, reader io.Reader) (*Segment, error) {
	var header [3]uint32
	if err := binary.Read(reader, binary.NativeEndian, &header); err != nil {
		return nil, err
	}
	stored := layout{int(header[0]), int(header[1]), int(header[2])}
	if stored.documentCount == 0 || stored.documentCount > MaxDocuments || stored.getEndOffset() > MaxSegmentBytes {
		return nil, fmt.Errorf("%w: text segment has the layout %+v", safefile.ErrCorrupt, stored)
	}
	region, err := pool.mapRegion(stored.getEndOffset()+paddingBytes, false)
	if err != nil {
		return nil, err
	}
	segment := newSegment(region, stored)
	if _, err := io.ReadFull(reader, segment.getImmutableBytes()); err != nil {
		segment.Close()
		return nil, err
	}
	return segment, nil
}

// ReadValidDocuments returns the documents of the list at index of the directory, as ReadPostings does, or nil if the
// list breaks an assumption of the kernels.
func (s *Segment) ReadValidDocuments(index int, buffer *[]uint16) (termID uint32, documents []uint16) {
	entry := &s.entries[index]
	documents, impacts := s.ReadPostings(entry, buffer)
	isValid := s.FindEntry(entry.GetTermID()) == entry && int(documents[len(documents)-1]) < len(s.rows) &&
		slices.Min(impacts) > 0 && slices.Max(impacts) == entry.maxImpact
	for i := 1; i < len(documents); i++ {
		isValid = isValid && documents[i-1] < documents[i]
	}
	if !isValid {
		documents = nil
	}
	return entry.GetTermID(), documents
}
