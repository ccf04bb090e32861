package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
)

// hookedWriter calls beforeWrite once, while the response is not yet read.
type hookedWriter struct {
	http.ResponseWriter
	beforeWrite func()
}

func (w *hookedWriter) Write(data []byte) (int, error) {
	if hook := w.beforeWrite; hook != nil {
		w.beforeWrite = nil
		hook()
	}
	return len(data), nil
}

// sendStatus calls whileUnread during the write of status.
func sendStatus(t *testing.T, limiter *inflight.Limiter, status *lagboundv1.StatusResponse, whileUnread func()) error {
	reservation, err := limiter.Admit(t.Context(), inflight.Control)
	require.NoError(t, err)
	defer reservation.Release()
	e := &exchange{writer: &hookedWriter{httptest.NewRecorder(), whileUnread}, limiter: limiter, reservation: reservation}
	return e.writeResponse(status)
}

func newLargeStatus() *lagboundv1.StatusResponse {
	status := &lagboundv1.StatusResponse{}
	for range 1024 {
		status.Shards = append(status.Shards, &lagboundv1.ShardStatus{Replicas: []*lagboundv1.ReplicaStatus{{}, {}, {}}})
	}
	return status
}

func TestUnreadStatusIsChargedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minStatusBytes = 300 << 10
		budget := memory.NewBudget("requests", 15<<20).CreateReserves()
		limiter, status := inflight.NewLimiter(budget, nil, 0), newLargeStatus()
		require.NoError(t, sendStatus(t, limiter, status, func() {
			require.NoError(t, sendStatus(t, limiter, status, func() {
				require.Less(t, budget.Used(), int64(2*minStatusBytes))
			}))
			require.Greater(t, budget.Used(), int64(minStatusBytes))
		}))
		require.Zero(t, budget.Used())
	})
}

func TestUnreadStatusesAreBoundedAndLeaveRoomForOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := memory.NewBudget("requests", 15<<20).CreateReserves()
		limiter := inflight.NewLimiter(budget, nil, 0)
		var unreadCount int
		var sendNext func()
		sendNext = func() {
			require.Less(t, unreadCount, 40)
			unreadCount++
			if err := sendStatus(t, limiter, newLargeStatus(), sendNext); err != nil {
				require.ErrorContains(t, err, "OVERLOADED")
				for _, class := range []inflight.Class{inflight.Read, inflight.Write, inflight.Delete, inflight.Control} {
					reservation, err := limiter.Admit(t.Context(), class)
					require.NoError(t, err)
					reservation.Release()
				}
			}
		}
		sendNext()
		require.Greater(t, unreadCount, 20)
		require.Zero(t, budget.Used())

		require.NoError(t, budget.TryReserve(11<<20))
		require.NoError(t, sendStatus(t, limiter, newLargeStatus(), nil), "a node that is short of memory answers")
	})
}
