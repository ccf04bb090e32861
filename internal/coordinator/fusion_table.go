package coordinator

import (
	"cmp"
	"iter"
	"slices"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// A record scores 1 / (fusionConstant + rank) in each ranking.
	fusionConstant = 60
	// fusedRecordBytes estimates a record of a fusionTable, with its references.
	fusedRecordBytes = int(unsafe.Sizeof(fusedRecord{})) + seenKeyBytes + 16
	// A table with maxObservedCount records takes no further ones that are beyond the end of the text ranking.
	maxObservedCount = 4 * maxFusionDepth
)

// The indexes of the rankings of a hybrid search.
const (
	textIndex = iota
	vectorIndex
	rankingCount
)

// fusedRecord is one version of a record.
type fusedRecord struct {
	key     record.Key
	version uint64
	group   record.Group
	// distances has the distance of its rank in each ranking that it matches.
	distances      [rankingCount]float64
	matches        [rankingCount]bool
	vectorDistance float32
	// isEvaluated says that it was evaluated in both rankings. isHeld implies that, and fixes the version.
	isEvaluated, isHeld bool
	held                heldRecord

	// selectPage sets these.
	score      float64
	isRanked   [rankingCount]bool
	isSelected bool
}

// fusedRanking is one order of a hybrid search.
type fusedRanking struct {
	ranking
	// last is the worst rank of the ranking, unless that is unbounded. Records beyond it may have better ones before them
	// that are not known. It is nil until the first hits.
	last        *rank
	isUnbounded bool
	// isComplete says that every match was a hit.
	isComplete bool
}

// extendTo takes the page of window.
func (r *fusedRanking) extendTo(hits []hit, window *request.Search) {
	if len(hits) < window.K {
		r.isUnbounded, r.isComplete = true, window.Cursor == nil
	} else if last := hits[len(hits)-1].rank; r.last == nil || compareDistances(last, *r.last) > 0 {
		r.last = &last
	}
}

func (r *fusedRanking) includes(key record.Key, distance float64) bool {
	return r.isUnbounded || r.last != nil && cmp.Or(cmp.Compare(distance, r.last.distance), key.Compare(r.last.Key)) <= 0
}

// fusionTable holds one version of each record that a hybrid search knows, and derives both rankings from those.
// So a record's score, distance and contents are those of one version. It does no I/O.
type fusionTable struct {
	search   *request.Search
	text     *textSession
	rankings [rankingCount]fusedRanking
	records  map[record.Key]*fusedRecord
	// depth bounds the length of each ranking, unless isContinued.
	depth       int
	isContinued bool
}

func newFusionTable(search *request.Search, text *textSession, depth int) fusionTable {
	return fusionTable{
		search: search, text: text, depth: depth, records: make(map[record.Key]*fusedRecord, 2*depth),
		rankings: [...]fusedRanking{
			textIndex: {ranking: textRanking{search, text}}, vectorIndex: {ranking: newSearchRanking(search)},
		},
	}
}

// isTruncated reports whether a ranking may have further matches.
func (t *fusionTable) isTruncated() bool {
	return !t.rankings[textIndex].isComplete || !t.rankings[vectorIndex].isComplete
}

// addHit takes a hit of the ranking with the index i. It reports whether that has replaced another version.
func (t *fusionTable) addHit(i int, found hit) (isReplaced bool) {
	known := t.records[found.Key]
	if known != nil && known.isHeld {
		return false
	}
	if isReplaced = known != nil && known.version != found.version; known == nil || isReplaced {
		known = &fusedRecord{key: found.Key, version: found.version, group: found.group}
		t.records[found.Key] = known
	}
	if known.matches[i], known.distances[i] = true, found.distance; i == vectorIndex {
		known.vectorDistance = found.vectorDistance
	}
	return isReplaced
}

// evaluateRecord takes a result of newDistanceRead.
func (t *fusionTable) evaluateRecord(key record.Key, base *record.Record, stored *peerpb.StoredRecord) *fusedRecord {
	current := &fusedRecord{
		key: key, version: base.Version, group: t.search.Grouping.FindGroup(base.Fields), isEvaluated: true,
		vectorDistance: vector.RoundDistance(stored.PreciseDistance),
	}
	if !t.text.matchesFilter(t.search.TextFilter, base) {
		return current
	}
	for i := range t.rankings {
		ranked, matches := t.rankings[i].rankRecord(key, *base, stored)
		current.distances[i], current.matches[i] = ranked.distance, matches
	}
	current.matches[vectorIndex] = current.matches[vectorIndex] && current.vectorDistance <= t.search.MaxDistance
	return current
}

// observeRecord takes a candidate of the vector ranking. It keeps one that is known or matches the text, and leaves the
// others to addHit.
func (t *fusionTable) observeRecord(key record.Key, base *record.Record, stored *peerpb.StoredRecord) {
	known := t.records[key]
	if known != nil && known.isHeld {
		return
	}
	current := t.evaluateRecord(key, base, stored)
	if known != nil || current.matches[textIndex] &&
		(len(t.records) < maxObservedCount || t.rankings[textIndex].includes(key, current.distances[textIndex])) {
		t.records[key] = current
	}
}

// fuseRankings returns the records of both rankings, by descending score.
func (t *fusionTable) fuseRankings() (fused []*fusedRecord) {
	for _, known := range t.records {
		known.score, known.isRanked, known.isSelected = 0, [rankingCount]bool{}, false
	}
	var tails [rankingCount][]*fusedRecord
	for i := range t.rankings {
		members := t.sortMembers(i)
		length := min(len(members), t.depth)
		fused, tails[i] = addRanks(fused, i, members[:length], 1), members[length:]
	}
	if sortByScore(fused); !t.isContinued {
		return fused
	}
	// Beyond the depth, a ranking has only what its continued scan selects. The table also has records that the scans
	// have read by chance, which differ between equal requests.
	rest := t.search.SkipRecords(iterateGroups(selectRecords(fused, t.search)))
	for i, tail := range tails {
		fused = addRanks(fused, i, selectRecords(tail, rest), t.depth+1)
	}
	sortByScore(fused)
	return fused
}

// sortMembers returns the records of the ranking with the index i, best first.
func (t *fusionTable) sortMembers(i int) []*fusedRecord {
	members := make([]*fusedRecord, 0, len(t.records))
	for key, known := range t.records {
		if known.matches[i] && t.rankings[i].includes(key, known.distances[i]) {
			members = append(members, known)
		}
	}
	slices.SortFunc(members, func(a, b *fusedRecord) int { return compareFused(a.distances[i], b.distances[i], a, b) })
	return members
}

// addRanks numbers members from firstRank in the ranking with the index i, and appends those that fused lacks.
func addRanks(fused []*fusedRecord, i int, members []*fusedRecord, firstRank int) []*fusedRecord {
	for index, member := range members {
		if member.score == 0 {
			fused = append(fused, member)
		}
		member.isRanked[i], member.score = true, member.score+1/float64(fusionConstant+firstRank+index)
	}
	return fused
}

func sortByScore(fused []*fusedRecord) {
	slices.SortFunc(fused, func(a, b *fusedRecord) int { return compareFused(b.score, a.score, a, b) })
}

// compareFused compares first with second, and then the key of a with that of b.
func compareFused(first, second float64, a, b *fusedRecord) int {
	if first != second {
		return cmp.Compare(first, second)
	}
	return a.key.Compare(b.key)
}

// selectPage returns the page of the search, and marks its records.
func (t *fusionTable) selectPage() []*fusedRecord {
	selected := selectRecords(t.fuseRankings(), t.search)
	for _, known := range selected {
		known.isSelected = true
	}
	return selected
}

// selectRecords returns the first search.K candidates that neither an earlier page nor the limit of their group excludes.
func selectRecords(candidates []*fusedRecord, search *request.Search) (selected []*fusedRecord) {
	groupCounts := map[record.Group]int{}
	for _, candidate := range candidates {
		group := candidate.group
		isGroupFull := group != record.NoGroup && search.Cursor.GetGroupCount(group)+groupCounts[group] >= search.Grouping.Limit
		if len(selected) < search.K && !isGroupFull && !search.Cursor.Excludes(candidate.key, group) {
			selected = append(selected, candidate)
			groupCounts[group]++
		}
	}
	return selected
}

func iterateGroups(records []*fusedRecord) iter.Seq2[record.Key, record.Group] {
	return func(yield func(record.Key, record.Group) bool) {
		for _, fused := range records {
			if !yield(fused.key, fused.group) {
				return
			}
		}
	}
}
