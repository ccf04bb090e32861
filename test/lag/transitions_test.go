package lag

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// transition is a sequence of phases whose last takes the index many times longer than the rates of the earlier ones
// predict. Random phases rarely form one, because it also needs a certain schema.
type transition struct {
	name string
	// adjustWorkload sets what the transition needs. The seed decides the rest.
	adjustWorkload func(w *workload, random *rand.Rand)
	phases         []phase
}

var transitions = []transition{{
	name: "costly embeddings",
	adjustWorkload: func(w *workload, random *rand.Rand) {
		w.dimensions, w.listCount = chooseValue(random, 1536, 4096), 0
	},
	phases: []phase{{lowRankEmbeddings, 4, 100, 3}, {offsetEmbeddings, 8, 999, 3}},
}, {
	name: "costly embeddings after a light load",
	adjustWorkload: func(w *workload, random *rand.Rand) {
		w.dimensions, w.listCount, w.metric = chooseValue(random, 768, 1536), 0, "dot"
	},
	phases: []phase{{lowRankEmbeddings, 1, 10, 3}, {offsetEmbeddings, 16, 100, 3}},
}, {
	name: "embeddings after price patches",
	adjustWorkload: func(w *workload, random *rand.Rand) {
		w.dimensions, w.listCount = chooseValue(random, 768, 1536), 0
	},
	phases: []phase{{putsOfFields, 4, 999, 3}, {pricePatches, 4, 999, 3}, {outlierEmbeddings, 8, 999, 3}},
}, {
	name: "new long keywords",
	adjustWorkload: func(w *workload, _ *rand.Rand) {
		w.listCount, w.listLength, w.keywordBytes = 1, 64, 256
	},
	phases: []phase{{putsOfFields, 4, 100, 3}, {putsOfFields, 8, 100, 10_000_000}},
}, {
	name: "long keywords with a common prefix",
	adjustWorkload: func(w *workload, _ *rand.Rand) {
		w.listCount, w.listLength, w.keywordBytes = 1, 64, 256
	},
	phases: []phase{{unrelatedKeywords, 1, 1, 10_000_000}, {putsOfFields, 8, 30, 10_000_000}},
}, {
	name: "new short keywords",
	adjustWorkload: func(w *workload, _ *rand.Rand) {
		w.listCount, w.listLength, w.keywordBytes = 15, 64, 18
	},
	phases: []phase{{putsOfFields, 1, 1, 3}, {putsOfFields, 8, 30, 10_000_000}},
}, {
	name: "deletes of wide records",
	adjustWorkload: func(w *workload, random *rand.Rand) {
		w.listCount, w.listLength, w.keywordBytes = chooseValue(random, 15, 30), 64, 8
	},
	phases: []phase{
		{putsOfFields, 8, 100, 1000}, {putsOfFields, 8, 100, 1000}, {pricePatches, 8, 999, 3}, {deletes, 16, 999, 3},
	},
}, {
	name: "costly embeddings that a leader takes for plain ones",
	adjustWorkload: func(w *workload, random *rand.Rand) {
		w.dimensions, w.listCount = chooseValue(random, 64, 768, 1536), 0
	},
	phases: []phase{{lowRankEmbeddings, 4, 100, 3}, {groupedEmbeddings, 16, 999, 3}, {putsOfEmbeddings, 16, 999, 3}},
}}

func TestCostlyWritesAfterCheapOnes(t *testing.T) {
	seeds.RunSubtests(t, func(t *testing.T, seed uint64) {
		for i, current := range transitions {
			t.Run(current.name, func(t *testing.T) {
				r := newRun(t, rand.New(rand.NewPCG(seed, uint64(i+1))))
				// A full node would refuse the burst, and many index workers would keep up with it.
				r.workload.memoryMiB, r.workload.idCount, r.workload.keywordCount = 512, 200_000, 1
				r.nodeEnvironment = []string{fmt.Sprint("GOMAXPROCS=", chooseValue(r.random, 2, 3))}
				current.adjustWorkload(&r.workload, r.random)
				r.runAndCheckPhases(slices.Values(current.phases), longPhaseDuration)
			})
		}
	})
}
