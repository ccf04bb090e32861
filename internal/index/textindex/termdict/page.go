package termdict

import (
	"bytes"
	"encoding/binary"
)

const (
	pageBytes   = 4096
	idBytes     = 4
	offsetBytes = 2
	// pageCapacity leaves the count and the first offset.
	pageCapacity = pageBytes - 2*offsetBytes
	prefixBytes  = 8
)

// page holds ascending terms. Its entries, each an ID and a term, are contiguous from the start of data. The offsets
// of their boundaries go backward from its end. A zeroed page is empty.
type page struct {
	data  [pageBytes - offsetBytes]byte
	count uint16
}

func getEntryBytes(term []byte) int { return offsetBytes + idBytes + len(term) }

// getPrefix returns the first 8 bytes of term as a number that has the order of the terms.
func getPrefix(term []byte) uint64 {
	var padded [prefixBytes]byte
	copy(padded[:], term)
	return binary.BigEndian.Uint64(padded[:])
}

func (p *page) getCount() int { return int(p.count) }

func (p *page) getOffset(index int) int {
	return int(binary.LittleEndian.Uint16(p.data[pageCapacity-offsetBytes*index:]))
}

func (p *page) setOffset(index, offset int) {
	binary.LittleEndian.PutUint16(p.data[pageCapacity-offsetBytes*index:], uint16(offset))
}

// getBytesBefore returns the capacity that the entries before index take.
func (p *page) getBytesBefore(index int) int { return p.getOffset(index) + offsetBytes*index }
func (p *page) getUsedBytes() int            { return p.getBytesBefore(p.getCount()) }
func (p *page) getID(index int) uint32 {
	return binary.LittleEndian.Uint32(p.data[p.getOffset(index):])
}
func (p *page) getTerm(index int) []byte {
	return p.data[p.getOffset(index)+idBytes : p.getOffset(index+1)]
}

// findTerm returns the index of the first term that is not less than term.
func (p *page) findTerm(term []byte) (index int, isFound bool) {
	low, high := 0, p.getCount()
	for low < high {
		middle := (low + high) / 2
		switch order := bytes.Compare(p.getTerm(middle), term); {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// findID requires that the page has id.
func (p *page) findID(id uint32) (index int) {
	for p.getID(index) != id {
		index++
	}
	return index
}

// resizeRange makes the entries from start to end count entries of size bytes together, without their offsets.
// The caller fills them.
func (p *page) resizeRange(start, end, count, size int) {
	oldCount, endOffset := p.getCount(), p.getOffset(end)
	newEnd, newEndOffset := start+count, p.getOffset(start)+size
	copy(p.data[newEndOffset:], p.data[endOffset:p.getOffset(oldCount)])
	p.count = uint16(oldCount + newEnd - end)
	offsets := p.data[pageCapacity-offsetBytes*p.getCount():][:offsetBytes*(oldCount-end+1)]
	copy(offsets, p.data[pageCapacity-offsetBytes*oldCount:])
	for shift := uint16(newEndOffset - endOffset); len(offsets) >= offsetBytes; offsets = offsets[offsetBytes:] {
		binary.LittleEndian.PutUint16(offsets, binary.LittleEndian.Uint16(offsets)+shift)
	}
}

func (p *page) insertEntry(index int, term []byte, id uint32) {
	p.resizeRange(index, index, 1, idBytes+len(term))
	binary.LittleEndian.PutUint32(p.data[p.getOffset(index):], id)
	copy(p.getTerm(index), term)
}

func (p *page) removeEntries(start, end int) { p.resizeRange(start, end, 0, 0) }

// takeEntries moves the entries of source from start to end into p, at index.
func (p *page) takeEntries(index int, source *page, start, end int) {
	entries := source.data[source.getOffset(start):source.getOffset(end)]
	p.resizeRange(index, index, end-start, len(entries))
	copy(p.data[p.getOffset(index):], entries)
	for i := 1; i < end-start; i++ {
		p.setOffset(index+i, p.getOffset(index)+source.getOffset(start+i)-source.getOffset(start))
	}
	source.removeEntries(start, end)
}
