package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// The rankings have at least minFusionDepth records. While group_by leaves a page short, they grow by
// fusionDepthFactor, up to maxFusionDepth.
const minFusionDepth, fusionDepthFactor, maxFusionDepth = 100, 4, 1600

// errNoTextMatch ends a hybrid search that should try a wider interpretation of its text.
var errNoTextMatch = errors.New("no record matches the text")

// fusion fills a fusionTable from the indexes and the base store. The rankings hold no records, so that only those of
// the page need memory, and those are read again. journal/reads-beside-edits.md explains the design.
type fusion struct {
	fusionTable
	run searchRun
	// editedKeys may have another version than the one that an index has ranked, and so may belong in the other ranking.
	editedKeys map[record.Key]struct{}
	// textScans describes the text ranking to the vector scans.
	textScans *textScanSummary
	// chargedCount entries of records and editedKeys are charged to the request.
	chargedCount int
}

// collectFusedPage ranks records by reciprocal rank.
func (r searchRun) collectFusedPage(ctx context.Context, search *request.Search) (searchPage, error) {
	usage := r.memory.getUsage()
	for depth := max(minFusionDepth, search.Cursor.GetDepth()+search.K); ; depth *= fusionDepthFactor {
		table := newFusionTable(search, r.text, min(depth, maxFusionDepth))
		f := &fusion{fusionTable: table, run: r, editedKeys: map[record.Key]struct{}{}}
		selected, err := f.collectRecords(ctx)
		if err != nil || len(selected) == search.K || !f.isTruncated() || depth >= maxFusionDepth {
			return newFusedPage(search, selected), err
		}
		r.memory.restoreUsage(usage)
	}
}

// collectRecords returns the page. At the greatest depth, each ranking continues with the best records that the page
// still has room for, so a few groups that have all the best records do not leave it short.
func (f *fusion) collectRecords(ctx context.Context) ([]*fusedRecord, error) {
	window := *f.search
	window.K, window.Cursor, window.IgnoresGroupLimit = f.depth, nil, true
	if _, err := f.extendRankings(ctx, &window); err != nil {
		return nil, err
	}
	selected, err := f.readPage(ctx)
	for mayHaveMore := f.depth == maxFusionDepth && f.isTruncated(); mayHaveMore && err == nil && len(selected) < f.search.K; {
		f.isContinued = true
		expectedCounts, err := f.extendRankings(ctx, f.search.SkipRecords(iterateGroups(selected)))
		if err != nil {
			return nil, err
		}
		for _, group := range iterateGroups(selected) {
			expectedCounts[group]++
		}
		if selected, err = f.readPage(ctx); err != nil {
			return nil, err
		}
		// Unless an edit has removed one, the page has gained all that the rankings offered.
		for _, group := range iterateGroups(selected) {
			expectedCounts[group]--
		}
		mayHaveMore = false
		for _, missingCount := range expectedCounts {
			mayHaveMore = mayHaveMore || missingCount > 0
		}
	}
	return selected, err
}

// extendRankings adds the page of window to each ranking that is incomplete. It returns the most records of each group
// that one of those pages has.
func (f *fusion) extendRankings(ctx context.Context, window *request.Search) (groupCounts map[record.Group]int, _ error) {
	groupCounts = map[record.Group]int{}
	for i, collectHits := range [rankingCount]func(context.Context, *request.Search) ([]hit, error){
		textIndex: f.collectTextHits, vectorIndex: f.collectVectorHits,
	} {
		if f.rankings[i].isComplete {
			continue
		}
		usage := f.run.memory.getUsage()
		hits, err := collectHits(ctx, window)
		if err != nil {
			return nil, err
		}
		f.run.memory.restoreUsage(usage)
		f.rankings[i].extendTo(hits, window)
		counts := map[record.Group]int{}
		for _, found := range hits {
			if isReplaced := f.addHit(i, found); isReplaced {
				f.editedKeys[found.Key] = struct{}{}
			}
			counts[found.group]++
			groupCounts[found.group] = max(groupCounts[found.group], counts[found.group])
		}
		if err := f.chargeEntries(); err != nil {
			return nil, err
		}
	}
	return groupCounts, f.readEditedRecords(ctx)
}

func (f *fusion) chargeEntries() error {
	addedCount := len(f.records) + len(f.editedKeys) - f.chargedCount
	f.chargedCount += addedCount
	return f.run.memory.charge(addedCount * fusedRecordBytes)
}

// collectTextHits reads no embedding. Only a record whose score has changed needs its distance to keep its place.
func (f *fusion) collectTextHits(ctx context.Context, window *request.Search) ([]hit, error) {
	run := f.run
	run.holdsOnlyRanks = true
	run.observeRecord = func(candidate, current rank, _ record.Record, _ *peerpb.StoredRecord) {
		if current.distance != candidate.distance && !window.IsExample(candidate.Key) {
			f.editedKeys[candidate.Key] = struct{}{}
		}
	}
	collector := run.newTextCollector(window)
	err := collector.collect(ctx, run.assignments)
	if err == nil && len(collector.hits) == 0 && run.requiresTextMatch && window.Cursor == nil {
		return nil, errNoTextMatch
	}
	f.textScans = summarizeTextScans(window, collector)
	return collector.hits, err
}

// collectVectorHits evaluates each record that it reads in both rankings.
func (f *fusion) collectVectorHits(ctx context.Context, window *request.Search) ([]hit, error) {
	run := f.run
	run.holdsOnlyRanks, run.textScans = true, f.textScans
	run.observeRecord = func(candidate, _ rank, base record.Record, stored *peerpb.StoredRecord) {
		f.observeRecord(candidate.Key, &base, stored)
	}
	run.observeEditedKey = func(key record.Key) { f.editedKeys[key] = struct{}{} }
	return run.collectVectorHits(ctx, window)
}

// readEditedRecords evaluates the records of editedKeys in both rankings, unless that was done.
func (f *fusion) readEditedRecords(ctx context.Context) error {
	read := newDistanceRead(f.search, false)
	for key := range f.editedKeys {
		if known := f.records[key]; known == nil || !known.isEvaluated {
			read.keys = append(read.keys, key)
		}
	}
	clear(f.editedKeys)
	slices.SortFunc(read.keys, record.Key.Compare)
	read.ignoresPayload = true
	for read.keys = range slices.Chunk(read.keys, maxBatchSize) {
		if err := f.readRecords(ctx, read, false); err != nil {
			return err
		}
	}
	return f.chargeEntries()
}

// readRecords replaces the records of read by their current versions.
func (f *fusion) readRecords(ctx context.Context, read baseRead, holdsRecords bool) error {
	for _, key := range read.keys {
		delete(f.records, key)
	}
	read.assignments = f.run.assignments
	return f.run.readRecords(ctx, read, func(index int, base record.Record, stored *peerpb.StoredRecord) (err error) {
		current := f.evaluateRecord(read.keys[index], &base, stored)
		if slices.Contains(current.matches[:], true) {
			if f.records[current.key] = current; holdsRecords {
				current.isHeld = true
				current.held, err = f.run.holdRecord(ctx, base, stored)
			}
		}
		return err
	})
}

// readPage returns the page with its records. It fuses the rankings again after each read, which may find new versions.
func (f *fusion) readPage(ctx context.Context) ([]*fusedRecord, error) {
	for {
		selected := f.selectPage()
		for _, known := range f.records {
			if known.isHeld && !known.isSelected {
				f.run.releaseRecord(known.held)
				known.held, known.isHeld = heldRecord{}, false
			}
		}
		read := newDistanceRead(f.search, f.run.withEmbedding)
		for _, known := range selected {
			if !known.isHeld {
				read.keys = append(read.keys, known.key)
			}
		}
		if len(read.keys) == 0 {
			return selected, nil
		}
		if err := f.readRecords(ctx, read, true); err != nil {
			return nil, err
		}
	}
}

func newFusedPage(search *request.Search, selected []*fusedRecord) searchPage {
	page := searchPage{search: search, distances: make([]*float32, len(selected))}
	for i, fused := range selected {
		found := hit{rank: rank{Position: record.Position{Key: fused.key}, group: fused.group}, heldRecord: fused.held}
		page.hits, page.scores = append(page.hits, found), append(page.scores, fused.score)
		if fused.isRanked[vectorIndex] {
			page.distances[i] = new(fused.vectorDistance)
		}
	}
	return page
}
