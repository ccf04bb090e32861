package store

import "github.com/lagbound/lagbound/internal/storage/datalog"

// segmentUsage counts a segment's live bytes. itemBytes is exact, and includes each
// item's metadata, so that a freshly copied segment has no garbage. blobBytes is
// an estimate after a replacement, and only guides the choice of segments.
type segmentUsage struct{ itemBytes, blobBytes int64 }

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

func (u segmentUsages) getLiveBytes(slot datalog.Slot) int64 {
	if usage := u[slot]; usage != nil {
		return usage.itemBytes + max(usage.blobBytes, 0)
	}
	return 0
}

func (u segmentUsages) addBlobBytes(sizes map[datalog.Slot]int64) {
	for slot, size := range sizes {
		u.get(slot).blobBytes += size
	}
}

// estimateRemovedBlobs accounts for the blobs of items that were removed unread.
// A segment loses the share of its blobs that it lost of its items, or, if it had
// no items, the share that the store lost.
func (u segmentUsages) estimateRemovedBlobs(removedBytes map[datalog.Slot]int64) {
	var totalKept, totalRemoved int64
	for slot, usage := range u {
		totalKept, totalRemoved = totalKept+usage.itemBytes, totalRemoved+removedBytes[slot]
	}
	for slot, usage := range u {
		kept, removed := usage.itemBytes, removedBytes[slot]
		if kept+removed == 0 {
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
