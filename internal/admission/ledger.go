package admission

import (
	"slices"
	"sort"
)

// marksPerWindow makes a burst release its work window gradually, so that the index is never idle.
const marksPerWindow = 32

// ledger counts the admitted charges that a replica's windows may not reflect.
// A replica measures its disk after its index position, so its windows reflect all
// that was applied up to its indexed weight.
type ledger struct {
	// Both are cumulative. reported is that of the last mark that was discarded.
	admitted, reported Cost
	// marks starts after the lowest indexed weight. It has at most one element for each update,
	// and marksPerWindow for each work window.
	marks []ledgerMark
}

// ledgerMark holds the shard's weight and the cumulative charge of the completed requests at one moment.
// It omits pending requests, because their weight is known only once they are applied.
type ledgerMark struct {
	weight    uint64
	completed Cost
}

// findReported returns the number of marks up to indexedWeight, and the charge of the last.
func (l *ledger) findReported(indexedWeight uint64) (count int, reported Cost) {
	count = sort.Search(len(l.marks), func(i int) bool { return l.marks[i].weight > indexedWeight })
	if count == 0 {
		return 0, l.reported
	}
	return count, l.marks[count-1].completed
}

func (l *ledger) getUnreported(indexedWeight uint64) Cost {
	_, reported := l.findReported(indexedWeight)
	return l.admitted.Subtract(reported)
}

// charge adds an admitted request.
func (l *ledger) charge(leader LeaderState, request Request, serving []Report) {
	completed, marked := l.admitted.Subtract(leader.Pending), l.reported
	if len(l.marks) > 0 {
		marked = l.marks[len(l.marks)-1].completed
	}
	if len(serving) > 0 && completed.Subtract(marked).Work.computeUsage(serving[0].WorkWindow)*marksPerWindow >= 1 {
		l.marks = append(l.marks, ledgerMark{leader.AppliedWeight, completed})
	}
	l.admitted = l.admitted.Add(request.Cost)
}

func (l *ledger) update(leader LeaderState, serving []Report) {
	completed := l.admitted.Subtract(leader.Pending)
	if len(l.marks) == 0 || l.marks[len(l.marks)-1].completed != completed {
		l.marks = append(l.marks, ledgerMark{leader.AppliedWeight, completed})
	}
	indexedWeight := leader.AppliedWeight
	for _, report := range serving {
		indexedWeight = min(indexedWeight, report.IndexedWeight)
	}
	count, reported := l.findReported(indexedWeight)
	l.reported, l.marks = reported, slices.Delete(l.marks, 0, count)
}
