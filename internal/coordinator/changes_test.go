package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// fakeChangeLog gives every shard one delete for each sequence up to lastSequence.
type fakeChangeLog struct {
	peerpb.UnimplementedChangeLogServer
	lastSequence atomic.Uint64
	isSplitLost  atomic.Bool
	// isRefused, if set, runs at the start of each call.
	isRefused atomic.Pointer[func(context.Context, *peerpb.ScanChangesRequest) bool]
	// scanLog, if set, answers the calls that are not probes.
	scanLog atomic.Pointer[func(*peerpb.ScanChangesRequest) *peerpb.ScanChangesResponse]
}

func (l *fakeChangeLog) ScanChanges(
	ctx context.Context, request *peerpb.ScanChangesRequest,
) (*peerpb.ScanChangesResponse, error) {
	response := &peerpb.ScanChangesResponse{LastSequence: l.lastSequence.Load()}
	if isRefused := l.isRefused.Load(); isRefused != nil && (*isRefused)(ctx, request) {
		response.Refusal = &peerpb.Refusal{Range: request.Range, Error: apierror.New(apierror.Unavailable, "no leader").ToProto()}
	} else if l.isSplitLost.Load() {
		response.Refusal = &peerpb.Refusal{
			Range: request.Range, Error: apierror.New(apierror.CursorExpired, "lost split").ToProto(),
		}
	} else if scanLog := l.scanLog.Load(); scanLog != nil && request.AfterSequence != nil {
		return (*scanLog)(request), nil
	} else if request.AfterSequence != nil {
		for sequence := *request.AfterSequence + 1; sequence <= response.LastSequence; sequence++ {
			response.Changes = append(response.Changes, &peerpb.LoggedChange{Sequence: sequence, Id: []byte("a"), Deleted: true})
		}
	}
	return response, nil
}

// openFeed returns a request for the changes from now on, and then installs isRefused.
func (f *fixture) openFeed(isRefused func(context.Context, *peerpb.ScanChangesRequest) bool) *lagboundv1.ReadChangesRequest {
	page, err := f.ReadChanges(f.t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(f.t, err)
	f.changeLog.isRefused.Store(&isRefused)
	return &lagboundv1.ReadChangesRequest{Cursor: page.Cursor}
}

func TestPagesDoNotWaitAgainForASilentShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 20
		f := newFixture(t, 3)
		var callCount atomic.Int64
		request := f.openFeed(func(ctx context.Context, request *peerpb.ScanChangesRequest) bool {
			if request.Range.First == 0 && callCount.Add(1) > 3 {
				<-ctx.Done()
			}
			return request.Range.First == 0
		})
		for range pageCount {
			f.changeLog.lastSequence.Add(1)
			page, err := f.ReadChanges(t.Context(), request)
			require.NoError(t, err)
			require.Len(t, page.Changes, 2)
			require.Equal(t, []uint64{1}, page.MissingShards)
			require.Less(t, callCount.Load(), int64(pageCount))
			request.Cursor = page.Cursor
		}
		f.changeLog.isRefused.Store(nil)
		page, err := f.ReadChanges(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Changes, pageCount)
	})
}

func TestCallWithoutCursorIsUnavailableUntilALostSplitIsRepeated(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		request := f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool { return false })
		f.changeLog.isSplitLost.Store(true)
		_, err := f.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
		requireCode(t, apierror.Unavailable, err)
		_, err = f.ReadChanges(t.Context(), request)
		requireCode(t, apierror.CursorExpired, err)
	})
}

func TestLongPollEndsIfNoShardAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		request := f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool { return true })
		request.WaitMs = 30_000
		ctx, cancel := context.WithTimeout(t.Context(), 29*time.Second)
		defer cancel()
		_, err := f.ReadChanges(ctx, request)
		require.NoError(t, ctx.Err())
		require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "no leader")
	})
}

func TestConsumersWithoutChangesHoldNoPageMemory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		request := f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool {
			assert.EqualValues(t, 3*changeProbeBytes, f.budget.Used(), "only the probes have a reservation")
			return false
		})
		_, err := f.ReadChanges(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestWaitingConsumersLeaveRoomForTheLargestWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cursorBytes = 48 << 10
		f := newFixture(t, 3)
		request := f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool { return false })
		request.WaitMs = 1000
		limiter := inflight.NewLimiter(f.budget, nil, 0)
		admit := func(class inflight.Class) *inflight.Reservation {
			admitted, err := limiter.Admit(t.Context(), class)
			require.NoError(t, err)
			t.Cleanup(admitted.Release)
			return admitted
		}
		var consumers sync.WaitGroup
		for range maxLongPollCount {
			admitted := admit(inflight.Read)
			require.NoError(t, admitted.Charge(cursorBytes))
			consumers.Go(func() {
				_, err := f.ReadChanges(inflight.WithReservation(t.Context(), admitted), request)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		assert.NoError(t, admit(inflight.Write).Charge(f.budget.Limit()))
		assert.Error(t, admit(inflight.Read).Charge(f.budget.Limit()), "a second request above its reservation")
		consumers.Wait()
	})
}

func TestPagesLeaveHalfOfTheRequestMemory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const consumerCount, shardCount = 32, 3
		f := newFixture(t, shardCount)
		request := f.openFeed(func(_ context.Context, request *peerpb.ScanChangesRequest) bool {
			time.Sleep(5 * time.Millisecond)
			// The probes have reservations of their own. The first pages begin at the instant at which the last probes end.
			maxBytes := f.budget.Limit() / 2
			if request.AfterSequence == nil {
				maxBytes += consumerCount * shardCount * changeProbeBytes
			}
			assert.LessOrEqual(t, f.budget.Used(), maxBytes)
			return false
		})
		f.changeLog.lastSequence.Add(1)
		var consumers sync.WaitGroup
		for range consumerCount {
			consumers.Go(func() {
				_, err := f.ReadChanges(t.Context(), request)
				assert.NoError(t, err)
			})
		}
		consumers.Wait()
	})
}

func TestFullPageListsEveryUnavailableShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 2*changeWaveSize + 1
		f := newFixture(t, shardCount)
		shards := f.router.GetTable().Shards
		request := f.openFeed(func(_ context.Context, request *peerpb.ScanChangesRequest) bool {
			return request.Range.First == shards[1].Range.First || request.Range.First == shards[shardCount-1].Range.First
		})
		request.Limit = new(uint32(1))
		f.changeLog.lastSequence.Add(1)
		for range shardCount - 2 {
			page, err := f.ReadChanges(t.Context(), request)
			require.NoError(t, err)
			require.Len(t, page.Changes, 1)
			require.Equal(t, []uint64{shards[1].ID, shards[shardCount-1].ID}, page.MissingShards)
			request.Cursor = page.Cursor
		}
	})
}
