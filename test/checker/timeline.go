package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// timeline bounds the states that one id can have had in any interval. It may
// include a state that never occurred, but omits none that did.
type timeline struct {
	versions []version
	// acknowledgments maps the version of each acknowledged change to its result.
	acknowledgments map[uint64]*Attempt
}

// version is the initial absence or an acknowledged change, with the states that
// can have followed it before the next acknowledged change.
type version struct {
	number uint64
	start  time.Duration
	// supersededAt is the first acknowledgment of a higher version.
	supersededAt time.Duration
	// earliestStart is the lowest start of this and all higher versions.
	earliestStart time.Duration
	states        []possibleState
}

// possibleState cannot have been current before start or after end.
type possibleState struct {
	exists     bool
	content    Content
	start, end time.Duration
	// incrementCount counts the increments with unknown outcomes since the acknowledged change.
	incrementCount int
}

func (k *keyHistory) buildTimeline() {
	var changes, unknown []*Write
	k.acknowledgments = map[uint64]*Attempt{}
	for _, write := range k.writes {
		if result := write.GetAcknowledgment(); result != nil && write.isChange(result) {
			changes = append(changes, write)
			k.acknowledgments[result.Version] = result
		} else if write.IsUnknown() {
			unknown = append(unknown, write)
		}
	}
	slices.SortFunc(changes, func(a, b *Write) int {
		return cmp.Compare(a.GetAcknowledgment().Version, b.GetAcknowledgment().Version)
	})
	k.versions = []version{{states: []possibleState{{end: never}}}}
	k.versions[0].addUnacknowledgedStates(k.id, unknown, k.purges, never)
	for _, write := range changes {
		result := write.GetAcknowledgment()
		next := version{number: result.Version, start: write.getEarliestEffect()}
		for _, previous := range k.versions[len(k.versions)-1].states {
			if previous.start <= result.End {
				previous.start, previous.incrementCount = next.start, 0
				next.addSuccessor(previous, write)
			}
		}
		next.addUnacknowledgedStates(k.id, unknown, k.purges, result.End)
		k.versions = append(k.versions, next)
	}
	supersededAt, earliestStart := never, never
	for i := len(k.versions) - 1; i >= 0; i-- {
		earliestStart = min(earliestStart, k.versions[i].start)
		k.versions[i].supersededAt, k.versions[i].earliestStart = supersededAt, earliestStart
		if i > 0 {
			supersededAt = min(supersededAt, changes[i-1].GetAcknowledgment().End)
		}
	}
}

// addSuccessor adds the state after write is applied to previous, if it can be.
func (v *version) addSuccessor(previous possibleState, write *Write) {
	if write.requiresRecord() && !previous.exists {
		return
	}
	next := register{content: previous.content}.store(write)
	if result := write.GetAcknowledgment(); write.Increment != 0 && result != nil {
		next.content.Price = result.Price
	} else if write.Increment != 0 {
		previous.incrementCount++
	}
	v.addState(possibleState{
		exists: next.exists, content: next.content, start: max(previous.start, write.getEarliestEffect()), end: never,
		incrementCount: previous.incrementCount,
	})
}

func (v *version) addState(state possibleState) {
	if !slices.ContainsFunc(v.states, func(other possibleState) bool {
		return other.exists == state.exists && other.content == state.content && other.start <= state.start &&
			other.end >= state.end &&
			other.incrementCount <= state.incrementCount
	}) {
		v.states = append(v.states, state)
	}
}

// addUnacknowledgedStates closes the states under the writes with unknown outcomes
// and the purges, none of which has a known position among the versions.
func (v *version) addUnacknowledgedStates(id string, unknown []*Write, purges []*Purge, acknowledgedAt time.Duration) {
	acknowledgedCount, incrementCount := len(v.states), 0
	for _, write := range unknown {
		if write.Increment != 0 {
			incrementCount++
		}
	}
	for i := 0; i < len(v.states); i++ { //nolint:intrange // The loop appends to v.states.
		state := v.states[i]
		for _, purge := range purges {
			if state.exists && purge.Filter.Matches(id, &state.content) && state.start <= purge.getEnd() {
				if i < acknowledgedCount && acknowledgedAt < purge.Start {
					v.states[i].end = min(v.states[i].end, purge.getEnd())
				}
				v.addState(possibleState{start: max(state.start, purge.Start), end: never})
			}
		}
		for _, write := range unknown {
			// Other writes have the same effect when they are repeated, so only increments need a limit.
			if write.Increment != 0 && state.incrementCount == incrementCount {
				continue
			}
			if write.IfVersion == nil || *write.IfVersion == 0 || *write.IfVersion >= v.number {
				v.addSuccessor(state, write)
			}
		}
	}
}

// visitStates calls visit for each state that can have been current between start
// and end, until it returns false. It reports whether every call returned true.
func (t *timeline) visitStates(start, end time.Duration, visit func(*possibleState) bool) bool {
	first := sort.Search(len(t.versions), func(i int) bool { return t.versions[i].supersededAt >= start })
	for i := first; i < len(t.versions) && t.versions[i].earliestStart <= end; i++ {
		for j := range t.versions[i].states {
			if state := &t.versions[i].states[j]; state.start <= end && state.end >= start && !visit(state) {
				return false
			}
		}
	}
	return true
}

// alwaysHolds reports whether the record certainly existed and met predicate from start to end.
func (t *timeline) alwaysHolds(start, end time.Duration, predicate func(*Content) bool) bool {
	return t.visitStates(start, end, func(state *possibleState) bool { return state.exists && predicate(&state.content) })
}

// mayHold reports whether the record can have met predicate at some time from start to end.
func (t *timeline) mayHold(start, end time.Duration, predicate func(*Content) bool) bool {
	return !t.visitStates(start, end, func(state *possibleState) bool { return !state.exists || !predicate(&state.content) })
}

// isUnchanged reports whether the id certainly had one state from start to end.
func (t *timeline) isUnchanged(start, end time.Duration) bool {
	stateCount := 0
	return t.visitStates(start, end, func(*possibleState) bool {
		stateCount++
		return stateCount == 1
	})
}
