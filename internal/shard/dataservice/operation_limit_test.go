package dataservice

import (
	"slices"
	"strings"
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

// startKeywordFixture starts a shard that has room for keywordBytes of new keywords.
func startKeywordFixture(t *testing.T, keywordBytes uint64) (*splitFixture, record.Operation) {
	const unlimited = 1 << 30
	f, put := startSplitFixture(t), machinetest.NewOperation(record.Put, "a")
	f.replica.SetReports(shard.Reports{VoterCount: 1, EntryVersion: statemachine.EntryVersion, Replicas: []admission.Report{{
		Serving: true, Window: unlimited, DiskWindow: unlimited, RecordLimit: unlimited,
		IndexedWeight: unlimited, KeywordBytes: keywordBytes,
	}}})
	put.Fields = record.Fields{}.Append(0, record.NewKeyword(strings.Repeat("k", record.MaxKeywordBytes)))
	return f, put
}

func TestLeaderDefersAllButTheFirstPartOfAWriteWithManyKeywords(t *testing.T) {
	f, put := startKeywordFixture(t, 10<<10)
	f.completeUpgrade()
	write := &peerpb.ShardWrite{Operations: slices.Repeat(put.Append(nil), record.MaxBatchSize)}
	initial := f.replica.GetState()
	response, err := f.service.Write(t.Context(), &peerpb.WriteRequest{Writes: []*peerpb.ShardWrite{write}})
	require.NoError(t, err)
	require.Equal(t, initial.AppliedIndex+1, f.replica.GetState().AppliedIndex)
	appliedCount := int(f.replica.GetState().Version - initial.Version)
	require.Positive(t, appliedCount)
	require.Less(t, appliedCount, record.MaxBatchSize/32)
	require.Len(t, response.Results[0].Errors, record.MaxBatchSize-appliedCount)
	for i, failure := range response.Results[0].Errors {
		require.EqualValues(t, appliedCount+i, failure.Index)
		require.Equal(t, apierror.Overloaded, failure.Error.Code)
	}
}

func TestOneRestoredRecordMayExceedTheKeywordShareOfItsShard(t *testing.T) {
	for _, test := range []struct {
		keywordBytes uint64
		recordCount  int
		isAccepted   bool
	}{{1, 1, true}, {1, 2, false}, {0, 1, false}} {
		f, put := startKeywordFixture(t, test.keywordBytes)
		put.HasIfVersion, put.IfVersion = true, 1000
		restore, err := statemachine.NewRestore(slices.Repeat(put.Append(nil), test.recordCount), 0, 2000)
		require.NoError(t, err)
		result, failure := f.replica.Propose(restore, false).Wait(t.Context())
		require.Nil(t, failure)
		require.Equal(t, test.isAccepted, len(result.Errors) == 0, "%+v", test)
	}
}
