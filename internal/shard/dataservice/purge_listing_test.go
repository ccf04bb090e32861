package dataservice

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

// preparePurge writes recordCount records, and returns a purge of every 100th.
func (f *splitFixture) preparePurge(recordCount int) *peerpb.StepPurgeRequest {
	var matches []record.Value
	for first := 0; first < recordCount; first += 100 {
		matches = append(matches, record.NewKeyValue(record.NewKey(strconv.Itoa(first))))
		var operations []record.Operation
		for i := first; i < first+100; i++ {
			operations = append(operations, machinetest.NewOperation(record.Put, strconv.Itoa(i)))
		}
		require.Eventually(f.t, func() bool {
			_, failure := f.replica.Propose(machinetest.NewWrite(f.t, "", operations...), false).Wait(f.t.Context())
			return failure == nil
		}, waitTimeout, time.Millisecond)
	}
	require.EqualValues(f.t, recordCount, f.replica.GetState().RecordCount)
	require.Eventually(f.t, func() bool {
		_, err := f.replica.WaitForIndex(f.t.Context(), true, 0)
		return err == nil
	}, waitTimeout, time.Millisecond)
	slices.SortFunc(matches, record.Value.Compare)
	filter := record.Filter{{Field: record.KeyField, HasIn: true, In: matches}}
	return &peerpb.StepPurgeRequest{Range: peerpb.NewRange(record.FullRange), PurgeId: 1, Filter: filter.Encode()}
}

func TestPurgeAdvancesInSmallerRangesAfterAListingTimesOut(t *testing.T) {
	testtier.RequireIntegration(t)
	const recordCount = 8000
	f := allowWrites(startFixtureWithLagBound(t, time.Hour))
	request := f.preparePurge(recordCount)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var cursors []record.Key
	defer failpoint.SetHook(func(name string) {
		if name != "purge/before-listing" {
			return
		}
		if ctx.Err() == nil {
			time.Sleep(4 * targetListingDuration)
			cancel()
		}
		cursors = append(cursors, f.replica.GetState().GetPurge(1).Cursor)
	})()
	response, err := f.service.StepPurge(ctx, request)
	require.NoError(t, err)
	require.NotNil(t, response.GetRefusal())
	for deadline := time.Now().Add(4 * waitTimeout); !response.GetDone(); {
		require.True(t, time.Now().Before(deadline), "the purge is not done")
		response, err = f.service.StepPurge(t.Context(), request)
		require.NoError(t, err)
	}
	require.NotZero(t, cursors[len(cursors)-1], "every listing started at the first key")
	require.EqualValues(t, recordCount/100, response.GetDeletedCount())
	require.EqualValues(t, recordCount-recordCount/100, f.replica.GetState().RecordCount)
}

func TestSlowStoreScanEndsItsPageEarly(t *testing.T) {
	f := startWritableFixture(t)
	step := &purgeStep{service: f.service, replica: f.replica, request: f.preparePurge(100)}
	defer failpoint.SetHook(func(name string) {
		if name == "purge/after-record" {
			time.Sleep(purgeStepDuration / 10)
		}
	})()
	keys, isLastPage, refusal := step.scanStore(t.Context(), record.Key{})
	require.Nil(t, refusal)
	require.False(t, isLastPage)
	require.NotEmpty(t, keys)
}
