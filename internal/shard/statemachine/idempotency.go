package statemachine

import (
	"time"

	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// retentionMillis is the promised 10 minutes, plus a margin for a retry that
	// is in flight and for clock rates.
	retentionMillis = uint64(11 * time.Minute / time.Millisecond)
	// generationsPerRetention trades lookups against the time that results stay on
	// disk: a write looks in one more generation than this. It is 1 for entries of version 1.
	generationsPerRetention = 5
)

// advanceClock adds the entry's elapsed time, and opens and expires generations.
// Time counts only between entries of one leader, so the clock may run slow but
// never fast.
func (t *transaction) advanceClock() {
	state := t.state
	if t.header.Term == state.ClockTerm {
		state.ClockMillis += t.header.ElapsedMillis
	}
	state.ClockTerm = t.header.Term
	generationMillis := retentionMillis
	if t.header.Version >= 2 {
		generationMillis /= generationsPerRetention
	}
	if state.ClockMillis-getOpenGeneration(state).OpenedAtMillis >= generationMillis {
		openGeneration(state)
	}
	for len(state.Generations) > 1 && state.ClockMillis-state.Generations[1].OpenedAtMillis >= retentionMillis {
		state.Generations = state.Generations[1:]
	}
}

func getOpenGeneration(state *store.ShardState) store.Generation {
	return state.Generations[len(state.Generations)-1]
}

func openGeneration(state *store.ShardState) {
	next := store.Generation{ShardID: state.ID, Number: getOpenGeneration(state).Number + 1, OpenedAtMillis: state.ClockMillis}
	state.Generations = append(state.Generations, next)
}
