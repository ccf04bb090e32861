package statemachine

import (
	"math/rand/v2"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	retentionMillis = uint64(lagboundv1.KeyRetention / time.Millisecond)
	// unseededRetentionMillis applies until a shard has a seed. It is also the length of a generation
	// for entries of version 1.
	unseededRetentionMillis = uint64(11 * time.Minute / time.Millisecond)
	// generationMillis trades the time that expired results stay on disk against lookups,
	// of which a write makes one in each generation.
	generationMillis = unseededRetentionMillis / 5

	// The Number of a generation is the shard's seed, followed by a counter of counterBits.
	counterBits = 28
	maxSeed     = 1<<(63-counterBits) - 1
)

// NewResultSeed returns a random Header.ResultSeed, or 0 if the shard has a seed.
func NewResultSeed(state *store.ShardState) uint64 {
	if getSeed(getOpenGeneration(state)) != 0 {
		return 0
	}
	return 1 + rand.Uint64N(maxSeed)
}

// getSeed returns the seed of a generation of results in the compact form, and 0 for one of the earlier forms.
// A shard's seed never changes, and the halves of a split keep it.
func getSeed(generation store.Generation) uint64 { return generation.Number >> counterBits }

// setsSeed reports whether the entry is the shard's first of Version4 from a leader.
func (t *transaction) setsSeed() bool {
	return t.header.ResultSeed != 0 && getSeed(getOpenGeneration(t.state)) == 0
}

// advanceClock adds the entry's elapsed time, and opens and expires generations.
// Time counts only between entries of one leader, so the clock may run slow but
// never fast.
func (t *transaction) advanceClock() {
	state := t.state
	if t.header.Term == state.ClockTerm {
		state.ClockMillis += t.header.ElapsedMillis
	}
	state.ClockTerm = t.header.Term
	if t.setsSeed() {
		openGeneration(state)
		state.Generations[len(state.Generations)-1].Number |= t.header.ResultSeed << counterBits
	}
	lengthMillis, keptMillis := generationMillis, retentionMillis
	if getSeed(getOpenGeneration(state)) == 0 {
		keptMillis = unseededRetentionMillis
	}
	if t.header.Version < 2 {
		lengthMillis = unseededRetentionMillis
	}
	if state.ClockMillis-getOpenGeneration(state).OpenedAtMillis >= lengthMillis {
		openGeneration(state)
	}
	for len(state.Generations) > 1 && state.ClockMillis-state.Generations[1].OpenedAtMillis >= keptMillis {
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
