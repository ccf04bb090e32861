package statemachine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func newListOperation(kind record.OperationKind, id string, elements ...string) record.Operation {
	operation := machinetest.NewOperation(kind, id)
	operation.Fields = operation.Fields.Append(2, record.NewKeywordList(elements...))
	return operation
}

func TestListMayShrinkWhileKeywordMemoryIsFull(t *testing.T) {
	shard := newTestShard(t)
	shard.write("", newListOperation(record.Put, "a", "41", "42", "43"), newListOperation(record.Put, "b", "41"))
	shard.header.KeywordsFull = true
	result := shard.write("", newListOperation(record.Patch, "a", "43", "41"), newPriceOperation(record.Patch, "a", 3),
		newListOperation(record.Patch, "b", "41", "42"))
	require.Equal(t, map[int]apierror.Code{2: apierror.CapacityExceeded}, listErrorCodes(result))
	stored, _ := shard.read("a")
	require.Equal(t, record.Fields{}.Append(0, record.NewInt64(3)).Append(2, record.NewKeywordList("43", "41")), stored.Fields)
}

func TestPurgeEvaluatesKeysAndListsInTheLog(t *testing.T) {
	shard, keys := newTestShard(t), []record.Key{record.NewKey("named"), record.NewKey("listed"), record.NewKey("other")}
	shard.write("", newListOperation(record.Put, "named"), newListOperation(record.Put, "listed", "41", "42"),
		newListOperation(record.Put, "other", "41"))
	filter := newPurgeFilter(t, record.Filter{{Field: record.OrField, Alternatives: []record.Filter{
		{{Field: record.KeyField, HasIn: true, In: []record.Value{record.NewKeyValue(keys[0])}}},
		{{Field: 2, All: []record.Value{record.NewKeyword("42")}}},
	}}})
	shard.apply(&statemachine.Purge{ID: 1, Keys: keys, Filter: filter})
	require.EqualValues(t, 2, shard.state.GetPurge(1).DeletedCount)
	stored, _ := shard.read("other")
	require.NotNil(t, stored)
}

func TestListsRaiseTheWeight(t *testing.T) {
	write := machinetest.NewWrite(t, "", newListOperation(record.Put, "a", slices.Repeat([]string{""}, record.MaxListLength)...))
	require.Greater(t, write.GetWeight(), uint64(record.MaxListLength/2))
}

func TestRemovedListElementsAddToTheWeight(t *testing.T) {
	shard, put := newTestShard(t), newListOperation(record.Put, "a", slices.Repeat([]string{"41"}, record.MaxListLength)...)
	measureExtraWeight := func(command statemachine.Command) int {
		shard.write("", put)
		expected := shard.state.Weight + command.GetWeight()
		require.Empty(t, shard.apply(command).Errors)
		return int(shard.state.Weight - expected)
	}
	require.Zero(t, measureExtraWeight(machinetest.NewWrite(t, "", put, newPriceOperation(record.Patch, "a", 1))))
	for _, command := range []statemachine.Command{
		machinetest.NewWrite(t, "", newDelete("a")),
		machinetest.NewWrite(t, "", newPriceOperation(record.Put, "a", 1)),
		machinetest.NewWrite(t, "", newListOperation(record.Patch, "a", "42")),
		&statemachine.Purge{ID: 1, Keys: []record.Key{put.Key}},
	} {
		require.Equal(t, record.MaxListLength/2, measureExtraWeight(command))
	}
}
