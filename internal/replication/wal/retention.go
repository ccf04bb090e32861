package wal

import "slices"

// trimSegmentCount obsolete segments are worth starting another segment, which removes them.
const trimSegmentCount = 4

// GetExpiredIndex returns the last index that lies outside the retained
// segments, or zero if there is none.
func (g *GroupLog) GetExpiredIndex() uint64 {
	return g.findLastIndexBefore(g.log.getFirstNumberWithin(g.log.getRetainedCount()))
}

// GetExcessIndex returns the last index that must be discarded even if another
// replica needs it, or zero. It never exceeds GetExpiredIndex.
func (g *GroupLog) GetExcessIndex() uint64 {
	return g.findLastIndexBefore(g.log.firstAllowedNumber.Load())
}

func (g *GroupLog) findLastIndexBefore(segmentNumber uint32) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if count := g.searchPositions(segmentNumber); count > 0 {
		return g.base.Index + uint64(count)
	}
	return 0
}

// getRetainedCount returns how many closed segments stay although no replica needs them.
func (l *Log) getRetainedCount() uint32 {
	if l.isDiskLow() {
		return 0
	}
	return retainedSegmentCount
}

// getFirstNumberWithin returns the number of the oldest of the last closedCount closed segments.
func (l *Log) getFirstNumberWithin(closedCount uint32) uint32 {
	current := l.GetSegmentNumber()
	return current - min(current, closedCount)
}

// RequestTrim makes a log that has outgrown Config.RetainedBytes check Config.IsTooLarge,
// and remove the segments that truncations have freed. It does not block.
func (l *Log) RequestTrim() {
	l.mutex.Lock()
	isOversized := len(l.segments) > int(l.getRetainedCount())+trimSegmentCount
	l.mutex.Unlock()
	if isOversized {
		l.isTrimDue.Store(true)
		l.wakeWriter()
	}
}

// trimSegments runs on the writer goroutine.
func (l *Log) trimSegments() error {
	isNeeded, entryCount := map[uint32]bool{}, 0
	for _, group := range l.listGroups() {
		group.mutex.Lock()
		group.markSegmentsLocked(isNeeded)
		entryCount += len(group.positions)
		group.mutex.Unlock()
	}
	l.markExcess(slices.DeleteFunc(slices.Clone(l.segments), func(s *segment) bool { return !isNeeded[s.number] }), entryCount)
	if len(l.segments)-len(isNeeded) > trimSegmentCount {
		return l.rotateSegment()
	}
	return nil
}

// markExcess makes the oldest of needed excess while the log is too large. It marks at most one more segment
// than was started since the last trim, which outpaces any write rate, yet spares most of the log in a brief shortage.
func (l *Log) markExcess(needed []*segment, entryCount int) {
	remainingCount := l.rotationsSinceTrim + 1
	l.rotationsSinceTrim = 0
	var byteCount int64
	for _, segment := range needed {
		byteCount += segment.size
	}
	for _, segment := range needed {
		if segment.number < l.firstAllowedNumber.Load() {
			continue
		}
		if remainingCount == 0 || segment.number >= l.getFirstNumberWithin(retainedSegmentCount) ||
			l.config.IsTooLarge == nil || !l.config.IsTooLarge(byteCount, entryCount) {
			return
		}
		l.firstAllowedNumber.Store(segment.number + 1)
		byteCount, remainingCount = byteCount-segment.size, remainingCount-1
	}
}
