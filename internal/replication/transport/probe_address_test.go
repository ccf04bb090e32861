package transport_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestHTTPServerIsNotTakenForAPausedNode(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	prober := transport.New(transport.Config{NodeID: 1, Listener: porttest.Listen(t), Logger: slog.New(slog.DiscardHandler)})
	defer prober.Close()
	isAbsent := func() bool {
		return prober.ProbeAddress(t.Context(), 2, server.Listener.Addr().String()) == transport.Absent
	}
	require.Eventually(t, isAbsent, 30*time.Second, time.Millisecond)
}
