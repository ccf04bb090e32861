package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

const (
	// The cleaner runs while the garbage that it could free in a segmentPool exceeds a share
	// of the pool's live data, and for any segment with less than sparseRatio live. Items cost
	// more CPU time per byte, and blobs take most of the disk: see journal/blob-streams.md.
	mainGarbageRatio = 0.7
	blobGarbageRatio = 0.24
	sparseRatio      = 0.1
	// Small blobs may have more garbage: blobGarbageBytes per record, up to maxBlobGarbageRatio.
	// That spares most of the copies of embeddings: see journal/write-once.md.
	blobGarbageBytes    = 1536
	maxBlobGarbageRatio = 1
	// shortageGarbageRatio replaces both shares while the garbage exceeds the spare disk space.
	shortageGarbageRatio = 0.02

	// Each start closes the open segments. The cleaner merges the small ones beyond maxSmallSegmentCount per pool.
	maxSmallSegmentCount = 8

	// The cleaner is behind while that garbage exceeds its limit by behindFactor times the share
	// plus behindSegmentCount segments. Truncating the change logs releases
	// many segments at once, so the debt rises only after debtDelay.
	behindFactor       = 2
	behindSegmentCount = 16
	debtDelay          = 10 * time.Second
	debtRiseTime       = 30 * time.Second
)

// segmentPool sums the segments of the main stream, or those of all blob streams.
type segmentPool struct {
	// garbageRatio is the pool's limit, and baseRatio the share from which that is derived.
	garbageRatio, baseRatio float64
	liveBytes               float64
	// copyBytes is what the cleaner would write for all segments.
	copyBytes float64
	// The other fields cover only the segments that may be cleaned.
	garbageBytes float64
	// sparsest and smallSegments hold only segments for whose copy the disk has space.
	sparsest datalog.Segment
	// lowestRatio is the copy's share of the copy and the garbage of sparsest, or 1 without one.
	lowestRatio       float64
	sparsestCopyBytes float64
	smallSegments     []datalog.Segment
}

// addCleanable counts the garbage of a segment, and makes it a candidate if hasSpace.
func (p *segmentPool) addCleanable(segment datalog.Segment, usage *segmentUsage, hasSpace bool) {
	garbageBytes := max(float64(int64(segment.GetDiskBytes())-usage.framingBytes-usage.getLiveBytes()), 0)
	p.garbageBytes += garbageBytes
	copyBytes := usage.estimateCopyBytes()
	if ratio := copyBytes / max(copyBytes+garbageBytes, 1); ratio < p.lowestRatio && hasSpace {
		p.sparsest, p.lowestRatio, p.sparsestCopyBytes = segment, ratio, copyBytes
	}
}

func (p *segmentPool) needsCleaning(isShortage bool) bool {
	allowedRatio := p.garbageRatio
	if isShortage {
		allowedRatio = shortageGarbageRatio
	}
	return p.lowestRatio < sparseRatio || p.garbageBytes > allowedRatio*p.copyBytes && p.lowestRatio < 1/(1+allowedRatio)
}

func (p *segmentPool) isBehind(segmentBytes uint64) bool {
	return p.garbageBytes > (p.garbageRatio+behindFactor*p.baseRatio)*p.copyBytes+float64(behindSegmentCount*segmentBytes)
}

// isCleanableLocked excludes the segments that recovery replays from replayStart, or that hold staged records or
// uncommitted blobs. It requires writer.mutex.
func (s *Store) isCleanableLocked(segment datalog.Segment, replayStart datalog.Position) bool {
	for _, start := range s.writer.stagingStarts {
		if !segment.WrittenAt.IsBefore(start) {
			return false
		}
	}
	isReplayed := segment.Stream == datalog.MainStream && segment.Number >= replayStart.Segment
	return !isReplayed && !segment.IsOpen && !segment.IsRetired() &&
		!s.blobWriter.hasUncommitted(datalog.GetSlot(segment.Number))
}

func (s *Store) measurePools(space cleanerSpace, replayStart datalog.Position) (main, blobs *segmentPool) {
	main = &segmentPool{garbageRatio: mainGarbageRatio, baseRatio: mainGarbageRatio, lowestRatio: 1}
	blobs = &segmentPool{baseRatio: blobGarbageRatio, lowestRatio: 1}
	sources := s.listRetainedSources()
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	retained := s.listChangeSlotsLocked()
	for _, segment := range s.log.ListSegments() {
		pool, slot := blobs, datalog.GetSlot(segment.Number)
		if segment.Stream == datalog.MainStream {
			pool = main
		}
		usage := cmp.Or(s.writer.usage[slot], &segmentUsage{})
		pool.liveBytes += float64(usage.getLiveBytes())
		pool.copyBytes += usage.estimateCopyBytes()
		if retained[slot] != nil || !s.isCleanableLocked(segment, replayStart) || slices.Contains(sources, segment.SourceNumber) {
			continue
		}
		hasSpace := space.allowsCopy(segment, usage.estimateCopyBytes())
		if pool.addCleanable(segment, usage, hasSpace); hasSpace && segment.IsSmall(s.log.GetSegmentBytes()) {
			pool.smallSegments = append(pool.smallSegments, segment)
		}
	}
	recordCount := float64(max(s.directory.GetCount(), 1))
	blobs.garbageRatio = computeBlobGarbageRatio(blobs.liveBytes / recordCount)
	s.maintenance.recordBytes.Store(uint64((main.liveBytes + blobs.liveBytes) / recordCount))
	return main, blobs
}

func computeBlobGarbageRatio(bytesPerRecord float64) float64 {
	return min(max(blobGarbageBytes/max(bytesPerRecord, 1), blobGarbageRatio), maxBlobGarbageRatio)
}

// selectSegment returns the next segment to clean, and whether the reason is a shortage of disk space.
func (s *Store) selectSegment() (selected datalog.Segment, exists, isShortage bool) {
	main, blobs := s.measurePools(s.measureCleanerSpace(), s.maintenance.replayStart)
	if main.isBehind(s.log.GetSegmentBytes()) || blobs.isBehind(s.log.GetSegmentBytes()) {
		s.maintenance.behindSince.CompareAndSwap(nil, new(time.Now()))
	} else {
		s.maintenance.behindSince.Store(nil)
	}
	if pool := selectPool(false, main, blobs); pool != nil && !s.isDiskFull() {
		return pool.sparsest, true, false
	}
	pool := selectPool(true, main, blobs)
	if pool == nil || !s.exceedsSpareSpace(main.garbageBytes+blobs.garbageBytes) {
		selected, exists = selectSmallSegment(main, blobs)
		return selected, exists, exists && s.isDiskFull()
	}
	return pool.sparsest, true, true
}

// reportGarbage calls Config.SetGarbageBytes.
func (s *Store) reportGarbage() {
	if s.config.SetGarbageBytes != nil {
		s.config.SetGarbageBytes(s.estimateGarbage())
	}
}

// estimateGarbage returns what a cleaner that has no disk space would free with it, after the checkpoint that is due.
func (s *Store) estimateGarbage() (garbageBytes, firstCopyBytes int64) {
	if s.config.GetAvailableBytes() > 0 {
		return 0, 0
	}
	replayStart := s.maintenance.replayStart
	if s.isCheckpointDue() {
		replayStart = s.log.GetEnd()
	}
	main, blobs := s.measurePools(cleanerSpace{availableBytes: math.MaxInt64}, replayStart)
	first := selectPool(true, main, blobs)
	if first == nil {
		return 0, 0
	}
	for _, pool := range []*segmentPool{main, blobs} {
		garbageBytes += int64(max(pool.garbageBytes-shortageGarbageRatio*pool.copyBytes, 0))
	}
	// The factor exceeds that of allowsCopy, because only the copy measures the items that move with the blobs.
	return garbageBytes, int64(2 * first.sparsestCopyBytes)
}

// selectSmallSegment returns the smallest segment of a pool that has too many small ones.
func selectSmallSegment(pools ...*segmentPool) (selected datalog.Segment, exists bool) {
	for _, pool := range pools {
		if len(pool.smallSegments) > maxSmallSegmentCount {
			return slices.MinFunc(pool.smallSegments, func(a, b datalog.Segment) int {
				return cmp.Compare(a.GetDiskBytes(), b.GetDiskBytes())
			}), true
		}
	}
	return datalog.Segment{}, false
}

// selectPool returns the pool with the sparsest segment among those that need cleaning, or nil.
func selectPool(isShortage bool, pools ...*segmentPool) (selected *segmentPool) {
	for _, pool := range pools {
		if pool.needsCleaning(isShortage) && (selected == nil || pool.lowestRatio < selected.lowestRatio) {
			selected = pool
		}
	}
	return selected
}

// exceedsSpareSpace reports whether freeing byteCount would more than double the space for writes. A write is
// refused while some space is left, and uses none of it, so the disk may never become full.
func (s *Store) exceedsSpareSpace(byteCount float64) bool {
	return s.isDiskFull() || s.config.GetSpareBytes != nil && byteCount > float64(s.config.GetSpareBytes())
}

// cleanerSpace holds the results of Config.GetAvailableBytes and Config.GetSurplusBytes.
type cleanerSpace struct{ availableBytes, surplusBytes float64 }

// measureCleanerSpace allows one segment's copy at a time on a full disk, because a snapshot may keep retired
// segments for long.
func (s *Store) measureCleanerSpace() cleanerSpace {
	if s.isDiskFull() && slices.ContainsFunc(s.log.ListSegments(), datalog.Segment.IsRetired) {
		return cleanerSpace{}
	}
	return cleanerSpace{float64(s.config.GetAvailableBytes()), float64(s.config.GetSurplusBytes())}
}

// allowsCopy reports whether the cleaner may make its next commit for a segment, of which copyBytes remain to be
// written. A copy may use the reserve only if it fits whole, and frees at least as much as it writes.
func (c cleanerSpace) allowsCopy(segment datalog.Segment, copyBytes float64) bool {
	// This covers the framing, and the excess of a commit over relocationBytes.
	const overheadFactor = 1.5
	return copyBytes == 0 || overheadFactor*relocationBytes < c.surplusBytes ||
		copyBytes <= float64(segment.GetDiskBytes()) && overheadFactor*copyBytes < c.availableBytes
}
