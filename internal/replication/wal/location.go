package wal

// DataLocation is where the data of a durable entry is stored. No later write changes those bytes, and no
// segment file is truncated or reused, so a hard link to Path keeps them after the log has removed the segment.
type DataLocation struct {
	Path string
	// FileNumber rises by one with each segment.
	FileNumber uint32
	// FileBytes is the size from which the log starts another segment.
	FileBytes int64
	Offset    uint32
}

// LocateData returns the location of the data of entry id, which has dataBytes. It returns false if the log lacks
// the entry, or if the entry's frame has not had both syncs. The file may be removed at any time.
func (g *GroupLog) LocateData(id EntryID, dataBytes int) (DataLocation, bool) {
	stored, err := g.findPosition(id)
	end := stored.offset + stored.size
	if err != nil || packAddress(stored.segment, int64(end)) > g.log.syncedEnd.Load() {
		return DataLocation{}, false
	}
	return DataLocation{
		Path: g.log.getPath(formatSegmentName(stored.segment)), FileNumber: stored.segment,
		FileBytes: g.log.getSegmentBytes(), Offset: end - checksumBytes - uint32(dataBytes),
	}, true
}

func packAddress(segmentNumber uint32, offset int64) uint64 {
	return uint64(segmentNumber)<<32 | uint64(offset)
}
