package store

import (
	"slices"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// segmentUsage counts a segment's live bytes. itemBytes is exact, and includes each
// item's metadata, so that a freshly copied segment has no garbage. blobBytes is
// an estimate after a replacement, and only guides the choice of segments.
type segmentUsage struct {
	itemBytes, blobBytes int64
	// framingBytes is what the frames of relocated blobs add to them, which another copy would not free. It is not stored.
	framingBytes int64
	// The cleaner sets these when it pauses in the segment, and they are not stored. cleanedOffset is that of the
	// frame at which it resumes, and itemRatio the bytes of items that it has rewritten for each byte of blobs.
	cleanedOffset uint64
	itemRatio     float64
	// sampleHashes holds the hashes of the segment's blobSamples, outside the replaced ranges.
	sampleHashes []uint64
	// lastSequences holds the segment's blobUses by shard ID.
	lastSequences map[uint64]uint64
}

func getItemBytes(location datalog.Location) int64 {
	const updateBytes = 24
	return int64(location.GetSize()) + updateBytes
}

type segmentUsages map[datalog.Slot]*segmentUsage

func (u segmentUsages) get(slot datalog.Slot) *segmentUsage {
	usage := u[slot]
	if usage == nil {
		usage = &segmentUsage{}
		u[slot] = usage
	}
	return usage
}

func (u *segmentUsage) getLiveBytes() int64 { return u.itemBytes + max(u.blobBytes, 0) }

// estimateCopyBytes returns what the cleaner must write to empty the segment. A blob moves together with its item.
func (u *segmentUsage) estimateCopyBytes() float64 {
	return float64(u.getLiveBytes()) + u.itemRatio*float64(max(u.blobBytes, 0))
}

func (u segmentUsages) addBlobs(sizes map[datalog.Slot]int64, samples []blobSample) {
	for slot, size := range sizes {
		u.get(slot).blobBytes += size
	}
	for _, sample := range samples {
		usage := u.get(sample.slot)
		usage.sampleHashes = append(usage.sampleHashes, sample.hash)
	}
}

// addBlobUses takes the change logs before e. Where a chunk does not continue its log,
// it may repeat sequences, which the earlier uses then no longer cover.
func (u segmentUsages) addBlobUses(logs logTable, e *edit) {
	for i, chunk := range e.chunks {
		if i > 0 && e.chunks[i-1].shardID == chunk.shardID {
			continue
		}
		if last := logs.getLog(chunk.shardID).getLastRun().lastSequence; last == 0 || last >= chunk.run.firstSequence {
			u.limitBlobUses(chunk.shardID, chunk.run.firstSequence-1)
		}
	}
	for _, use := range e.blobUses {
		usage := u.get(use.slot)
		if usage.lastSequences == nil {
			usage.lastSequences = map[uint64]uint64{}
		}
		usage.lastSequences[use.shardID] = use.lastSequence
	}
}

func (u segmentUsages) limitBlobUses(shardID, maxSequence uint64) {
	for _, usage := range u {
		if usage.lastSequences[shardID] > maxSequence {
			usage.lastSequences[shardID] = maxSequence
		}
	}
}

// describeBlobs adds to base what recreates the usage of slot, apart from itemBytes.
func (u *segmentUsage) describeBlobs(base *edit, slot datalog.Slot) {
	base.addBlobBytes(slot, u.blobBytes)
	for _, hash := range u.sampleHashes {
		base.blobSamples = append(base.blobSamples, blobSample{slot, hash})
	}
	for shardID, sequence := range u.lastSequences {
		base.blobUses = append(base.blobUses, blobUse{slot, shardID, sequence})
	}
}

// estimateRemovedBlobs accounts for the blobs of items that were removed unread. A segment
// loses the share of its blobs that it lost of its samples. Without samples, that is the
// share that it lost of its items, or without those, the share that the store lost.
func (u segmentUsages) estimateRemovedBlobs(replaced *replacement, removedBytes map[datalog.Slot]int64) {
	var totalKept, totalRemoved int64
	for slot, usage := range u {
		totalKept, totalRemoved = totalKept+usage.itemBytes, totalRemoved+removedBytes[slot]
	}
	for slot, usage := range u {
		kept, removed := usage.itemBytes, removedBytes[slot]
		if sampleCount := len(usage.sampleHashes); sampleCount > 0 {
			usage.sampleHashes = slices.DeleteFunc(usage.sampleHashes, replaced.contains)
			kept, removed = int64(len(usage.sampleHashes)), int64(sampleCount-len(usage.sampleHashes))
		} else if kept+removed == 0 {
			kept, removed = totalKept, totalRemoved
		}
		if removed > 0 {
			usage.blobBytes = int64(float64(usage.blobBytes) * float64(kept) / float64(kept+removed))
		}
	}
}

// EstimateLiveBytes returns the disk space that recordCount of the store's records take without garbage.
func (s *Store) EstimateLiveBytes(recordCount uint64) uint64 {
	return recordCount * s.maintenance.recordBytes.Load()
}
