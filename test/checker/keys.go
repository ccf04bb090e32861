package checker

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	linearizationTimeout = time.Minute
	// contextStepCount is how many steps a report shows on each side of a failure.
	contextStepCount = 5
)

// keyHistory is the part of a history that concerns one id.
type keyHistory struct {
	id     string
	hash   uint64
	writes []*Write
	// purges are those that may have deleted the record.
	purges []*Purge
	// keyReads come from Read, and indexReads from queries and searches.
	keyReads, indexReads, snapshotReads []*step
	// feedChanges has the changes of each feed that was checked so far.
	feedChanges [][]Change
	timeline
}

func (a *analysis) groupByKey() {
	a.keys = map[string]*keyHistory{}
	getKey := func(id string) *keyHistory {
		if a.keys[id] == nil {
			a.keys[id] = &keyHistory{id: id, hash: HashID(id)}
		}
		return a.keys[id]
	}
	for _, write := range a.history.Writes {
		key := getKey(write.ID)
		key.writes = append(key.writes, write)
	}
	for _, read := range a.history.Reads {
		for i, record := range read.Records {
			key := getKey(record.ID)
			key.keyReads = append(key.keyReads, newObservation(read.Call, &read.Records[i]))
		}
	}
	for _, query := range a.history.Queries {
		if query.LikeID != "" {
			getKey(query.LikeID)
		}
		for _, page := range query.Pages {
			for i, record := range page.Records {
				key := getKey(record.ID)
				key.indexReads = append(key.indexReads, newObservation(page.Call, &page.Records[i]))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.keys)) {
		key := a.keys[id]
		a.sortedKeys = append(a.sortedKeys, key)
		for _, purge := range a.history.Purges {
			if purge.mayExist() && key.mayEverMatch(&purge.Filter) {
				key.purges = append(key.purges, purge)
			}
		}
	}
}

func newObservation(call Call, record *Record) *step {
	return &step{start: call.Start, end: call.End, node: call.Node, observed: record}
}

// mayEverMatch is a shortcut that keeps most purges out of most keys' histories.
func (k *keyHistory) mayEverMatch(filter *Filter) bool {
	return filter.ExpiresAt == 0 ||
		slices.ContainsFunc(k.writes, func(write *Write) bool { return write.Content.ExpiresAt == filter.ExpiresAt })
}

// listMutations returns the steps of the writes and purges. A write that every
// attempt refused has none, so any effect of it is a violation.
func (k *keyHistory) listMutations() []*step {
	var steps []*step
	for _, write := range k.writes {
		if result := write.GetAcknowledgment(); result != nil {
			steps = append(steps, &step{start: write.getEarliestEffect(), end: result.End, write: write, result: result})
		} else if write.IsUnknown() {
			steps = append(steps, &step{start: write.getEarliestEffect(), end: cmp.Or(write.JobDoneAt, never), write: write})
		}
		for i, attempt := range write.Attempts {
			isRefusedMarker := attempt.Code == CapacityExceeded && write.Kind == Delete && write.SourceVersion != 0
			if attempt.Code == NotFound || attempt.Code == VersionConflict || isRefusedMarker {
				// A retry may repeat the result of an earlier attempt.
				steps = append(steps, &step{start: write.Attempts[0].Start, end: attempt.End, write: write, result: &write.Attempts[i]})
			}
		}
	}
	for _, purge := range k.purges {
		if slices.ContainsFunc(k.purges, purge.isSubsumedBy) {
			continue
		}
		// A purge evaluates the record at least once, and may delete it again after each put or upsert.
		evaluation := &step{start: purge.Start, end: purge.getEnd(), purge: &purge.Filter, id: k.id}
		steps = append(steps, evaluation)
		for _, write := range k.writes {
			result := write.GetAcknowledgment()
			if write.CanCreate() && write.getEarliestEffect() < evaluation.end && (result == nil || result.End > evaluation.start) {
				steps = append(steps, evaluation)
			}
		}
	}
	return steps
}

// isSubsumedBy reports whether other permits every delete that p does, while p need not delete anything.
// Each such purge would double the orders that a linearization has to try.
func (p *Purge) isSubsumedBy(other *Purge) bool {
	return p.getEnd() == never && other.getEnd() == never && other.Start < p.Start &&
		reflect.DeepEqual(p.Filter, other.Filter)
}

// checkKey checks P1, and then P3: a record in the result of an index query was
// current at some time during the call, like the result of a key read.
func (a *analysis) checkKey(key *keyHistory) {
	steps := slices.Concat(key.listMutations(), key.keyReads)
	if failure := findRegisterFailure(steps); failure != "" {
		a.report(P1, "the writes and key reads of id %q %s", key.id, failure)
		return
	}
	if len(key.indexReads) > 0 {
		if failure := findRegisterFailure(append(steps, key.indexReads...)); failure != "" {
			a.report(P3, "the index results for id %q %s", key.id, failure)
		}
	}
	if len(key.snapshotReads) > 0 {
		if failure := findRegisterFailure(append(steps, key.snapshotReads...)); failure != "" {
			a.report(Backup, "the snapshots of id %q %s", key.id, failure)
		}
	}
}

// findRegisterFailure returns "" if steps are linearizable as operations on one register.
//
// A purge or an unknown write is possible in every state. If it has no end and no effect, it can be ordered after
// all steps that have an end, so the search tries it only there. Otherwise each such step would double the search.
func findRegisterFailure(steps []*step) string {
	type searchState struct {
		register
		// endedCount is the number of applied steps that have an end.
		endedCount int
	}
	totalEndedCount := 0
	for _, s := range steps {
		if s.end != never {
			totalEndedCount++
		}
	}
	return findLinearizationFailure(func(state searchState, s *step) (bool, searchState) {
		isPossible, next := state.apply(s)
		if s.end != never {
			return isPossible, searchState{next, state.endedCount + 1}
		}
		return isPossible && (next != state.register || state.endedCount == totalEndedCount), searchState{next, state.endedCount}
	}, steps)
}

// findLinearizationFailure returns "" if steps are linearizable under the specification apply.
func findLinearizationFailure[State comparable](apply func(State, *step) (bool, State), steps []*step) string {
	model := porcupine.Model{
		Init: func() any { return *new(State) },
		Step: func(state, input, _ any) (bool, any) { return apply(state.(State), input.(*step)) },
	}
	operations := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		operations[i] = porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.end)}
	}
	switch porcupine.CheckOperationsTimeout(model, operations, linearizationTimeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return fmt.Sprintf("could not be linearized within %s", linearizationTimeout)
	}
	_, info := porcupine.CheckOperationsVerbose(model, operations, linearizationTimeout)
	var longest []int
	for _, prefix := range slices.Concat(info.PartialLinearizations()...) {
		if len(prefix) > len(longest) {
			longest = prefix
		}
	}
	return describeFailure(steps, longest)
}

// describeFailure shows the end of the longest valid prefix, given as indexes of
// steps, and the remaining steps that end first.
func describeFailure(steps []*step, prefix []int) string {
	lines := []string{"are not linearizable. The longest valid order ends with:"}
	for _, index := range prefix[max(0, len(prefix)-contextStepCount):] {
		lines = append(lines, "  "+steps[index].String())
	}
	remaining := slices.Clone(steps)
	for _, index := range prefix {
		remaining[index] = nil
	}
	remaining = slices.DeleteFunc(remaining, func(s *step) bool { return s == nil })
	slices.SortFunc(remaining, func(a, b *step) int { return cmp.Compare(a.end, b.end) })
	lines = append(lines, "and cannot continue with:")
	for _, s := range remaining[:min(len(remaining), contextStepCount)] {
		lines = append(lines, "  "+s.String())
	}
	return strings.Join(lines, "\n")
}
