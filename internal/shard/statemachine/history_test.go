package statemachine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func (s *testShard) writeVersion4(operations ...record.Operation) statemachine.Result {
	return s.apply(machinetest.NewVersion4Write(s.t, "key", operations...))
}

// runWithEmptyAndFullValue also runs test when each result of the key is a value of its own,
// and in the forms of a shard with and without a seed.
func runWithEmptyAndFullValue(t *testing.T, test func(*testing.T, *testShard)) {
	for _, variant := range []struct{ batchCount, seed uint64 }{{0, 0}, {2, 0}, {0, 7}, {3, 7}} {
		t.Run(fmt.Sprint(variant.batchCount, " earlier batches, seed ", variant.seed), func(t *testing.T) {
			s := newTestShard(t)
			s.header.ResultSeed = variant.seed
			for batchIndex := range variant.batchCount {
				operations := make([]record.Operation, record.MaxBatchSize)
				for i := range operations {
					operations[i] = newDelete(fmt.Sprint(batchIndex, "-", i))
				}
				require.Empty(t, s.writeVersion4(operations...).Errors)
			}
			test(t, s)
		})
	}
}

func TestRetryTellsIDsWithOneHashApart(t *testing.T) {
	first := newPriceOperation(record.Put, "akgmclolckgkmilj", 1)
	second := newPriceOperation(record.Put, "egggfgjeahihbeen", 2)
	require.Equal(t, first.Key.Hash(), second.Key.Hash())
	runWithEmptyAndFullValue(t, func(t *testing.T, s *testShard) {
		expected := s.writeVersion4(first, second)
		require.Empty(t, expected.Errors)
		require.Equal(t, expected, s.writeVersion4(first, second))
	})
}

func TestReusedKeyAppliesNoOtherOperationOnAnID(t *testing.T) {
	const invalid = apierror.InvalidArgument
	runWithEmptyAndFullValue(t, func(t *testing.T, s *testShard) {
		put := newPriceOperation(record.Put, "a", 1)
		require.Empty(t, s.writeVersion4(put).Errors)
		patches := []record.Operation{newPriceOperation(record.Patch, "b", 1), newPriceOperation(record.Patch, "b", 2)}
		require.Len(t, s.writeVersion4(patches...).Errors, 2)
		version := s.write("", newPriceOperation(record.Put, "b", 0)).Versions[0]

		require.Equal(t, map[int]apierror.Code{1: invalid, 2: invalid}, listErrorCodes(s.writeVersion4(put, newDelete("a"), put)))
		require.Equal(t, map[int]apierror.Code{0: invalid}, listErrorCodes(s.writeVersion4(newDelete("b"))))
		require.Equal(t, version, s.state.Version)
		require.Equal(t, map[int]apierror.Code{1: invalid}, listErrorCodes(s.writeVersion4(patches[0], newDelete("b"))))
		for range 2 {
			require.Equal(t, []uint64{version + 1, version + 2}, s.writeVersion4(patches...).Versions)
		}
	})
}

func TestRetryFindsResultsInEitherForm(t *testing.T) {
	runWithEmptyAndFullValue(t, func(t *testing.T, s *testShard) {
		operations := []record.Operation{newDelete("a"), newDelete("b"), newDelete("c"), newDelete("d")}
		s.write("key", operations[:1]...)
		s.writeVersion4(operations[:2]...)
		s.write("key", operations[:3]...)
		expected := s.writeVersion4(operations...)
		require.Equal(t, expected.Versions[0]+3, s.state.Version)
		require.Equal(t, expected, s.write("key", operations...))
	})
}

func TestResultLastsTenMinutesFromTheLastSuccessfulAttempt(t *testing.T) {
	runWithEmptyAndFullValue(t, func(t *testing.T, s *testShard) {
		put := newPriceOperation(record.Put, "a", 1)
		expected := s.writeVersion4(put)
		s.header.ElapsedMillis = 5 * minuteMillis
		for round := range 4 {
			s.writeVersion4(newDelete(fmt.Sprint(round)))
			require.Equal(t, expected, s.writeVersion4(put))
		}
	})
}

func TestWriteThatIsLoggedInALaterTermIsRefused(t *testing.T) {
	s := newTestShard(t)
	data := statemachine.EncodeEntry(s.header, []statemachine.Command{machinetest.NewVersion4Write(t, "key", newDelete("a"))})
	results, err := s.machine.Apply([]statemachine.Entry{{Index: 1, Term: s.header.Term + 2, Data: data}}, nil)
	require.NoError(t, err)
	require.Equal(t, map[int]apierror.Code{0: apierror.Unavailable}, listErrorCodes(results[0][0]))
	require.Zero(t, s.state.Version)
}

// The files of 0.3.0 hold no stamps, so only a replayed write reveals saved results that are newer than the records.
func TestSavedResultAboveTheShardsVersionIsMixedFiles(t *testing.T) {
	s := newTestShard(t)
	earlierState, operation := s.state.Clone(), newPriceOperation(record.Put, "a", 1)
	require.Empty(t, s.write("key", operation).Errors)

	s = openTestShard(t, s.store, earlierState)
	commands := []statemachine.Command{machinetest.NewWrite(t, "key", operation)}
	entry := statemachine.Entry{Index: earlierState.AppliedIndex + 1, Data: statemachine.EncodeEntry(s.header, commands)}
	_, err := s.machine.Apply([]statemachine.Entry{entry}, nil)
	require.ErrorIs(t, err, safefile.ErrMixedFiles)
}
