package statemachine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// newSeededShard returns a shard whose next entry has the seed that a leader would propose.
func newSeededShard(t *testing.T) *testShard {
	s := newTestShard(t)
	s.header.ResultSeed = statemachine.NewResultSeed(s.state)
	return s
}

// A call that is repeated after 10 minutes may retry for 5 more, and its last attempt may be in flight for 45 s.
func TestResultOutlastsTheRetriesOfARepeatedCall(t *testing.T) {
	const stepMillis, keptStepCount, expiredStepCount = 15_000, 63, 74
	s := newSeededShard(t)
	write := func(name string, step int) uint64 {
		return s.apply(machinetest.NewVersion4Write(t, fmt.Sprint(name, step), newDelete("a"))).Versions[0]
	}
	var versions []uint64
	for step := range 120 {
		s.header.ElapsedMillis = stepMillis
		versions = append(versions, write("kept", step))
		s.header.ElapsedMillis = 0
		write("expired", step)
		if first := step - keptStepCount; first >= 0 {
			require.Equal(t, versions[first], write("kept", first))
		}
		if first := step - expiredStepCount; first >= 0 {
			require.Greater(t, write("expired", first), versions[step])
		}
	}
}

func TestBatchedResultTakesElevenBytes(t *testing.T) {
	s := newSeededShard(t)
	operations := make([]record.Operation, record.MaxBatchSize)
	for i := range operations {
		operations[i] = newPriceOperation(record.Put, fmt.Sprint(i/2), 1)
	}
	require.Empty(t, s.writeVersion4(operations...).Errors)
	require.Zero(t, statemachine.NewResultSeed(s.state))
	require.NoError(t, s.store.WithView(func(view *store.View) error {
		value, err := view.GetResults(s.state.Generations[len(s.state.Generations)-1], record.NewKey("key"))
		require.InDelta(t, 11*len(operations), len(value), 8)
		return err
	}))
}

// The earlier forms hold whole keys. A shard that gets a seed at any point, and others later, must answer alike.
func TestSeedChangesNoResult(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		unseeded, seeded := newTestShard(t), newTestShard(t)
		var writes []*statemachine.Write
		firstSeededStep := random.IntN(60)
		for step := range 120 {
			operations := make([]record.Operation, 1+random.IntN(5))
			for i := range operations {
				id := fmt.Sprint(random.IntN(6))
				operations[i] = []record.Operation{
					newDelete(id), newPriceOperation(record.Put, id, 1), newPriceOperation(record.Patch, id, 2),
				}[random.IntN(3)]
			}
			newWrite := machinetest.NewVersion4Write
			if random.IntN(5) == 0 {
				newWrite = machinetest.NewWrite
			}
			writes = append(writes, newWrite(t, fmt.Sprint(random.IntN(40)), operations...))
			unseeded.header.ElapsedMillis, seeded.header.ElapsedMillis = 5000, 5000
			if step == firstSeededStep {
				// A late seed begins a branch. With this term, both shards begin the same one.
				unseeded.header.Term += lineage.BranchTermGap
				seeded.header.Term += lineage.BranchTermGap
			}
			if step >= firstSeededStep {
				seeded.header.ResultSeed = uint64(step + 1)
			}
			write := writes[random.IntN(len(writes))]
			require.Equal(t, unseeded.apply(write), seeded.apply(write), "seed %d, step %d", seed, step)
		}
	}
}

func TestChildOfASplitFindsCompactResults(t *testing.T) {
	parent := newSeededShard(t)
	var upper []record.Operation
	for i := range 20 {
		if operation := newDelete(fmt.Sprint(i)); operation.Key.Hash() >= 1<<63 {
			upper = append(upper, operation)
		}
	}
	expected := parent.writeVersion4(upper...)
	parent.apply(&statemachine.Split{Range: record.FullRange, NewShardID: 2})
	child := openTestShard(t, parent.store, parent.child)
	child.header.ResultSeed = parent.header.ResultSeed/2 + 1
	require.Equal(t, expected, child.writeVersion4(upper...))
}

func TestEntryOfAnEarlierVersionHasNoSeed(t *testing.T) {
	commands := []statemachine.Command{machinetest.NewWrite(t, "key", newDelete("a"))}
	require.Equal(t, statemachine.EncodeEntry(statemachine.Header{Version: 3}, commands),
		statemachine.EncodeEntry(statemachine.Header{Version: 3, ResultSeed: 7}, commands))
}
