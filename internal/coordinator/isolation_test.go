package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/routing"
)

// silentTransport has received no frame since lastFrame.
type silentTransport struct {
	routing.Transport
	lastFrame time.Time
}

func (s silentTransport) GetSilence() time.Duration { return time.Since(s.lastFrame) }

func TestIsolatedNodeNamesTheCauseAndKeepsTheOutcomeUnknown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) { data.paused[1] = true })
		service := Service{New(Config{
			Cluster: f.cluster, Transport: silentTransport{f.transports[1], time.Now()},
			LocalData: &fakeServer{data: f.data, node: 1}, Budget: f.budget, Logger: slog.New(slog.DiscardHandler),
		})}
		defer service.Close()
		for _, expected := range []apierror.Code{apierror.OutcomeUnknown, apierror.Unavailable} {
			_, err := service.Delete(t.Context(), &lagboundv1.DeleteRequest{Id: f.findIDs(1, 1)[0]})
			require.Contains(t, requireCode(t, expected, err).Message, "no other node")
		}
		_, err := service.ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{})
		require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "no other node")
		_, err = service.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
		require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "no other node")
	})
}
