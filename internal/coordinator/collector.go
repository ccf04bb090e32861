package coordinator

import (
	"context"
	"slices"
	"time"
	"unsafe"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// candidateBytes estimates a decoded candidate and its encoding.
	candidateBytes = int(unsafe.Sizeof(rank{})) + 32
	// seenKeyBytes estimates one entry of collector.seen.
	seenKeyBytes = 40
	// maxBatchSize bounds the candidates that are validated at once.
	maxBatchSize = 2048
)

// hit is a record whose current version belongs in the result.
type hit struct {
	rank
	heldRecord
	// candidateIndex is the number of candidates that were taken before this one.
	candidateIndex int
	// vectorDistance is the distance from a search's embedding, without boosts.
	vectorDistance float32
	version        uint64
}

// collectorObserver lets a hybrid search evaluate the candidates of one ranking in the other. Its members may be nil.
type collectorObserver struct {
	// observeRecord receives each record that was read, with its rank in the index and its current one.
	observeRecord func(candidate, current rank, base record.Record, stored *peerpb.StoredRecord)
	// observeEditedKey receives each of peerpb.SearchResponse.EditedKeys.
	observeEditedKey func(record.Key)
}

// collector finds the best records: it merges the candidates of several nodes,
// replaces each with its current version, and asks for more until the result is
// final. journal/query-validation.md explains the rules.
type collector struct {
	*session
	collectorObserver
	ranking ranking
	// textFilter is the resolved "$text", or nil.
	textFilter *request.TextQuery
	// holdsOnlyRanks leaves the records out of the hits.
	holdsOnlyRanks bool
	// read is the template for validating candidates.
	read        baseRead
	callTimeout time.Duration
	// awaitsIndex is routing.Gather.AwaitsIndex for the index scans.
	awaitsIndex bool
	resultLimit int
	// firstBatchSize candidates are read at first, and firstScanLimit are fetched.
	firstBatchSize, firstScanLimit int
	// readsOnlyNearTies ends the first batch after resultLimit candidates and
	// the near ties of the last one.
	readsOnlyNearTies bool
	// earlier, if not nil, holds the records of a search's earlier pages.
	earlier *request.SearchCursor
	// groups, if not nil, limits the hits that share a value.
	groups *groupLimiter

	sources []source
	// firstSourceCount is the number of sources that scan.maxLength allows for.
	firstSourceCount int
	// attached holds the records that came with the scans, and whose candidates have not been validated.
	attached map[record.Key]*peerpb.StoredRecord
	// deferredScans cover the ranges that a division has left without a source.
	deferredScans []assignedScan
	// hasDroppedCandidates says that a source made room for a deferred scan before all its matches were taken.
	isDivided, hasDroppedCandidates bool
	// seen holds the keys of the hits and those taken in the sources' ranges, so a rescan yields no duplicate.
	seen       map[record.Key]struct{}
	takenCount int
	// takenCandidates holds the candidate of each key of the current batch.
	takenCandidates []rank
	distanceErrors  distanceErrors
	// copyDistances holds the current distance of each matching record that was a candidate in a copy set.
	copyDistances map[record.Key]float64
	// hits are sorted, and at most resultLimit.
	hits []hit
	// matchCount counts all hits, including those displaced by better ones.
	matchCount int
	// watermarks are those of the first scans.
	watermarks []*peerpb.Watermark
}

// collect fills hits with the best records in the assigned ranges.
func (c *collector) collect(ctx context.Context, assignments []routing.Assignment) (err error) {
	defer func() { c.requirePermitIfRefused(err) }()
	defer c.releaseAttachedRecords()
	c.read.ignoresPayload = c.holdsOnlyRanks || c.projection.OmitsPayload()
	c.seen, c.hits, c.matchCount = make(map[record.Key]struct{}, c.firstBatchSize), make([]hit, 0, c.resultLimit), 0
	c.distanceErrors, c.copyDistances = newDistanceErrors(), nil
	c.firstSourceCount, c.takenCount = len(assignments), 0
	c.deferredScans, c.isDivided, c.hasDroppedCandidates = nil, false, false
	c.groups.resetCounts()
	if err := c.openSources(ctx, assignments); err != nil {
		return err
	}
	for batchSize := c.firstBatchSize; ; {
		keys, err := c.takeCandidates(ctx, batchSize)
		if err != nil {
			return err
		}
		if err := c.validateCandidates(ctx, keys); err != nil {
			return err
		}
		if isDone, err := c.advanceSources(ctx); isDone || err != nil {
			return err
		}
		// Batches grow with the wasted reads, so that n stale candidates take about
		// log n rounds.
		wastedCount := c.takenCount - len(c.hits) - c.groups.countOutranked()
		batchSize = min(maxBatchSize, max(4, c.firstBatchSize-len(c.hits)+wastedCount))
	}
}

// advanceSources runs the scans that depend on the validated candidates, or reports that the result is final.
func (c *collector) advanceSources(ctx context.Context) (isDone bool, _ error) {
	best, frontier := c.findFrontier()
	if best != nil {
		switch isFinal, err := c.isResultFinal(frontier); {
		case err != nil:
			return false, err
		case !isFinal && best.needsDivision():
			return false, c.divideSources(ctx)
		case !isFinal:
			return false, nil
		}
	}
	if hasAsked, err := c.fetchMissingSpares(ctx); hasAsked || err != nil {
		return false, err
	}
	if hasAsked, err := c.fetchOmittedCopies(ctx); hasAsked || err != nil {
		return false, err
	}
	if len(c.deferredScans) == 0 {
		return true, nil
	}
	return false, c.runDeferredScans(ctx)
}

func (c *collector) isResultFinal(frontier rank) (bool, error) {
	if len(c.hits) < c.resultLimit {
		return false, nil
	}
	last := c.hits[len(c.hits)-1].rank
	// After a division, candidates are not taken in order of rank, so their number says nothing about the others.
	if c.isDivided && c.ranking.compareRanks(last, frontier) > 0 {
		return false, nil
	}
	progress := readProgress{readCount: c.takenCount, matchCount: c.matchCount, distanceErrors: c.distanceErrors}
	progress.hasBounds = !slices.ContainsFunc(c.sources, func(s source) bool { return !s.hasBounds })
	for i := 0; c.hits[i].distance < last.distance; i++ {
		progress.usefulCount = max(progress.usefulCount, c.hits[i].candidateIndex+1)
	}
	return c.ranking.isResultFinal(last, frontier, progress)
}

// findFrontier returns the best rank that an untaken candidate may have, and its
// source. The source is nil if no candidate is left anywhere, and exhausted if it
// must be asked for more.
func (c *collector) findFrontier() (best *source, frontier rank) {
	for i := range c.sources {
		current := &c.sources[i]
		for !current.isExhausted() {
			candidate := &current.candidates[current.next]
			if _, isSeen := c.seen[candidate.Key]; !isSeen && !c.earlier.Excludes(candidate.Key, candidate.group) {
				break
			}
			current.next++
		}
		if current.isExhausted() && current.isComplete() {
			continue
		}
		bound := current.candidates[min(current.next, len(current.candidates)-1)]
		if best == nil || c.ranking.compareRanks(bound, frontier) < 0 {
			best, frontier = current, bound
		}
	}
	return best, frontier
}

// takeCandidates returns the keys of the best candidates not yet taken, at most count.
func (c *collector) takeCandidates(ctx context.Context, count int) ([]record.Key, error) {
	keys := make([]record.Key, 0, count)
	c.takenCandidates = slices.Grow(c.takenCandidates[:0], count)
	for len(keys) < count {
		best, candidate := c.findFrontier()
		if best == nil || best.needsDivision() {
			break
		}
		if best.isExhausted() {
			if err := c.widenSources(ctx, count-len(keys)); err != nil {
				return nil, err
			}
			continue
		}
		if c.readsOnlyNearTies && c.takenCount == len(keys) && len(keys) >= c.resultLimit && !c.isNearTie(candidate) {
			break
		}
		if c.groups.countCandidate(candidate.group) && count < maxBatchSize {
			count++
		}
		best.next++
		c.takenCount++
		c.seen[candidate.Key] = struct{}{}
		keys, c.takenCandidates = append(keys, candidate.Key), append(c.takenCandidates, candidate)
	}
	return keys, c.memory.charge(len(keys) * c.groups.getBytesPerKey())
}

// isNearTie reports whether the first batch should include candidate, which follows its first resultLimit.
func (c *collector) isNearTie(candidate rank) bool {
	last := c.takenCandidates[c.resultLimit-1]
	return vector.IsNearTie(last.distance, candidate.distance) || isWithinMargin(last, candidate, 1)
}

// validateCandidates keeps the best current versions of keys. It reads those that are not attached from the nodes that
// proposed them.
func (c *collector) validateCandidates(ctx context.Context, keys []record.Key) error {
	read := c.read
	read.keys, read.assignments = keys, make([]routing.Assignment, len(c.sources))
	read.startTokens, read.takeAttached = make([][]byte, len(c.sources)), c.takeAttachedRecord
	for i := range c.sources {
		read.assignments[i], read.startTokens[i] = c.sources[i].Assignment, c.sources[i].startToken
	}
	return c.readRecords(ctx, read, func(index int, base record.Record, stored *peerpb.StoredRecord) error {
		current, matches := c.ranking.rankRecord(keys[index], base, stored)
		if c.observeRecord != nil {
			c.observeRecord(c.takenCandidates[index], current, base, stored)
		}
		if matches && c.text.matchesFilter(c.textFilter, &base) {
			c.distanceErrors.addRecord(c.takenCandidates[index], current.distance)
			c.recordCopyDistance(c.takenCandidates[index], current.distance)
			found := hit{rank: current, candidateIndex: c.takenCount - len(keys) + index, version: base.Version}
			found.vectorDistance = vector.RoundDistance(stored.PreciseDistance)
			return c.insertHit(ctx, found, base, stored)
		}
		return nil
	})
}

func (c *collector) insertHit(ctx context.Context, inserted hit, base record.Record, stored *peerpb.StoredRecord) error {
	if c.groups != nil && !c.makeRoomInGroup(inserted.rank) {
		return nil
	}
	c.matchCount++
	index := len(c.hits)
	if index > 0 && c.ranking.compareRanks(inserted.rank, c.hits[index-1].rank) < 0 {
		index, _ = slices.BinarySearchFunc(c.hits, inserted.rank, func(a hit, b rank) int {
			return c.ranking.compareRanks(a.rank, b)
		})
	}
	if index == c.resultLimit {
		return nil
	}
	if len(c.hits) == c.resultLimit {
		c.releaseRecord(c.hits[len(c.hits)-1].heldRecord)
		c.hits = c.hits[:len(c.hits)-1]
	}
	var held heldRecord
	var err error
	if c.holdsOnlyRanks {
		err = c.memory.charge(held.measure())
	} else {
		held, err = c.holdRecord(ctx, base, stored)
	}
	if held.stored == nil {
		// The keyword aliases the stored record, and would keep it in memory.
		inserted.Value.Keyword = slices.Clone(inserted.Value.Keyword)
	}
	inserted.heldRecord = held
	c.hits = slices.Insert(c.hits, index, inserted)
	return err
}

// convertHits returns hits as messages. It drops each stored record as it
// goes, so that the result is not held twice.
func (s *session) convertHits(ctx context.Context, hits []hit) ([]*lagboundv1.Record, error) {
	messages, convert := make([]*lagboundv1.Record, len(hits)), request.GetRecordConverter(ctx)
	for i := range hits {
		var err error
		if messages[i], err = s.convertRecord(hits[i].heldRecord, convert); err != nil {
			return nil, err
		}
		hits[i] = hit{}
	}
	return messages, nil
}
