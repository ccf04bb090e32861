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
// The documents take one of three forms:
//
//   - In a short list, they are 16-bit numbers.
//   - From 48 postings, they are an Elias-Fano code of about 9 bits each: their low bytes, and then a bitmap in which
//     posting i sets the bit at i plus its high byte.
//   - From a density of 8%, they are a bitmap and its ranks, which need no decoding.
type list struct {
	impacts   []uint8
	documents []uint16
	lowBytes  []uint8
	highBits  []uint64
	bitmap    Bitmap
	// ranks has the number of postings before each word of bitmap.
	ranks []uint16
}

const (
	listHeaderBytes    = 2
	bytesPerBitmapWord = 8 + 2
	// From minEliasFanoPostings on, the code takes less than 2 bytes per posting in a segment of any size.
	minEliasFanoPostings = 48
)

func roundUpToEven(count int) int { return (count + 1) &^ 1 }

// countHighWords takes the length of the segment's bitmaps, in which 4 words have the same high byte.
func countHighWords(postingCount, wordCount int) int { return (postingCount + wordCount/4 + 63) / 64 }

func usesBitmap(postingCount, wordCount int) bool {
	return 2*postingCount > bytesPerBitmapWord*wordCount
}

// encodeList writes a list to the start of output, which is zeroed, and returns its even size.
func encodeList(output []byte, documents []uint16, impacts []uint8, wordCount int) int {
	binary.LittleEndian.PutUint16(output, uint16(len(documents)))
	var encoded list
	size := encoded.viewEncoding(output, wordCount)
	copy(encoded.impacts, impacts)
	switch {
	case encoded.bitmap != nil:
		addDocuments(encoded.bitmap, documents)
		computeRanks(encoded.ranks, encoded.bitmap)
	case encoded.lowBytes != nil:
		encodeEliasFano(encoded.lowBytes, encoded.highBits, documents)
	default:
		copy(encoded.documents, documents)
	}
	return size
}

// encodeEliasFano keeps the current word in a register, because consecutive postings mostly share it.
func encodeEliasFano(lowBytes []uint8, highBits []uint64, documents []uint16) {
	var word, wordIndex uint64
	for i, document := range documents[:len(lowBytes)] {
		position := uint64(i) + uint64(document>>8)
		if position/64 != wordIndex {
			word = 0
		}
		word, wordIndex = word|1<<(position%64), position/64
		lowBytes[i], highBits[wordIndex] = uint8(document), word
	}
}

// viewEncoding makes the empty l a view of the list at the start of data, and returns its size.
func (l *list) viewEncoding(data []byte, wordCount int) int {
	count := int(binary.LittleEndian.Uint16(data))
	l.impacts = data[listHeaderBytes:][:count]
	offset := listHeaderBytes + roundUpToEven(count)
	switch {
	case usesBitmap(count, wordCount):
		l.bitmap, l.ranks = viewAs[uint64](data, offset, wordCount), viewAs[uint16](data, offset+8*wordCount, wordCount)
		return offset + bytesPerBitmapWord*wordCount
	case count >= minEliasFanoPostings:
		l.lowBytes, offset = data[offset:][:count], offset+roundUpToEven(count)
		l.highBits = viewAs[uint64](data, offset, countHighWords(count, wordCount))
		return offset + 8*len(l.highBits)
	}
	l.documents = viewAs[uint16](data, offset, count)
	return offset + 2*count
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

// GetPostingCount returns the length of a list, including its deleted documents.
func (s *Segment) GetPostingCount(entry *Entry) int { return s.getListLength(entry) }

func (s *Segment) decodeList(entry *Entry) (decoded list) {
	if entry.high == singletonFlag {
		decoded.impacts, decoded.documents = unsafe.Slice(&entry.maxImpact, 1), unsafe.Slice(&entry.low, 1)
	} else {
		decoded.viewEncoding(s.lists[entry.getOffset():], len(s.live))
	}
	return decoded
}

// expandDocuments returns the list's documents, read-only. It may store them in buffer.
func (l *list) expandDocuments(buffer *[]uint16) []uint16 {
	switch {
	case l.documents != nil:
		return l.documents
	case l.bitmap != nil:
		kernels.expandBitmap(resizeBuffer(buffer, len(l.impacts)), l.bitmap)
	default:
		kernels.expandBitmap(resizeBuffer(buffer, len(l.impacts)), l.highBits)
		kernels.joinLowBytes(*buffer, l.lowBytes)
	}
	return *buffer
}

// lookUpImpacts stores the impact of each of the ascending candidates in output, or 0 if the list lacks it.
func (l *list) lookUpImpacts(candidates []int32, output []uint16, buffer *[]uint16) {
	switch {
	case l.bitmap != nil:
		kernels.lookUpBitmap(candidates, l.bitmap, l.ranks, l.impacts, output)
	case l.lowBytes != nil:
		kernels.lookUpEliasFano(candidates, *l, output, buffer)
	default:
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

// GetListBytes returns the size of a list's encoding.
func (s *Segment) GetListBytes(entry *Entry) int {
	if entry.high == singletonFlag {
		return 0
	}
	return new(list).viewEncoding(s.lists[entry.getOffset():], len(s.live))
}
