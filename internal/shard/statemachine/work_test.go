package statemachine_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestCommandsAreChargedForTheRecordsThatTheyTouch(t *testing.T) {
	const length = record.MaxListLength
	schema := &record.Schema{Dimensions: 768, Fields: []record.Field{
		{Type: record.Int64}, {Type: record.Keyword}, {Type: record.KeywordList},
	}}
	shard, put := newTestShard(t), newListOperation(record.Put, "a", slices.Repeat([]string{"element"}, length)...)
	shard.write("", put)
	estimateStoredCost := func(command statemachine.Command) admission.Cost {
		estimate, err := statemachine.EstimateCost(command, schema, shard.store, false)
		require.NoError(t, err)
		return estimate.Subtract(statemachine.ComputeFixedCost(command))
	}
	patch := newPriceOperation(record.Patch, "a", 1)
	for name, test := range map[string]struct {
		command                                      statemachine.Command
		changedCount, unchangedCount, rewrittenBytes int
	}{
		"price patch":  {machinetest.NewWrite(t, "", patch), 1, length, len(put.Fields)},
		"list patch":   {machinetest.NewWrite(t, "", newListOperation(record.Patch, "a", "x")), length + 1, 0, len(put.Fields)},
		"repeated put": {machinetest.NewWrite(t, "", put), 0, length, 0},
		"smaller put":  {machinetest.NewWrite(t, "", newPriceOperation(record.Put, "a", 1)), length + 1, 0, 0},
		"delete":       {machinetest.NewWrite(t, "", newDelete("a"), newDelete("absent")), length, 0, 0},
		"purge":        {&statemachine.Purge{Keys: []record.Key{put.Key}}, length, 0, 0},
	} {
		require.Equal(t, admission.Cost{DiskBytes: uint64(test.rewrittenBytes), Work: admission.Work{
			admission.ChangedEntryWork:   admission.ComputeEntryWork(test.changedCount),
			admission.UnchangedEntryWork: admission.ComputeEntryWork(test.unchangedCount),
		}}, estimateStoredCost(test.command), name)
	}

	patch.Fields = nil
	large := machinetest.NewWrite(t, "", slices.Repeat([]record.Operation{patch}, record.MaxBatchSize)...)
	estimate := estimateStoredCost(large)
	appliedCount := shard.apply(large).Errors[0].Index
	require.EqualValues(t, appliedCount*len(put.Fields), estimate.DiskBytes, "deferred operations are not charged")

	put.Embedding = make(record.Embedding, 4*schema.Dimensions)
	write := machinetest.NewWrite(t, "", put)
	for _, command := range []statemachine.Command{write, &statemachine.Restore{Records: write}} {
		require.Equal(t, admission.ComputeGraphWork(768), statemachine.ComputeFixedCost(command).Work[admission.GraphWork])
	}
}

func TestLongKeywordsAreChargedByTheirLength(t *testing.T) {
	const listLength, keywordBytes = 10, record.MaxKeywordBytes
	keyword := strings.Repeat("k", keywordBytes)
	shard, put := newTestShard(t), newListOperation(record.Put, "a", slices.Repeat([]string{keyword}, listLength)...)
	shard.write("", put)
	scalarPut := machinetest.NewOperation(record.Put, "b")
	scalarPut.Fields = scalarPut.Fields.Append(1, record.NewKeyword(keyword))
	wide := &record.Schema{Fields: []record.Field{{Type: record.Int64}, {Type: record.Keyword}, {Type: record.KeywordList}}}
	for name, test := range map[string]struct {
		schema        *record.Schema
		operation     record.Operation
		expectedCount int
	}{
		"narrow schema": {machinetest.Schema, scalarPut, 1},
		"create":        {wide, scalarPut, 1},
		"repeated put":  {wide, put, 0},
		"price patch":   {wide, newPriceOperation(record.Patch, "a", 1), 0},
		"list patch":    {wide, newListOperation(record.Patch, "a", keyword, "short"), listLength + 1},
		"delete":        {wide, newDelete("a"), listLength},
	} {
		estimate, err := statemachine.EstimateCost(machinetest.NewWrite(t, "", test.operation), test.schema, shard.store, false)
		require.NoError(t, err)
		require.Equal(t, admission.ComputeLongKeywordWork(test.expectedCount*keywordBytes),
			estimate.Work[admission.LongKeywordWork], name)
	}

	shard.write("", scalarPut)
	estimate, err := statemachine.EstimateCost(machinetest.NewWrite(t, "", newDelete("b")),
		machinetest.Schema, shard.store, true)
	require.NoError(t, err)
	require.Equal(t, admission.ComputeLongKeywordWork(keywordBytes), estimate.Work[admission.LongKeywordWork],
		"delete in a narrow schema")
}

func TestEveryIndexedPartIsCharged(t *testing.T) {
	shard, put := newTestShard(t), newTextOperation(record.Put, 3, 6400)
	shard.write("", put)
	estimateCost := func(operation record.Operation) admission.Cost {
		cost, err := statemachine.EstimateCost(machinetest.NewWrite(t, "", operation), machinetest.Schema, shard.store, false)
		require.NoError(t, err)
		return cost
	}
	for name, test := range map[string]struct {
		operation             record.Operation
		textBytes, addedBytes int
	}{
		"put":                    {put, 6400, 6400},
		"patch of the field":     {newTextOperation(record.Patch, 3, 320), 320, 320},
		"patch of another field": {newTextOperation(record.Patch, 4, 320), 6720, 320},
		"price patch":            {newPriceOperation(record.Patch, string(put.ID), 1), 0, 0},
	} {
		cost := estimateCost(test.operation)
		require.InDelta(t, admission.ComputeTextWork(test.textBytes), cost.Work[admission.TextWork], 2, name)
		require.GreaterOrEqual(t, cost.MemoryBytes, capacity.EstimateTextBytes(test.addedBytes), name)
		require.GreaterOrEqual(t, cost.Weight*capacity.BytesPerWeight, cost.MemoryBytes, name)
	}

	patch := machinetest.NewOperation(record.Patch, "b")
	plainWeight := estimateCost(patch).Weight
	patch.Parts = patch.Parts.Append(record.NewPartID(1, record.Float32Embedding), make([]byte, 4*256)).
		Append(record.NewPartID(2, record.Float16Embedding), make([]byte, 2*1024)).
		Append(record.NewPartID(3, record.Float32Embedding), nil)
	cost := estimateCost(patch)
	require.Equal(t, admission.ComputeGraphWork(256+1024), cost.Work[admission.GraphWork])
	require.Equal(t, 2*(admission.ComputeWeight(false, true, 0)-plainWeight), cost.Weight-plainWeight)
}

func TestTextIsChargedByItsNormalizedSize(t *testing.T) {
	shard, put := newTestShard(t), newTextOperation(record.Put, 3, 0)
	for character, normalizedBytes := range map[string]int{"a": 1, "é": 3, "東": 3, "㌴": 18, "\ufdfa": 33} {
		texts := record.Fields{}.Append(3, record.NewKeyword(strings.Repeat(character, 3200)))
		put.Parts = record.Parts{}.Append(record.TextPart, texts)
		shard.write("", put)
		for _, operation := range []record.Operation{put, newTextOperation(record.Patch, 4, 1)} {
			cost, err := statemachine.EstimateCost(machinetest.NewWrite(t, "", operation), machinetest.Schema, shard.store, false)
			require.NoError(t, err)
			require.InDelta(t, admission.ComputeTextWork(3200*normalizedBytes), cost.Work[admission.TextWork], 2, character)
		}
	}
}
