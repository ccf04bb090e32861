package dataservice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// startBaselineFixture starts a shard whose entries cannot end early.
func startBaselineFixture(t *testing.T) *splitFixture {
	const unlimited = 1 << 30
	f := startSplitFixture(t)
	f.service.data.Load().GetEntryVersionLimit = func() uint32 { return statemachine.BaselineVersion }
	f.replica.SetReports(shard.Reports{VoterCount: 1, EntryVersion: statemachine.BaselineVersion, Replicas: []admission.Report{
		{Serving: true, Window: unlimited, KeywordWindow: unlimited, DiskWindow: unlimited, RecordLimit: unlimited},
	}})
	return f
}

func TestLeaderDividesAWriteWhoseEntryCannotEndEarly(t *testing.T) {
	const failedIndex = record.MaxBatchSize - 1
	f := startBaselineFixture(t)
	write := &peerpb.ShardWrite{IdempotencyKey: make([]byte, record.KeySize), Ordinals: make([]uint32, record.MaxBatchSize)}
	put, patch := machinetest.NewOperation(record.Put, "a"), machinetest.NewOperation(record.Patch, "absent")
	for i := range failedIndex {
		write.Operations, write.Ordinals[i] = put.Append(write.Operations), uint32(i)
	}
	write.Operations = patch.Append(write.Operations)
	sendWrite := func() *peerpb.ShardWriteResult {
		response, err := f.service.Write(t.Context(), &peerpb.WriteRequest{Writes: []*peerpb.ShardWrite{write}})
		require.NoError(t, err)
		require.Nil(t, response.Results[0].Refusal)
		return response.Results[0]
	}
	initial := f.replica.GetState()
	result := sendWrite()
	require.Equal(t, initial.AppliedIndex+2, f.replica.GetState().AppliedIndex)
	require.Len(t, result.Versions, record.MaxBatchSize)
	require.True(t, slices.IsSorted(result.Versions[:failedIndex]))
	require.Len(t, result.Errors, 1)
	require.EqualValues(t, failedIndex, result.Errors[0].Index)
	require.Equal(t, result.Versions, sendWrite().Versions, "a retry")
	require.Equal(t, initial.Version+failedIndex, f.replica.GetState().Version)
}

func TestDividedWriteRefusesLaterOperationsOnAFailedID(t *testing.T) {
	const deleteIndex = record.MaxBatchSize - 10
	f := startBaselineFixture(t)
	operations := slices.Repeat([]record.Operation{machinetest.NewOperation(record.Put, "other")}, record.MaxBatchSize)
	operations[0] = machinetest.NewOperation(record.Put, "guarded")
	operations[1] = machinetest.NewOperation(record.Patch, "guarded")
	operations[1].HasIfVersion, operations[1].IfVersion = true, 1<<40
	operations[deleteIndex] = machinetest.NewOperation(record.Delete, "guarded")
	operations[len(operations)-1] = operations[deleteIndex]
	write := &peerpb.ShardWrite{}
	for _, operation := range operations {
		write.Operations = operation.Append(write.Operations)
	}
	initialVersion := f.replica.GetState().Version
	response, err := f.service.Write(t.Context(), &peerpb.WriteRequest{Writes: []*peerpb.ShardWrite{write}})
	require.NoError(t, err)
	result := response.Results[0]
	var failedIndexes []int
	for _, failure := range result.Errors {
		require.Equal(t, apierror.VersionConflict, failure.Error.Code)
		failedIndexes = append(failedIndexes, int(failure.Index))
	}
	require.Equal(t, []int{1, deleteIndex, len(operations) - 1}, failedIndexes)
	require.Len(t, result.Versions, len(operations))
	require.Equal(t, initialVersion+record.MaxBatchSize-3, f.replica.GetState().Version)
	require.Equal(t, f.replica.GetState().Version, result.Versions[len(operations)-2])
}
