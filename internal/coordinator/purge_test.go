package coordinator

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func (f *fixture) startPurge(belowPrice int64) string {
	f.t.Helper()
	response, err := f.CreatePurge(f.t.Context(), &lagboundv1.CreatePurgeRequest{Filter: newPriceFilter(belowPrice)})
	require.NoError(f.t, err)
	return response.PurgeId
}

func (f *fixture) waitForPurge(
	id string, condition func(*lagboundv1.GetPurgeResponse) bool,
) (response *lagboundv1.GetPurgeResponse) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		var err error
		response, err = f.GetPurge(f.t.Context(), &lagboundv1.GetPurgeRequest{PurgeId: id})
		return err == nil && condition(response)
	}, 20*time.Second, 10*time.Millisecond)
	return response
}

// afterPurgeSteps calls event once, after the given number of steps.
func afterPurgeSteps(count int, event func()) func(fakeCall) error {
	return func(call fakeCall) error {
		if _, isStep := call.message.(*peerpb.StepPurgeRequest); isStep {
			if count--; count == 0 {
				event()
			}
		}
		return nil
	}
}

func TestPurgeCountsExactlyThroughSplitsAndFailovers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.startCoordinator(3)
		f.loadListings(1000)
		dryRun, err := f.CreatePurge(t.Context(), &lagboundv1.CreatePurgeRequest{Filter: newPriceFilter(800), DryRun: true})
		require.NoError(t, err)
		require.EqualValues(t, 800, dryRun.Count)
		f.change(func(data *fakeData) {
			data.afterCall = afterPurgeSteps(20, func() {
				data.splitShard(0)
				data.paused[2] = true
				data.shards[1].electLeader(3)
				f.metadata.leader.Store(3)
			})
		})
		response := f.waitForPurge(f.startPurge(800), func(response *lagboundv1.GetPurgeResponse) bool {
			return response.State == lagboundv1.PurgeState_PURGE_STATE_DONE
		})
		require.EqualValues(t, 800, response.DeletedCount)
		require.EqualValues(t, 200, f.countListings())
	})
}

func TestCancelPurgeEndsItInEveryShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(1000)
		f.change(func(data *fakeData) {
			data.afterCall = afterPurgeSteps(10, func() { data.refuse = refuseAll(apierror.Overloaded) })
		})
		id := f.startPurge(1000)
		f.waitForPurge(id, func(response *lagboundv1.GetPurgeResponse) bool { return response.DeletedCount == 50 })
		f.metadata.leader.Store(0)
		f.change(func(data *fakeData) { data.refuse = nil })
		for range 2 {
			response, err := f.CancelPurge(t.Context(), &lagboundv1.CancelPurgeRequest{PurgeId: id})
			require.NoError(t, err)
			require.Equal(t, lagboundv1.PurgeState_PURGE_STATE_CANCELED, response.State)
			require.Equal(t, 1000-f.countListings(), response.DeletedCount)
		}
		f.change(func(data *fakeData) {
			for _, shard := range data.shards {
				require.True(t, shard.purges[1].done)
			}
		})
	})
}

// L523
func TestAttemptsWithOneKeyStartOneJob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		ctx := request.WithAdminKeys(t.Context(), []string{"first"})
		message := &lagboundv1.CreatePurgeRequest{Filter: newPriceFilter(10), MaxCount: new(uint64(0))}
		first, err := f.CreatePurge(ctx, message)
		require.NoError(t, err)
		f.waitForPurge(first.PurgeId, func(job *lagboundv1.GetPurgeResponse) bool {
			return job.State == lagboundv1.PurgeState_PURGE_STATE_DONE
		})
		f.loadListings(10) // They exceed max_count, which must not hide the first attempt's outcome.
		late, err := f.CreatePurge(ctx, message)
		require.NoError(t, err)
		require.Equal(t, first.PurgeId, late.PurgeId)

		f.updateState(func(state *metadata.State) { state.Purges = nil })
		_, err = f.CreatePurge(ctx, message)
		requireCode(t, apierror.NotFound, err)
		require.Empty(t, f.metadata.state.Load().Purges)

		update := &lagboundv1.CreateUpdateRequest{Filter: newPriceFilter(10), Fields: newPut("", 1).Fields}
		for range 2 {
			_, err = f.CreateUpdate(ctx, update)
			require.NoError(t, err)
			require.Len(t, f.metadata.state.Load().Purges, 1)
		}
	})
}

// H362
func TestWaitingUpdatesBlockNoPurge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.metadata.leader.Store(0) // No job advances.
		f.updateState(func(state *metadata.State) { state.ClusterVersion = version.Current })
		update := &lagboundv1.CreateUpdateRequest{Filter: newPriceFilter(10), Fields: newPut("", 1).Fields}
		for range 16 {
			_, err := f.CreateUpdate(t.Context(), update)
			require.NoError(t, err)
		}
		_, err := f.CreateUpdate(t.Context(), update)
		requireCode(t, apierror.Overloaded, err)
		for range 120 {
			_, err := f.CancelPurge(t.Context(), &lagboundv1.CancelPurgeRequest{PurgeId: f.startPurge(1)})
			require.NoError(t, err)
		}
		canceled, err := f.CancelUpdate(t.Context(), &lagboundv1.CancelUpdateRequest{UpdateId: "1"})
		require.NoError(t, err, "the job that finished last is kept, although its ID is the lowest")
		require.Equal(t, lagboundv1.PurgeState_PURGE_STATE_CANCELED, canceled.State)
	})
}

func TestUnavailableShardDelaysNoJobInTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		listEndedJobs := func() (idsByShard [][]uint64) {
			time.Sleep(5 * time.Second)
			f.change(func(data *fakeData) {
				for _, shard := range data.shards {
					idsByShard = append(idsByShard, slices.Sorted(maps.Keys(shard.purges)))
				}
			})
			return idsByShard
		}
		f.change(func(data *fakeData) {
			data.refuse = func(_ transport.NodeID, shard *fakeShard) *apierror.Error {
				if shard == data.shards[0] {
					return apierror.New(apierror.Unavailable, "no majority")
				}
				return nil
			}
			data.afterCall = func(call fakeCall) error {
				if step, isStep := call.message.(*peerpb.StepPurgeRequest); isStep && step.PurgeId == 2 {
					assert.True(t, data.findShard(step.Range.First).purges[1].done, "an update has overtaken its predecessor")
				}
				return nil
			}
		})
		for price := range int64(2) {
			update := &lagboundv1.CreateUpdateRequest{Filter: newPriceFilter(10), Fields: newPut("", price).Fields}
			_, err := f.CreateUpdate(t.Context(), update)
			require.NoError(t, err)
		}
		f.startPurge(10)
		f.startPurge(20)
		all := []uint64{1, 2, 3, 4}
		require.Equal(t, [][]uint64{nil, all, all}, listEndedJobs())
		f.change(func(data *fakeData) { data.refuse = nil })
		require.Equal(t, [][]uint64{all, all, all}, listEndedJobs())
	})
}

// R643.
func TestReportNamesAnUpdateThatWaitsForSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		listWarnings := func(stepError *apierror.Error) []string {
			f.change(func(data *fakeData) { data.stepError = stepError })
			time.Sleep(5 * time.Second)
			report := &peerpb.NodeReport{}
			f.CompleteReport(report)
			return purge.ListWarnings(f.metadata.state.Load(), nodeReports{1: report})
		}
		shortage := apierror.New(apierror.CapacityExceeded, "the disks of shard 1 are full")
		require.Empty(t, listWarnings(shortage))
		_, err := f.CreateUpdate(t.Context(), &lagboundv1.CreateUpdateRequest{Filter: newPriceFilter(10), Fields: newPut("", 1).Fields})
		require.NoError(t, err)
		require.Equal(t, []string{"update 1 waits for space in 1 of its shards: the disks of shard 1 are full"}, listWarnings(shortage))
		require.Empty(t, listWarnings(nil))
	})
}

func TestPurgeJobsAreBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.metadata.leader.Store(0)
		f.updateState(func(state *metadata.State) { state.ClusterVersion = version.Previous })
		cancelPurge := func(id string) {
			_, err := f.CancelPurge(t.Context(), &lagboundv1.CancelPurgeRequest{PurgeId: id})
			require.NoError(t, err)
		}
		requireRefusal := func(reason string) {
			_, err := f.CreatePurge(t.Context(), &lagboundv1.CreatePurgeRequest{Filter: newPriceFilter(1)})
			require.Contains(t, requireCode(t, apierror.Overloaded, err).Message, reason)
		}
		var ids []string
		for range 16 {
			ids = append(ids, f.startPurge(1))
		}
		requireRefusal("limit is 16")
		for _, id := range ids[1:] {
			cancelPurge(id)
		}
		for range 64 - 16 {
			cancelPurge(f.startPurge(1))
		}
		requireRefusal("purge 1 is still running")
		cancelPurge(ids[0])
		for range 40 {
			cancelPurge(f.startPurge(1))
		}
		require.Len(t, f.metadata.state.Load().Purges, 100)
		for _, id := range []string{"2", "999", "text", ""} {
			_, err := f.GetPurge(t.Context(), &lagboundv1.GetPurgeRequest{PurgeId: id})
			requireCode(t, apierror.NotFound, err)
		}
	})
}
