package hnsw

import (
	"errors"
	"hash/maphash"
	"math/bits"

	"github.com/lagbound/lagbound/internal/memory"
	"github.com/lagbound/lagbound/internal/vector"
)

const slotsPerBucket = 2

// duplicateIndex finds the live slot of a code. It is a chained hash table that
// grows one bucket at a time (linear hashing), so it never pauses to rehash.
// Links hold slot+1, and 0 ends a chain. Only the writer uses it.
type duplicateIndex struct {
	codes       *vector.CodeTable
	seed        maphash.Seed
	buckets     *memory.Array[uint32]
	links       *memory.Array[uint32]
	bucketCount int
}

func countBuckets(slotCount int) int { return slotCount/slotsPerBucket + 1 }

func (d *duplicateIndex) initialize(config Config, codes *vector.CodeTable) error {
	d.codes, d.seed, d.bucketCount = codes, maphash.MakeSeed(), 1
	var bucketsErr, linksErr error
	d.buckets, bucketsErr = memory.NewArray[uint32](config.Budget, countBuckets(config.MaxSlots))
	d.links, linksErr = memory.NewArray[uint32](config.Budget, config.MaxSlots)
	return errors.Join(bucketsErr, linksErr)
}

func (d *duplicateIndex) grow(slotCount int) error {
	if err := errors.Join(d.links.Grow(slotCount), d.buckets.Grow(countBuckets(slotCount))); err != nil {
		return err
	}
	for d.bucketCount < countBuckets(slotCount) {
		splitBucket := &d.buckets.Items[d.bucketCount-1<<(bits.Len(uint(d.bucketCount))-1)]
		link := *splitBucket
		*splitBucket = 0
		d.bucketCount++
		for link != 0 {
			slot := link - 1
			link = d.links.Items[slot]
			d.add(slot)
		}
	}
	return nil
}

func (d *duplicateIndex) close() {
	d.buckets.Close()
	d.links.Close()
}

func (d *duplicateIndex) getBucket(code *vector.Code) *uint32 {
	mask := uint64(1)<<bits.Len(uint(d.bucketCount)) - 1
	index := code.ComputeHash(d.seed) & mask
	if index >= uint64(d.bucketCount) {
		index &= mask >> 1
	}
	return &d.buckets.Items[index]
}

// find returns a slot that has code, or NoSlot.
func (d *duplicateIndex) find(code *vector.Code) uint32 {
	for link := *d.getBucket(code); link != 0; link = d.links.Items[link-1] {
		if stored := d.codes.GetCode(link - 1); stored.Equal(code) {
			return link - 1
		}
	}
	return NoSlot
}

func (d *duplicateIndex) add(slot uint32) {
	code := d.codes.GetCode(slot)
	bucket := d.getBucket(&code)
	d.links.Items[slot], *bucket = *bucket, slot+1
}

// remove requires that slot was added.
func (d *duplicateIndex) remove(slot uint32) {
	code := d.codes.GetCode(slot)
	link := d.getBucket(&code)
	for *link != slot+1 {
		link = &d.links.Items[*link-1]
	}
	*link = d.links.Items[slot]
}
