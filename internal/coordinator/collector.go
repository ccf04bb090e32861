package coordinator

import (
	"context"
	"math"
	"slices"
	"time"
	"unsafe"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/peerpb"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/request"
	"github.com/lagbound/lagbound/internal/routing"
)

const (
	// candidateBytes estimates a decoded candidate and its encoding.
	candidateBytes = int(unsafe.Sizeof(rank{})) + 32
	// seenKeyBytes estimates one entry of collector.seen.
	seenKeyBytes = 40
	// maxBatchSize bounds the candidates that are validated at once.
	maxBatchSize = 2048
)

// rank is where a record sorts: by distance in a search, by position in a query.
// A candidate's rank comes from an index, and may be stale or approximate.
type rank struct {
	record.Position
	distance float32
}

// hit is a record whose current version belongs in the result.
type hit struct {
	rank
	stored *peerpb.StoredRecord
}

// scan is what one node is asked for.
type scan struct {
	limit int
	// share is the fraction of all candidates that the node is expected to hold.
	share float64
	// continued is set once a scan has reached peerpb.MaxCandidateCount. It then
	// starts after the given rank, or at the beginning if that is nil.
	continued bool
	after     *rank
}

// scanReply is a node's candidates, best first.
type scanReply struct {
	scan
	candidates []rank
	watermarks []*peerpb.Watermark
}

// ranking is what differs between a search and a query.
type ranking interface {
	fetchCandidates(context.Context, peerpb.DataClient, []record.Range, scan) (scanReply, []*peerpb.Refusal, error)
	// canResume reports whether another scan can start after the given one's end.
	canResume(scan) bool
	compareRanks(a, b rank) int
	// rankRecord ranks the current version of a record, or rejects it.
	rankRecord(record.Key, record.Record, *peerpb.StoredRecord) (rank, bool)
	// isSettled reports whether a full result that ends with last is final, given
	// that unread candidates rank at or after frontier.
	isSettled(last, frontier rank, readCount int, distanceErrors lowestErrors) bool
}

// source is the candidates of some ranges, from one node.
type source struct {
	routing.Assignment
	scanReply
	// next is the index of the first candidate that was not taken.
	next int
}

func (s *source) isDrained() bool { return s.next == len(s.candidates) }

// isComplete reports whether the index has no match beyond the candidates.
func (s *source) isComplete() bool { return len(s.candidates) < s.limit }

// collector finds the best records: it merges the candidates of several nodes,
// replaces each with its current version, and asks for more until the result is
// settled. journal/query-validation.md explains the rules.
type collector struct {
	*session
	ranking ranking
	// read is the template for validating candidates.
	read        baseRead
	callTimeout time.Duration
	resultLimit int
	// firstBatchSize candidates are read at first, and firstScanLimit are fetched.
	firstBatchSize, firstScanLimit int

	sources []source
	// seen holds every key that was taken, so a rescan yields no duplicate.
	seen map[record.Key]struct{}
	// takenDistances holds the index's distance for each key of the current batch.
	takenDistances []float32
	distanceErrors lowestErrors
	// hits are sorted, and at most resultLimit.
	hits []hit
	// matchCount counts all hits, including those displaced by better ones.
	matchCount int
	// watermarks are those of the first scans.
	watermarks []*peerpb.Watermark
}

// collect fills hits with the best records in ranges.
func (c *collector) collect(ctx context.Context, ranges []record.Range) error {
	c.seen, c.hits, c.matchCount = make(map[record.Key]struct{}, c.firstBatchSize), make([]hit, 0, c.resultLimit), 0
	c.distanceErrors = lowestErrors{math.Inf(1), math.Inf(1)}
	if err := c.openSources(ctx, ranges); err != nil {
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
		best, frontier := c.findFrontier()
		if best == nil || len(c.hits) == c.resultLimit && c.ranking.isSettled(c.hits[len(c.hits)-1].rank, frontier, len(c.seen), c.distanceErrors) {
			return nil
		}
		// Batches grow with the wasted reads, so that n stale candidates take about
		// log n rounds.
		wastedCount := len(c.seen) - len(c.hits)
		batchSize = min(maxBatchSize, max(4, c.firstBatchSize-len(c.hits)+wastedCount))
	}
}

func sumFractions(ranges []record.Range) (sum float64) {
	for _, keyRange := range ranges {
		sum += keyRange.Fraction()
	}
	return sum
}

// computeShareLimit returns how many of the best total candidates a node with
// the given share may hold. Keys are hashed, so that number is binomial: this is
// its mean plus three standard deviations.
func computeShareLimit(total int, share float64) int {
	mean := float64(total) * share
	return min(total, int(mean+3*math.Sqrt(mean*(1-share)))+2)
}

func (c *collector) openSources(ctx context.Context, ranges []record.Range) error {
	totalFraction, totalLimit := sumFractions(ranges), c.firstScanLimit
	assignments := c.router.Assign(ranges)
	if err := c.memory.reserveHeadroom((totalLimit + 8*len(assignments)) * candidateBytes); err != nil {
		return err
	}
	parts, failures := c.scanIndexes(ctx, assignments, func(ranges []record.Range) scan {
		share := min(1, sumFractions(ranges)/totalFraction)
		return scan{limit: computeShareLimit(totalLimit, share), share: share}
	})
	if err := c.checkFailures(failures); err != nil {
		return err
	}
	c.sources, c.watermarks = make([]source, 0, len(parts)), nil
	for _, part := range parts {
		c.watermarks = append(c.watermarks, part.Response.watermarks...)
	}
	return c.addSources(parts)
}

func (c *collector) scanIndexes(ctx context.Context, assignments []routing.Assignment, planScan func([]record.Range) scan) ([]routing.Part[scanReply], []routing.Failure) {
	ranking, hedgeBytes := c.ranking, int64(0)
	if len(assignments) > 0 {
		hedgeBytes = min(int64(planScan(assignments[0].Ranges).limit*candidateBytes), c.memory.budget.Limit()/8)
	}
	gather := routing.Gather[scanReply]{
		Router: c.router, CallTimeout: c.callTimeout, RetryTimeout: c.retryTimeout,
		Budget: c.memory.budget, HedgeBytes: hedgeBytes,
		Call: func(ctx context.Context, client peerpb.DataClient, ranges []record.Range) (scanReply, []*peerpb.Refusal, error) {
			return ranking.fetchCandidates(ctx, client, ranges, planScan(ranges))
		},
	}
	return gather.Run(ctx, assignments)
}

func (c *collector) addSources(parts []routing.Part[scanReply]) error {
	size := 0
	for _, part := range parts {
		c.sources = append(c.sources, source{Assignment: part.Assignment, scanReply: part.Response})
		size += measureCandidates(part.Response.candidates)
	}
	return c.memory.charge(size)
}

func measureCandidates(candidates []rank) int {
	size := len(candidates) * candidateBytes
	for i := range candidates {
		size += len(candidates[i].Value.Keyword)
	}
	return size
}

// findFrontier returns the best rank that an untaken candidate may have, and its
// source. The source is nil if no candidate is left anywhere, and drained if it
// must be asked for more.
func (c *collector) findFrontier() (best *source, frontier rank) {
	for i := range c.sources {
		current := &c.sources[i]
		for !current.isDrained() {
			if _, isSeen := c.seen[current.candidates[current.next].Key]; !isSeen {
				break
			}
			current.next++
		}
		if current.isDrained() && current.isComplete() {
			continue
		}
		bound := current.candidates[min(current.next, len(current.candidates)-1)]
		if best == nil || c.ranking.compareRanks(bound, frontier) < 0 {
			best, frontier = current, bound
		}
	}
	return best, frontier
}

// takeCandidates returns the keys of the best count candidates not yet taken.
func (c *collector) takeCandidates(ctx context.Context, count int) ([]record.Key, error) {
	keys := make([]record.Key, 0, count)
	c.takenDistances = slices.Grow(c.takenDistances[:0], count)
	for len(keys) < count {
		best, candidate := c.findFrontier()
		if best == nil {
			break
		}
		if best.isDrained() {
			if err := c.widenSources(ctx, count-len(keys)); err != nil {
				return nil, err
			}
			continue
		}
		best.next++
		c.seen[candidate.Key] = struct{}{}
		keys, c.takenDistances = append(keys, candidate.Key), append(c.takenDistances, candidate.distance)
	}
	return keys, c.memory.charge(len(keys) * seenKeyBytes)
}

// planWiderScan returns the scan that follows that of s. It starts again from
// the beginning, because an edit can move a row behind any position to resume at.
// Only past the largest limit does it resume.
func (s *source) planWiderScan(neededCount int, canResume bool) (wider scan, isDue bool) {
	wider = s.scan
	if s.limit < peerpb.MaxCandidateCount {
		wider.limit = min(peerpb.MaxCandidateCount, 2*s.limit+computeShareLimit(neededCount, s.share))
		return wider, s.next > len(s.candidates)*3/4
	}
	wider.continued = true
	if canResume {
		wider.after = new(s.candidates[len(s.candidates)-1])
	}
	return wider, s.isDrained()
}

// widenSources asks again, in parallel, wherever candidates are nearly used up.
func (c *collector) widenSources(ctx context.Context, neededCount int) error {
	var assignments []routing.Assignment
	var scans []scan
	size := 0
	c.sources = slices.DeleteFunc(c.sources, func(current source) bool {
		if current.isComplete() {
			return false
		}
		wider, isDue := current.planWiderScan(neededCount, c.ranking.canResume(current.scan))
		if isDue {
			assignments, scans = append(assignments, current.Assignment), append(scans, wider)
			c.memory.usedBytes -= int64(measureCandidates(current.candidates))
			size += wider.limit * candidateBytes
		}
		return isDue
	})
	if err := c.memory.reserveHeadroom(min(size, int(c.memory.budget.Limit()/8))); err != nil {
		return err
	}
	parts, failures := make([][]routing.Part[scanReply], len(scans)), make([][]routing.Failure, len(scans))
	concurrent.RunParallel(len(scans), func(i int) {
		parts[i], failures[i] = c.scanIndexes(ctx, assignments[i:i+1], func([]record.Range) scan { return scans[i] })
	})
	if err := c.checkFailures(slices.Concat(failures...)); err != nil {
		return err
	}
	return c.addSources(slices.Concat(parts...))
}

// validateCandidates reads keys from the nodes that proposed them, and keeps the
// best current versions.
func (c *collector) validateCandidates(ctx context.Context, keys []record.Key) error {
	read := c.read
	read.keys, read.assignments = keys, make([]routing.Assignment, len(c.sources))
	for i := range c.sources {
		read.assignments[i] = c.sources[i].Assignment
	}
	return c.readRecords(ctx, read, func(index int, base record.Record, stored *peerpb.StoredRecord) error {
		if current, matches := c.ranking.rankRecord(keys[index], base, stored); matches {
			c.distanceErrors.add(float64(current.distance) - float64(c.takenDistances[index]))
			return c.insertHit(hit{current, stored})
		}
		return nil
	})
}

func (c *collector) insertHit(inserted hit) error {
	c.matchCount++
	index := len(c.hits)
	if index > 0 && c.ranking.compareRanks(inserted.rank, c.hits[index-1].rank) < 0 {
		index, _ = slices.BinarySearchFunc(c.hits, inserted, func(a, b hit) int { return c.ranking.compareRanks(a.rank, b.rank) })
	}
	if index == c.resultLimit {
		return nil
	}
	size := measureRecord(inserted.stored)
	if len(c.hits) == c.resultLimit {
		size -= measureRecord(c.hits[len(c.hits)-1].stored)
		c.hits = c.hits[:len(c.hits)-1]
	}
	c.hits = slices.Insert(c.hits, index, inserted)
	return c.memory.charge(size)
}

// convertHits returns the hits as messages. It drops each stored record as it
// goes, so that the result is not held twice.
func (c *collector) convertHits() ([]*lagboundv1.Record, error) {
	messages := make([]*lagboundv1.Record, len(c.hits))
	for i := range c.hits {
		base, err := record.DecodeRecord(c.hits[i].stored.Record)
		if err != nil {
			return nil, newMalformedResponseError("records")
		}
		if messages[i], err = request.NewRecordMessage(c.schema, base, c.hits[i].stored.Embedding); err != nil {
			return nil, err
		}
		c.hits[i] = hit{rank: rank{distance: c.hits[i].distance}}
	}
	return messages, nil
}
