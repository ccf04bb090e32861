package dataservice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestLeaderDividesAWriteWhoseEntryCannotEndEarly(t *testing.T) {
	const unlimited, failedIndex = 1 << 30, record.MaxBatchSize - 1
	f := startSplitFixture(t)
	f.service.data.Load().GetEntryVersionLimit = func() uint32 { return statemachine.BaselineVersion }
	f.replica.SetReports(shard.Reports{VoterCount: 1, EntryVersion: statemachine.BaselineVersion, Replicas: []admission.Report{
		{Serving: true, Window: unlimited, KeywordWindow: unlimited, DiskWindow: unlimited, RecordLimit: unlimited},
	}})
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
