package hnsw

import (
	"errors"
	"math/bits"
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
)

const (
	slotsPerBucket = 2
	// lookupCount is the number of lookups whose cache misses overlap.
	lookupCount = maxDegree
)

// duplicateIndex finds the live slot of a code. It is a chained hash table that
// grows one bucket at a time (linear hashing), so it never pauses to rehash.
// Links hold slot+1, and 0 ends a chain. Only writer methods use it.
type duplicateIndex struct {
	codes       *slotcodes.Table
	seed        uint64
	buckets     memory.PackedArray
	links       memory.PackedArray
	bucketCount int
}

func countBuckets(slotCount int) int { return slotCount/slotsPerBucket + 1 }

func (d *duplicateIndex) initialize(config Config, codes *slotcodes.Table) error {
	d.codes, d.seed, d.bucketCount = codes, rand.Uint64(), 1
	var bucketsErr, linksErr error
	d.buckets, bucketsErr = memory.NewPackedArray(config.Budget, countBuckets(config.MaxSlots), uint32(config.MaxSlots))
	d.links, linksErr = memory.NewPackedArray(config.Budget, config.MaxSlots, uint32(config.MaxSlots))
	return errors.Join(bucketsErr, linksErr)
}

func (d *duplicateIndex) grow(slotCount int) error {
	if err := errors.Join(d.links.Grow(slotCount), d.buckets.Grow(countBuckets(slotCount))); err != nil {
		return err
	}
	for d.bucketCount < countBuckets(slotCount) {
		splitBucket := uint32(d.bucketCount - 1<<(bits.Len(uint(d.bucketCount))-1))
		if splitBucket%lookupCount == 0 {
			d.prefetchChains(splitBucket)
		}
		d.bucketCount++
		d.rehashBucket(splitBucket)
	}
	return nil
}

// prefetchChains loads the chains of lookupCount buckets from firstBucket on, one step of all at a time.
func (d *duplicateIndex) prefetchChains(firstBucket uint32) {
	var buffer [lookupCount]uint32
	links := buffer[:min(lookupCount, d.bucketCount-int(firstBucket))]
	for i := range links {
		links[i] = d.buckets.Get(firstBucket + uint32(i))
	}
	for len(links) > 0 {
		slots := links[:0]
		for _, link := range links {
			if link != 0 {
				slots = append(slots, link-1)
			}
		}
		d.codes.PrefetchHashes(slots)
		d.links.Gather(slots, slots)
		links = slots
	}
}

// shrink requires that no slot from slotCount on is in the index.
func (d *duplicateIndex) shrink(slotCount int) {
	for d.bucketCount > countBuckets(slotCount) {
		d.bucketCount--
		d.rehashBucket(uint32(d.bucketCount))
	}
	d.buckets.Shrink(d.bucketCount)
	d.links.Shrink(slotCount)
}

// rehashBucket follows a change of bucketCount.
func (d *duplicateIndex) rehashBucket(bucket uint32) {
	link := d.buckets.Get(bucket)
	d.buckets.Set(bucket, 0)
	for link != 0 {
		slot := link - 1
		link = d.links.Get(slot)
		d.add(slot)
	}
}

func (d *duplicateIndex) close() {
	d.buckets.Close()
	d.links.Close()
}

func (d *duplicateIndex) getBucket(hash uint32) uint32 {
	mask := uint32(1)<<bits.Len(uint(d.bucketCount)) - 1
	bucket := uint32(mixBits(d.seed+uint64(hash))>>32) & mask
	return bucket & (mask >> convertToInt(int(bucket) >= d.bucketCount))
}

// find returns a slot that has code, or NoSlot.
func (d *duplicateIndex) find(code *slotcodes.Code, encoder *slotcodes.Encoder) uint32 {
	hash := code.GetHash()
	for link := d.buckets.Get(d.getBucket(hash)); link != 0; link = d.links.Get(link - 1) {
		if d.codes.ComputeSlotHash(link-1) == hash && encoder.HasCode(link-1, code) {
			return link - 1
		}
	}
	return NoSlot
}

// appendFound appends a slot for each of at most lookupCount hashes that a code
// has. It follows all chains one step at a time, so that their cache misses overlap.
func (d *duplicateIndex) appendFound(found, hashes []uint32) []uint32 {
	var pending, slots, links [lookupCount]uint32
	count := copy(pending[:], hashes)
	for i, hash := range pending[:count] {
		links[i] = d.buckets.Get(d.getBucket(hash))
	}
	for count > 0 {
		remainingCount := 0
		for i, link := range links[:count] {
			pending[remainingCount], slots[remainingCount] = pending[i], link-1
			remainingCount += convertToInt(link != 0)
		}
		count = remainingCount
		d.codes.PrefetchHashes(slots[:count])
		for i, slot := range slots[:count] {
			links[i] = d.links.Get(slot)
		}
		for i, slot := range slots[:count] {
			if d.codes.ComputeSlotHash(slot) == pending[i] {
				found, links[i] = append(found, slot), 0
			}
		}
	}
	return found
}

func (d *duplicateIndex) add(slot uint32) { d.addHashed(slot, d.codes.ComputeSlotHash(slot)) }

func (d *duplicateIndex) addHashed(slot, hash uint32) {
	bucket := d.getBucket(hash)
	d.links.Set(slot, d.buckets.Get(bucket))
	d.buckets.Set(bucket, slot+1)
}

// addGroup adds up to lookupCount slots, whose codes have hashes.
func (d *duplicateIndex) addGroup(slots, hashes []uint32) {
	d.prefetchLinks(slots, hashes)
	for i, slot := range slots {
		d.addHashed(slot, hashes[i])
	}
}

// prefetchLinks starts loading the links of slots, and the buckets of up to lookupCount hashes.
func (d *duplicateIndex) prefetchLinks(slots, hashes []uint32) {
	var buckets [lookupCount]uint32
	for i, hash := range hashes {
		buckets[i] = d.getBucket(hash)
	}
	d.buckets.Prefetch(buckets[:len(hashes)])
	d.links.Prefetch(slots)
}

// remove requires that slot was added, and that its code has hash.
func (d *duplicateIndex) remove(slot, hash uint32) {
	array, index := &d.buckets, d.getBucket(hash)
	for array.Get(index) != slot+1 {
		array, index = &d.links, array.Get(index)-1
	}
	array.Set(index, d.links.Get(slot))
}
