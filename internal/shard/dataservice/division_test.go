package dataservice

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// startKeywordFixture starts a shard that has room for keywordBytes of new keywords.
func startKeywordFixture(t *testing.T, keywordBytes uint64) (*splitFixture, record.Operation) {
	const unlimited = 1 << 30
	f, put := startSplitFixture(t), machinetest.NewOperation(record.Put, "a")
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{{
		Serving: true, Window: unlimited, DiskWindow: unlimited, IndexedWeight: unlimited,
		Memory: capacity.ShardLimits{RecordLimit: unlimited, KeywordBytes: keywordBytes},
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

// R629
func TestFullShardRefusesCreatesWithManyKeywordsInOnePart(t *testing.T) {
	const createCount, unlimited = 500, 1 << 30
	f, put := startKeywordFixture(t, 10<<10)
	f.completeUpgrade()
	_, failure := f.replica.Propose(machinetest.NewWrite(t, "", put), false).Wait(t.Context())
	require.Nil(t, failure)
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{{
		Serving: true, Window: unlimited, DiskWindow: unlimited, IndexedWeight: unlimited,
		Memory: capacity.ShardLimits{RecordLimit: f.replica.GetState().RecordCount, KeywordBytes: 10 << 10},
	}}})
	var operations []record.Operation
	for i := range createCount {
		operations = append(operations, machinetest.NewOperation(record.Put, "new"+strconv.Itoa(i)))
		operations[i].Fields = put.Fields
	}
	part := f.replica.TakeFittingOperations(machinetest.NewWrite(t, "", append(operations, put)...))
	require.Equal(t, createCount, statemachine.CountOperations(part), "the put of a stored record is in the next part")
	result, failure := f.replica.Propose(part, false).Wait(t.Context())
	require.Nil(t, failure)
	require.Len(t, result.Errors, createCount)
	for _, refused := range result.Errors {
		require.Equal(t, apierror.CapacityExceeded, refused.Error.Code)
	}
}

// R629
func TestFullShardMarksItsDeferredCreates(t *testing.T) {
	const unlimited = 1 << 30
	f, put := startKeywordFixture(t, 10<<10)
	_, failure := f.replica.Propose(machinetest.NewWrite(t, "", put), false).Wait(t.Context())
	require.Nil(t, failure)
	create := machinetest.NewOperation(record.Put, "new")
	write := machinetest.NewWrite(t, "", put, create, put, create, machinetest.NewOperation(record.Delete, "other"), create)
	for freeCount, expectedIndexes := range [][]int{{1, 3}, nil} {
		f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{{
			Serving: true, Window: unlimited, DiskWindow: unlimited, IndexedWeight: unlimited,
			Memory: capacity.ShardLimits{RecordLimit: f.replica.GetState().RecordCount + uint64(freeCount)},
		}}})
		result := statemachine.Result{Versions: []uint64{1}, Found: []bool{true}}
		f.replica.DeferRemaining(write, &result)
		require.Len(t, result.Errors, 5)
		var markedIndexes []int
		for _, deferred := range result.Errors {
			require.Equal(t, apierror.Overloaded, deferred.Error.Code)
			if deferred.Error.Reason == lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL {
				markedIndexes = append(markedIndexes, deferred.Index)
			}
		}
		require.Equal(t, expectedIndexes, markedIndexes)
	}
}

// H361
func TestLeaderDividesTheKeysOfAnUpdateWithLongValues(t *testing.T) {
	f, put := startKeywordFixture(t, 10<<10)
	update := &statemachine.Purge{Keys: make([]record.Key, purgeBatchSize)}
	require.Equal(t, purgeBatchSize, f.replica.CountFittingKeys(update), "a purge")
	update.Patch = &record.Operation{Kind: record.Patch, Fields: put.Fields}
	update.Keys = update.Keys[:f.replica.CountFittingKeys(update)]
	require.NotEmpty(t, update.Keys)
	require.Less(t, statemachine.ComputeFixedCost(update).MemoryBytes, uint64(10<<10))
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
