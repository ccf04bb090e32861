package rowtable

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// groupSelectorBytes covers a GroupSelector's buffers, and groupBytes its state for each group.
const groupSelectorBytes, groupBytes = 256 << 10, 128

// Grouping limits the candidates of a search that share a value. journal/groups.md explains the design.
type Grouping struct {
	record.Grouping
	// SpareLimit further candidates of each group are returned, in case the first are stale or misordered.
	// They do not count toward the search's limit.
	SpareLimit int
	// MaxCandidateCount bounds all candidates together.
	MaxCandidateCount int
}

// EstimateScratchBytes returns what g adds to a search for limit items of itemBytes each. g may be nil.
func (g *Grouping) EstimateScratchBytes(limit, itemBytes int) int {
	if g == nil {
		return 0
	}
	return groupSelectorBytes + limit*groupBytes + min(g.MaxCandidateCount, limit/max(1, g.Limit)*g.SpareLimit)*itemBytes
}

// GroupSelector applies a Grouping to the items of a TopN.
type GroupSelector[T any] struct {
	*Grouping
	// Reader returns the groups of rows.
	Reader *fieldindex.GroupReader
	// LastItems has the last item of each full group, which has all of its spares. CountedItems has, in order, the
	// results that are not spares. Both are as of the last TopN.Compact.
	LastItems    map[record.Group]T
	CountedItems []T

	getGroup    func(T) record.Group
	resultLimit int
	// maxGroupCount is the filter's bound on the groups of the matches.
	maxGroupCount int
	counts        map[record.Group]int
}

// NewGroupSelector makes results apply grouping. It runs under the lock, and every item of results matches filter.
func NewGroupSelector[T any](
	r *Reader, filter record.Filter, grouping *Grouping, results *TopN[T], getGroup func(T) record.Group,
) (*GroupSelector[T], error) {
	if grouping.Limit < 1 || grouping.SpareLimit < 0 || results.After != nil {
		return nil, fmt.Errorf("grouping is %+v, expected a limit of at least 1, a spare limit of at least 0, and no After",
			*grouping)
	}
	reader, err := r.Matcher.NewGroupReader(grouping.Field, grouping.Seed)
	if err != nil {
		return nil, err
	}
	g := &GroupSelector[T]{
		Grouping: grouping, Reader: reader, LastItems: map[record.Group]T{}, getGroup: getGroup,
		resultLimit: results.Limit, maxGroupCount: math.MaxInt, counts: make(map[record.Group]int, results.Limit),
	}
	for i := range filter {
		if condition := &filter[i]; condition.Field == grouping.Field && condition.HasIn {
			g.maxGroupCount = min(g.maxGroupCount, len(condition.In))
		}
	}
	// A row that changes its group stays in both, so a group that has rejected a row remains full.
	getKey := results.GetKey
	results.SelectItems, results.GetKey = g.selectItems, func(item T) record.Key {
		key := getKey(item)
		binary.BigEndian.PutUint64(key[:], key.Hash()^uint64(getGroup(item)))
		return key
	}
	return g, nil
}

// selectItems is TopN.SelectItems.
func (g *GroupSelector[T]) selectItems(items []T) (_ []T, isFull bool) {
	clear(g.counts)
	clear(g.LastItems)
	kept := items[:0]
	// Once every possible group is full, no further row is a result.
	maxGroupCount := max(1, min(g.maxGroupCount, g.Reader.GetMaxGroupCount()))
	g.CountedItems = g.CountedItems[:0]
	for _, item := range items {
		count := 1
		if group := g.getGroup(item); group != record.NoGroup {
			count += g.counts[group]
			g.counts[group] = count
			if count == g.Limit+g.SpareLimit {
				g.LastItems[group] = item
			}
		}
		if count <= g.Limit {
			g.CountedItems = append(g.CountedItems, item)
		}
		if count <= g.Limit+g.SpareLimit {
			kept = append(kept, item)
		}
		if len(g.CountedItems) == g.resultLimit || len(kept) == g.MaxCandidateCount || len(g.LastItems) == maxGroupCount {
			return kept, true
		}
	}
	return kept, false
}
