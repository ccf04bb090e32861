package statemachine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// newUpdate writes recordCount records, and returns an update that sets their field 1 to keyword.
func newUpdate(s *testShard, recordCount int, keyword string) *statemachine.Purge {
	update := &statemachine.Purge{
		ID: 1, Patch: &record.Operation{Kind: record.Patch, Fields: record.Fields{}.Append(1, record.NewKeyword(keyword))},
		Filter: newPurgeFilter(s.t, record.Filter{{Field: 0, Lower: record.Bound{Value: record.NewInt64(0)}}}),
	}
	for i := range recordCount {
		event := newEvent(fmt.Sprint("m", i), 7)
		s.write("", event)
		update.Keys = append(update.Keys, event.Key)
	}
	slices.SortFunc(update.Keys, record.Key.Compare)
	return update
}

func TestRepeatedUpdateCommandPatchesOnce(t *testing.T) {
	s := newMarkerShard(t)
	update := newUpdate(s, 10, "hidden")
	s.write("", newPriceOperation(record.Patch, "m0", -1), newDelete("m1"))
	sequence := s.state.Sequence
	for range 2 {
		require.Empty(t, s.apply(update).Errors)
		require.Equal(t, sequence+8, s.state.Sequence)
		require.EqualValues(t, 8, s.state.GetPurge(1).DeletedCount)
	}
	stored, _ := s.read("m2")
	require.Equal(t, record.NewKeyword("hidden"), stored.Fields.Get(1))
	require.EqualValues(t, 7, stored.Fields.Get(0).Int64)
	require.EqualValues(t, 7, stored.SourceVersion)
}

// H362
func TestShardRemembersActiveJobsBehindAnyNumberOfLaterOnes(t *testing.T) {
	s := newMarkerShard(t)
	s.header.Version = statemachine.Version6
	finished := newUpdate(s, 10, "hidden")
	notBegun := *finished
	finished.Done, notBegun.ID, notBegun.EarlierActiveIDs = true, 2, []uint64{1}
	s.apply(finished)
	for id := uint64(3); id < 200; id++ {
		s.apply(&statemachine.Purge{ID: id, Filter: finished.Filter, Done: true, EarlierActiveIDs: []uint64{1, 2}})
		require.LessOrEqual(t, len(s.state.Purges), 64)
	}
	require.EqualValues(t, 10, s.state.GetPurge(1).DeletedCount)
	require.True(t, s.state.GetPurge(3).Done)
	s.apply(&notBegun)
	require.EqualValues(t, 10, s.state.GetPurge(2).DeletedCount)

	for id := uint64(200); id < 202; id++ {
		s.apply(&statemachine.Purge{ID: id, Filter: finished.Filter, Done: true})
	}
	require.Greater(t, s.state.Purges[0].ID, uint64(100))
	require.True(t, s.state.GetPurge(2).Done && s.state.GetPurge(100).Done)
}

func TestUpdateWaitsForCapacityAndCountsOversizedRecords(t *testing.T) {
	s := newMarkerShard(t)
	update := newUpdate(s, 100, strings.Repeat("x", record.MaxFieldsBytes/2))
	large := machinetest.NewOperation(record.Patch, "m0")
	large.Fields = record.Fields{}.Append(2, record.NewKeyword(strings.Repeat("y", record.MaxFieldsBytes/2)))
	s.write("", large)
	update.Done, s.header.DiskFull = true, true
	require.Equal(t, map[int]apierror.Code{0: apierror.CapacityExceeded}, listErrorCodes(s.apply(update)))
	require.False(t, s.state.GetPurge(1).Done)

	s.header.DiskFull = false
	entryCount := 1
	for len(s.apply(update).Errors) > 0 {
		entryCount++
	}
	require.Greater(t, entryCount, 4, "a large patch ends an entry early")
	progress := machinetest.LoadState(t, s.store).GetPurge(1)
	require.Equal(t, []any{true, uint64(99), uint64(1)}, []any{progress.Done, progress.DeletedCount, progress.FailedCount})
}
