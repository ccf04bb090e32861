package postings

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// list is a view of one term's postings, in ascending order of documents. Its encoding is:
//
//	count u16 | an impact byte per posting, padded to an even length | documents
//
// The documents are 16-bit numbers, or a bitmap and its ranks if that is smaller.
type list struct {
	impacts   []uint8
	documents []uint16
	bitmap    Bitmap
	// ranks has the number of postings before each word of bitmap.
	ranks []uint16
}

const (
	listHeaderBytes    = 2
	bytesPerBitmapWord = 8 + 2
)

func usesBitmap(postingCount, wordCount int) bool {
	return 2*postingCount > bytesPerBitmapWord*wordCount
}

// encodeList writes a list to the start of output, which is zeroed, and returns its even size.
func encodeList(output []byte, documents []uint16, impacts []uint8, wordCount int) int {
	count := len(documents)
	binary.LittleEndian.PutUint16(output, uint16(count))
	copy(output[listHeaderBytes:], impacts)
	offset := listHeaderBytes + (count+1)&^1
	if !usesBitmap(count, wordCount) {
		return offset + 2*copy(viewAs[uint16](output, offset, count), documents)
	}
	bitmap, ranks := viewAs[uint64](output, offset, wordCount), viewAs[uint16](output, offset+8*wordCount, wordCount)
	addDocuments(bitmap, documents)
	computeRanks(ranks, bitmap)
	return offset + bytesPerBitmapWord*wordCount
}

func computeRanks(ranks []uint16, bitmap Bitmap) {
	rank := 0
	for i, word := range bitmap {
		ranks[i] = uint16(rank)
		rank += bits.OnesCount64(word)
	}
}

// getListLength returns 0 for a nil entry.
func (s *Segment) getListLength(entry *Entry) int {
	if entry == nil || entry.high == singletonFlag {
		return toInt(entry != nil)
	}
	return int(binary.LittleEndian.Uint16(s.lists[entry.getOffset():]))
}

func (s *Segment) decodeList(entry *Entry) list {
	if entry.high == singletonFlag {
		return list{impacts: unsafe.Slice(&entry.maxImpact, 1), documents: unsafe.Slice(&entry.low, 1)}
	}
	count, wordCount, offset := s.getListLength(entry), len(s.live), entry.getOffset()+listHeaderBytes
	decoded := list{impacts: s.lists[offset : offset+count]}
	offset += (count + 1) &^ 1
	if usesBitmap(count, wordCount) {
		decoded.bitmap = viewAs[uint64](s.lists, offset, wordCount)
		decoded.ranks = viewAs[uint16](s.lists, offset+8*wordCount, wordCount)
	} else {
		decoded.documents = viewAs[uint16](s.lists, offset, count)
	}
	return decoded
}

// expandDocuments returns the list's documents, read-only. It may store them in buffer.
func (l *list) expandDocuments(buffer *[]uint16) []uint16 {
	if l.documents != nil {
		return l.documents
	}
	kernels.expandBitmap(resizeBuffer(buffer, len(l.impacts)), l.bitmap)
	return *buffer
}

// lookUpImpacts stores the impact of each of the ascending candidates in output, or 0 if the list lacks it.
func (l *list) lookUpImpacts(candidates []int32, output []uint16) {
	if l.bitmap != nil {
		kernels.lookUpBitmap(candidates, l.bitmap, l.ranks, l.impacts, output)
	} else {
		kernels.lookUpArray(candidates, l.documents, l.impacts, output)
	}
}

// addTo adds the list's documents to bitmap.
func (l *list) addTo(bitmap Bitmap, buffer *[]uint16) {
	if l.bitmap != nil {
		kernels.uniteBitmaps(bitmap[:len(l.bitmap)], l.bitmap)
	} else {
		addDocuments(bitmap, l.expandDocuments(buffer))
	}
}

// ReadPostings returns the documents and impacts of a list, read-only. It may store the documents in buffer.
func (s *Segment) ReadPostings(entry *Entry, buffer *[]uint16) (documents []uint16, impacts []uint8) {
	decoded := s.decodeList(entry)
	return decoded.expandDocuments(buffer), decoded.impacts
}

// CountPostings returns how many documents of a list are in bitmap. It may overwrite buffer.
func (s *Segment) CountPostings(entry *Entry, bitmap Bitmap, buffer *[]uint16) (count int) {
	decoded := s.decodeList(entry)
	if decoded.bitmap != nil {
		return decoded.bitmap.CountIntersection(bitmap)
	}
	for _, document := range decoded.expandDocuments(buffer) {
		count += toInt(bitmap.Contains(int(document)))
	}
	return count
}

// GetListBytes returns the size of a list's postings.
func (s *Segment) GetListBytes(entry *Entry) int {
	decoded := s.decodeList(entry)
	return len(decoded.impacts) + 2*len(decoded.documents) + bytesPerBitmapWord*len(decoded.bitmap)
}
