package fieldindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	cellBytes      = 32
	cellDataBytes  = 18
	bucketBytes    = 4
	maxKeywordCell = (record.MaxKeywordBytes + cellDataBytes - 1) / cellDataBytes
	// The cells of maxCachedKeywords fit in the CPU cache.
	maxCachedKeywords = 4096
	// Up to maxCheapKeywordBytes, the removal of a keyword takes about as long as applying its delete.
	maxCheapKeywordBytes = 64
	// noKeyword is the ID of an absent value. Its cell reads as the empty string.
	noKeyword = 0
)

// cell holds the start of a keyword, whose ID is the cell's number, or a
// continuation, whose referenceCount and length are 0.
type cell struct {
	continuation   uint32
	nextInBucket   uint32
	referenceCount uint32
	length         uint16
	data           [cellDataBytes]byte // padded with zeros
}

// getPredecessor returns the cell that a continuation continues. A continuation is in no bucket.
func (c *cell) getPredecessor() uint32 { return c.nextInBucket }

func (c *cell) setPredecessor(id uint32) { c.nextInBucket = id }

type keywordBuffer [maxKeywordCell * cellDataBytes]byte

// dictionary gives each distinct keyword of a column an ID and counts its
// references. Its hash table grows one bucket at a time (linear hashing), so it
// never pauses to rehash.
type dictionary struct {
	cellMutex          *sync.Mutex
	costlyKeywordCount *atomic.Int64
	// cells is shared by the dictionaries of a table, so that any can use what one has freed.
	cells        *pool[cell]
	buckets      *memory.Array[uint32]
	bucketCount  int
	keywordCount int
	cellCount    int
	// addedLongBytes sums the lengths of all keywords that were added and took several cells.
	addedLongBytes int
	seed           maphash.Seed
	// epoch changes whenever an ID is assigned or freed.
	epoch uint64
	// idChanges is the end of the log of freed and renumbered IDs.
	idChanges *idLog
}

// GetKeywordCost returns the bytes that a new keyword of length bytes adds to a
// column's dictionary.
func GetKeywordCost(length int) int { return countCells(length)*cellBytes + bucketBytes }

func countCells(length int) int { return max(1, (length+cellDataBytes-1)/cellDataBytes) }

func getMaxCells(budget *memory.Budget) int {
	return int(min(budget.Limit()/cellBytes+1, math.MaxInt32))
}

func (t *Table) newDictionary() *dictionary {
	return &dictionary{cellMutex: &t.cellMutex, costlyKeywordCount: &t.costlyKeywordCount}
}

// HasCostlyKeywords reports whether any keyword exceeds maxCheapKeywordBytes. Any goroutine may call it.
func (t *Table) HasCostlyKeywords() bool { return t.costlyKeywordCount.Load() > 0 }

func (d *dictionary) initialize(budget *memory.Budget, cells *pool[cell]) (err error) {
	d.cells, d.seed, d.idChanges = cells, maphash.MakeSeed(), &idLog{}
	if d.buckets, err = memory.NewArray[uint32](budget, getMaxCells(budget)); err != nil {
		return err
	}
	if err := errors.Join(d.buckets.Grow(1), cells.reserve(1)); err != nil {
		return err
	}
	d.bucketCount = 1
	if cells.GetLimit() == 0 {
		cells.Allocate() // noKeyword
	}
	return nil
}

func (d *dictionary) releaseCells(id uint32) {
	d.cellMutex.Lock()
	defer d.cellMutex.Unlock()
	if d.cells.get(id).length > maxCheapKeywordBytes {
		d.costlyKeywordCount.Add(-1)
	}
	d.cells.get(id).referenceCount = 0
	for id != noKeyword {
		next := d.cells.get(id).continuation
		d.cells.Release(id)
		d.cellCount--
		id = next
	}
}

func (d *dictionary) close() { d.buckets.Close() }

// getBytes returns the keyword with id. The result aliases buffer or the dictionary.
func (d *dictionary) getBytes(id uint32, buffer *keywordBuffer) []byte {
	head := d.cells.get(id)
	if head.length <= cellDataBytes {
		return head.data[:head.length]
	}
	for offset := 0; offset < int(head.length); offset += cellDataBytes {
		part := d.cells.get(id)
		copy(buffer[offset:], part.data[:])
		id = part.continuation
	}
	return buffer[:head.length]
}

// computePrefix returns a number that never decreases in bytewise keyword order.
func computePrefix(keyword []byte) uint64 {
	var padded [8]byte
	copy(padded[:], keyword)
	return binary.BigEndian.Uint64(padded[:])
}

func (d *dictionary) getPrefix(id uint32) uint64 {
	return binary.BigEndian.Uint64(d.cells.get(id).data[:])
}

// compareToBytes orders the keyword with id relative to keyword.
func (d *dictionary) compareToBytes(id uint32, keyword []byte) int {
	if head := d.cells.get(id); head.length <= cellDataBytes {
		return bytes.Compare(head.data[:head.length], keyword)
	}
	var buffer keywordBuffer
	return bytes.Compare(d.getBytes(id, &buffer), keyword)
}

func (d *dictionary) compareIDs(a, b uint32) int {
	if head := d.cells.get(b); head.length <= cellDataBytes {
		return d.compareToBytes(a, head.data[:head.length])
	}
	var buffer keywordBuffer
	return d.compareToBytes(a, d.getBytes(b, &buffer))
}

func (d *dictionary) getBucket(keyword []byte) *uint32 {
	mask := uint64(1)<<bits.Len(uint(d.bucketCount)) - 1
	index := maphash.Bytes(d.seed, keyword) & mask
	if index >= uint64(d.bucketCount) {
		index &= mask >> 1
	}
	return &d.buckets.Items[index]
}

// find returns the ID of keyword, or noKeyword.
func (d *dictionary) find(keyword []byte) uint32 {
	id := *d.getBucket(keyword)
	for id != noKeyword && d.compareToBytes(id, keyword) != 0 {
		id = d.cells.get(id).nextInBucket
	}
	return id
}

// SumAddedLongBytes returns a counter of the bytes of the new keywords that took several cells. It is a writer method.
func (t *Table) SumAddedLongBytes() (byteCount int) {
	for _, c := range t.columns {
		if c.dictionary != nil {
			byteCount += c.dictionary.addedLongBytes
		}
	}
	return byteCount
}

// acquire returns the ID of keyword, adding it if necessary, with one more reference.
func (d *dictionary) acquire(keyword []byte) (uint32, error) {
	if id := d.find(keyword); id != noKeyword {
		d.retain(id)
		return id, nil
	}
	cellCount := countCells(len(keyword))
	if err := errors.Join(d.cells.reserve(cellCount), d.buckets.Grow(d.keywordCount+1)); err != nil {
		return noKeyword, err
	}
	id := uint32(noKeyword)
	for i := cellCount - 1; i >= 0; i-- {
		part := cell{continuation: id}
		copy(part.data[:], keyword[i*cellDataBytes:])
		id = d.cells.Allocate()
		*d.cells.get(id) = part
		if part.continuation != noKeyword {
			d.cells.get(part.continuation).setPredecessor(id)
		}
	}
	head := d.cells.get(id)
	head.referenceCount, head.length = 1, uint16(len(keyword))
	if d.cellCount += cellCount; cellCount > 1 {
		d.addedLongBytes += len(keyword)
	}
	if len(keyword) > maxCheapKeywordBytes {
		d.costlyKeywordCount.Add(1)
	}
	d.linkToBucket(id)
	d.epoch++
	if d.keywordCount++; d.keywordCount > d.bucketCount {
		d.splitBucket()
	}
	return id, nil
}

func (d *dictionary) linkToBucket(id uint32) {
	var buffer keywordBuffer
	bucket := d.getBucket(d.getBytes(id, &buffer))
	d.cells.get(id).nextInBucket, *bucket = *bucket, id
}

// findLink returns the link to id in its bucket, or the link that ends the bucket if the dictionary lacks id.
func (d *dictionary) findLink(id uint32) *uint32 {
	var buffer keywordBuffer
	link := d.getBucket(d.getBytes(id, &buffer))
	for *link != id && *link != noKeyword {
		link = &d.cells.get(*link).nextInBucket
	}
	return link
}

func (d *dictionary) getNextSplit() int { return d.bucketCount - 1<<(bits.Len(uint(d.bucketCount))-1) }

func (d *dictionary) splitBucket() {
	index := d.getNextSplit()
	d.bucketCount++
	d.rehashBucket(index)
}

// rehashBucket follows a change of bucketCount, and returns the number of keywords that the bucket had.
func (d *dictionary) rehashBucket(index int) (keywordCount int) {
	id := d.buckets.Items[index]
	d.buckets.Items[index] = noKeyword
	for ; id != noKeyword; keywordCount++ {
		next := d.cells.get(id).nextInBucket
		d.linkToBucket(id)
		id = next
	}
	return keywordCount
}

// retain adds a reference. It ignores noKeyword, for which d may be nil.
func (d *dictionary) retain(id uint32) {
	if id != noKeyword {
		d.cells.get(id).referenceCount++
	}
}

// release drops a reference and frees the keyword with its last one. It ignores
// noKeyword, for which d may be nil.
func (d *dictionary) release(id uint32) {
	if id == noKeyword {
		return
	}
	head := d.cells.get(id)
	if head.referenceCount--; head.referenceCount > 0 {
		return
	}
	*d.findLink(id) = head.nextInBucket
	d.releaseCells(id)
	d.logIDChange(id, noKeyword)
	d.keywordCount--
	d.epoch++
}
