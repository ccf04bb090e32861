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

// largeRecordsPerEntry records of newLargePut fill an entry.
const largeRecordsPerEntry = 16

func newLargePut(id string) record.Operation {
	put := machinetest.NewOperation(record.Put, id)
	put.Fields = put.Fields.Append(2, record.NewKeywordList(slices.Repeat([]string{strings.Repeat("k", 256)}, 64)...))
	return put
}

func TestAnEntryDefersItsLaterChangesToLargeRecords(t *testing.T) {
	s := newTestShard(t)
	patches := slices.Repeat([]record.Operation{newPriceOperation(record.Patch, "a", 1)}, largeRecordsPerEntry+1)
	result := s.write("", slices.Concat([]record.Operation{newLargePut("a")}, patches, []record.Operation{newDelete("b")})...)
	expected := map[int]apierror.Code{
		largeRecordsPerEntry + 1: apierror.Overloaded, largeRecordsPerEntry + 2: apierror.Overloaded,
	}
	require.Equal(t, expected, listErrorCodes(result))
	require.EqualValues(t, 1+largeRecordsPerEntry, s.state.Version)

	s.header.Version = 2
	require.Empty(t, s.write("", patches...).Errors, "release 0.3.0 applies the whole entry")
}

func TestADeferredPurgeIsNotDone(t *testing.T) {
	s, purge := newTestShard(t), &statemachine.Purge{ID: 1, Done: true}
	s.header.Version = statemachine.EntryVersion
	for i := range largeRecordsPerEntry + 1 {
		put := newLargePut(fmt.Sprint(i))
		s.write("", put)
		purge.Keys = append(purge.Keys, put.Key)
	}
	slices.SortFunc(purge.Keys, record.Key.Compare)
	require.Equal(t, map[int]apierror.Code{largeRecordsPerEntry: apierror.Overloaded}, listErrorCodes(s.apply(purge)))
	require.False(t, s.state.GetPurge(1).Done)
	require.Equal(t, purge.Keys[largeRecordsPerEntry-1], s.state.GetPurge(1).Cursor)
	require.Empty(t, s.apply(purge).Errors)
	require.True(t, s.state.GetPurge(1).Done)
	require.Zero(t, s.state.RecordCount)
}

func TestPartBeforeADeleteIsAdmittedLikeTheWholeWrite(t *testing.T) {
	newPut := func(id string) record.Operation { return machinetest.NewOperation(record.Put, id) }
	hasDelete, isDeleteOnly := statemachine.FindDeletes(
		machinetest.NewWrite(t, "key", newPut("a"), newPut("b"), newDelete("c")).TakeFirstOperations(1))
	require.True(t, hasDelete, "a full disk would refuse the delete")
	require.False(t, isDeleteOnly)
	hasDelete, _ = statemachine.FindDeletes(machinetest.NewWrite(t, "key", newPut("a"), newPut("b")).TakeFirstOperations(1))
	require.False(t, hasDelete)
}
