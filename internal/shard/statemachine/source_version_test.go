package statemachine_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/divergence"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func withSourceVersion(operation record.Operation, sourceVersion uint64) record.Operation {
	operation.SourceVersion = sourceVersion
	return operation
}

func newEvent(id string, sourceVersion uint64) record.Operation {
	return withSourceVersion(newPriceOperation(record.Put, id, int64(sourceVersion)), sourceVersion)
}

func newIncrement(id string, amount int64) record.Operation {
	operation := machinetest.NewOperation(record.Patch, id)
	operation.Upsert, operation.Increments = true, record.Fields{}.Append(0, record.NewInt64(amount))
	return operation
}

func newMarkerShard(t *testing.T) *testShard {
	s := newTestShard(t)
	s.header.ResultSeed, s.header.MarkerRetentionMillis = 1, 1000
	return s
}

// isApplied requires that operation succeeds.
func (s *testShard) isApplied(operation record.Operation) bool {
	result := s.write("", operation)
	require.Empty(s.t, result.Errors)
	return len(result.Details) == 0 || !result.Details[0].IsSkipped
}

func (s *testShard) addElapsedMillis(millis uint64) {
	s.header.ElapsedMillis = millis
	s.apply(&statemachine.Restore{})
	s.header.ElapsedMillis = 0
}

func TestAnyOrderOfEventsEndsInTheLastState(t *testing.T) {
	const idCount, eventsPerID = 200, 4
	s, random := newMarkerShard(t), rand.New(rand.NewPCG(1, 2))
	var events []record.Operation
	lastEvents := map[string]record.Operation{}
	for i := range idCount * eventsPerID {
		id := fmt.Sprint("m", i%idCount)
		event := newEvent(id, uint64(1+i))
		if random.IntN(3) == 0 {
			event = withSourceVersion(newDelete(id), uint64(1+i))
		}
		events, lastEvents[id] = append(events, event, event), event
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	for len(events) > 0 {
		count := min(1+random.IntN(100), len(events))
		require.Empty(t, s.write(fmt.Sprint(len(events)), events[:count]...).Errors)
		if events = events[count:]; random.IntN(4) == 0 {
			require.NoError(t, s.store.Flush())
		}
	}
	for id, last := range lastEvents {
		if stored, _ := s.read(id); last.Kind == record.Delete {
			require.Nil(t, stored, id)
		} else {
			require.Equal(t, last.Fields, stored.Fields, id)
			require.Equal(t, last.SourceVersion, stored.SourceVersion, id)
		}
	}
}

func TestSourceVersionPrecedesOtherChecks(t *testing.T) {
	s := newMarkerShard(t)
	s.write("", withSourceVersion(newDelete("absent"), 7), newEvent("present", 7))
	before := s.state
	s.header.DiskFull, s.header.RecordLimit = true, 0
	result := s.write("", withSourceVersion(newPriceOperation(record.Patch, "absent", 1), 7),
		newEvent("absent", 6), withIfVersion(newEvent("present", 6), 99))
	require.Empty(t, result.Errors)
	require.Equal(t, []uint64{0, 0, before.Version}, result.Versions)
	require.Equal(t, []bool{false, false, true}, result.Found)
	require.Len(t, result.Details, 3)
	require.Equal(t, before.Sequence, s.state.Sequence)

	result = s.write("", withSourceVersion(newDelete("other"), 1), withIfVersion(newEvent("present", 9), 99),
		withSourceVersion(newPriceOperation(record.Patch, "absent", 1), 9))
	expected := map[int]apierror.Code{0: apierror.CapacityExceeded, 1: apierror.VersionConflict, 2: apierror.NotFound}
	require.Equal(t, expected, listErrorCodes(result))
	s.header.DiskFull, s.header.RecordLimit = false, math.MaxUint64
	require.True(t, s.isApplied(newEvent("present", 8)), "a failed operation stores no source version")
	require.True(t, s.isApplied(newEvent("absent", 8)))
}

func TestWritesWithoutSourceVersionKeepIt(t *testing.T) {
	s := newMarkerShard(t)
	s.write("", newEvent("m", 7), newPriceOperation(record.Put, "m", 1), newDelete("m"), newDelete("m"))
	require.False(t, s.isApplied(newEvent("m", 7)))
	s.write("", newPriceOperation(record.Put, "m", 2))
	stored, _ := s.read("m")
	require.EqualValues(t, 7, stored.SourceVersion)
	filter := newPurgeFilter(t, record.Filter{{Field: 0, Lower: record.Bound{Value: record.NewInt64(0)}}})
	s.apply(&statemachine.Purge{ID: 1, Filter: filter, Keys: []record.Key{record.NewKey("m")}, Done: true})
	require.Zero(t, s.state.RecordCount)
	require.False(t, s.isApplied(newEvent("m", 7)))
}

func TestMarkersExpireByLoggedTime(t *testing.T) {
	s := newMarkerShard(t)
	s.write("", withSourceVersion(newDelete("early"), 7))
	s.addElapsedMillis(999)
	s.write("", withSourceVersion(newDelete("late"), 7))
	require.False(t, s.isApplied(newEvent("early", 1)))
	s.addElapsedMillis(1)
	require.True(t, s.isApplied(newEvent("early", 1)))
	require.False(t, s.isApplied(newEvent("late", 1)))
	s.write("", withSourceVersion(newDelete("late"), 8))
	require.Len(t, s.state.Markers.Generations, 2)
	s.addElapsedMillis(999)
	require.Len(t, s.state.Markers.Generations, 1)
	require.False(t, s.isApplied(newEvent("late", 8)))
	s.addElapsedMillis(1)
	require.Empty(t, s.state.Markers.Generations)
}

func TestMarkersCountInDigestAndChecksum(t *testing.T) {
	first, second := newMarkerShard(t), newMarkerShard(t)
	first.write("", withSourceVersion(newDelete("m"), 7))
	second.write("", withSourceVersion(newDelete("m"), 8))
	require.NotEqual(t, divergence.NewSample(first.store.GetDigest(1)).CountersHash,
		divergence.NewSample(second.store.GetDigest(1)).CountersHash)
	require.NotEqual(t, machinetest.ComputeChecksum(t, first.store, 1), machinetest.ComputeChecksum(t, second.store, 1))
}

func TestMarkersSurviveSplitsAndSnapshots(t *testing.T) {
	const idCount = 100
	parent, destination := newMarkerShard(t), newEmptyStore(t)
	for i := range idCount {
		parent.write("", withSourceVersion(newDelete(fmt.Sprint("m", i)), 7))
	}
	parent.apply(&statemachine.Split{Range: record.FullRange, NewShardID: 2})
	for _, half := range []*store.ShardState{parent.state, parent.child} {
		staged, err := destination.StageSnapshot(bytes.NewReader(encodeSnapshot(t, parent.store, half.ID)), acceptAll)
		require.NoError(t, err)
		require.NoError(t, staged.Install())
	}
	require.NoError(t, destination.DeleteGarbage(store.KeepAllChanges))
	markerCount := 0
	for _, half := range []*store.ShardState{parent.state, parent.child} {
		require.Equal(t, machinetest.ComputeChecksum(t, parent.store, half.ID),
			machinetest.ComputeChecksum(t, destination, half.ID))
		replica := openTestShard(t, destination, half)
		for i := range idCount {
			if event := newEvent(fmt.Sprint("m", i), 7); half.Range.Contains(event.Key.Hash()) {
				require.False(t, replica.isApplied(event))
				require.True(t, replica.isApplied(withSourceVersion(newDelete(string(event.ID)), 8)))
				markerCount++
			}
		}
		require.Len(t, replica.state.Markers.Generations, 2, "a split closes the shared generation")
	}
	require.Equal(t, idCount, markerCount)
}

func TestOldMarkersApplyAfterManyNewerOnesAndARestart(t *testing.T) {
	const markerCount = 70_000
	fs := vfs.NewMem()
	s := openTestShard(t, machinetest.OpenStore(t, fs), store.NewShardState(1, record.FullRange))
	deletes := make([]record.Operation, markerCount)
	for i := range deletes {
		deletes[i] = withSourceVersion(newDelete(fmt.Sprint("m", i)), uint64(1+i))
	}
	for batch := range slices.Chunk(deletes, record.MaxBatchSize) {
		s.write("", batch...)
	}
	require.False(t, s.store.MayHaveMarker(record.NewKey("new"), markerCount-1000), "a slightly late create needs no read")
	for range 2 {
		for i := markerCount - 1; i >= 0; i -= 997 {
			require.False(t, s.isApplied(newEvent(fmt.Sprint("m", i), uint64(1+i))), i)
		}
		require.NoError(t, s.store.Flush())
		require.NoError(t, s.store.Close())
		s = openTestShard(t, machinetest.OpenStore(t, fs), s.state)
	}
	require.NoError(t, s.store.Close())
}

func TestRestoreReplacesMarkers(t *testing.T) {
	s := newMarkerShard(t)
	s.write("", withSourceVersion(newDelete("restored"), 9), withSourceVersion(newDelete("absent"), 9))
	restore := &statemachine.Restore{VersionFloor: 100, VersionLimit: 200, Records: machinetest.NewWrite(t, "",
		withIfVersion(newPriceOperation(record.Put, "restored", 1), 50), withSourceVersion(newDelete("marker"), 5))}
	require.Empty(t, s.apply(restore).Errors)
	s.apply(&statemachine.Restore{VersionFloor: 100, VersionLimit: 200})
	stored, _ := s.read("restored")
	require.Zero(t, stored.SourceVersion)
	require.True(t, s.isApplied(newEvent("absent", 1)))
	require.False(t, s.isApplied(newEvent("marker", 5)))

	s.apply(&statemachine.Purge{ID: 1, Filter: newPurgeFilter(t, nil), Done: true})
	require.True(t, s.isApplied(newEvent("marker", 5)), "the purge of an abort removes the markers")
}

func TestRepeatReturnsOriginalDetails(t *testing.T) {
	s := newMarkerShard(t)
	s.write("", newEvent("m", 7), withSourceVersion(newDelete("absent"), 7))
	write := machinetest.NewVersion4Write(t, "key", newEvent("m", 6), newIncrement("m", 1), newEvent("m", 7),
		newEvent("absent", 1), newIncrement("m", -10), newEvent("other", 1), newIncrement("new", 3))
	first := s.apply(write)
	require.Empty(t, first.Errors)
	var values []int64
	for _, detail := range first.Details {
		values = append(values, detail.Incremented.Get(0).Int64)
	}
	require.Equal(t, []int64{0, 8, 0, 0, -2, 3}, values)

	s.write("", newIncrement("m", 100))
	// The markers expire, and the second repeat reads the results that the first has copied to a new generation.
	s.addElapsedMillis(5 * 60_000)
	require.Equal(t, first, s.apply(write))
	require.Equal(t, first, s.apply(write))
	stored, _ := s.read("m")
	require.EqualValues(t, 98, stored.Fields.Get(0).Int64)
}

func TestIncrementRefusesOverflow(t *testing.T) {
	s := newMarkerShard(t)
	s.write("", newIncrement("max", math.MaxInt64), newIncrement("min", math.MinInt64))
	sequence := s.state.Sequence
	result := s.write("", newIncrement("max", 1), newIncrement("min", -1))
	require.Equal(t, map[int]apierror.Code{0: apierror.InvalidArgument, 1: apierror.InvalidArgument}, listErrorCodes(result))
	require.Equal(t, sequence, s.state.Sequence)
	result = s.write("", newIncrement("max", 0), newIncrement("max", math.MinInt64))
	require.EqualValues(t, math.MaxInt64, result.Details[0].Incremented.Get(0).Int64)
	require.EqualValues(t, -1, result.Details[1].Incremented.Get(0).Int64)
}
