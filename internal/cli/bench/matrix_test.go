package bench

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
	"github.com/lagbound/lagbound/test/testtier"
)

// startHTTP serves the cluster through the real HTTP handler.
func (f *fakeCluster) startHTTP(t *testing.T) {
	handler := httpapi.NewServer(httpapi.Config{
		Service: f, Budget: memory.NewBudget("request", 32<<20), Logger: slog.New(slog.DiscardHandler),
	}).Handler
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.requestCount++
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.httpAddress = server.Listener.Addr().String()
}

func runTestMatrix(t *testing.T, defect defect) *Report {
	cluster := startFakeCluster(t, defect)
	cluster.startHTTP(t)
	config := newTestConfig(t, cluster)
	config.Traffic.Duration, config.Traffic.ProbeRate, config.MatrixCellDuration = 0, 0, time.Nanosecond
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	return report
}

func TestMatrixMeasuresEveryCell(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	report := runTestMatrix(t, noDefect)
	require.Empty(t, report.Violations)
	require.Len(t, report.Matrix.Filters, 13)
	emptyClasses := []string{"price 0.001%", "price 0.01%", "category 0.001%", "category 0.01%"}
	for protocol := range protocolNames {
		require.EqualValues(t, 4*minCellRoundCount, report.Matrix.Filters[0].LaterPages[protocol].Succeeded)
		for _, row := range report.Matrix.Filters {
			for _, cell := range []ByProtocol[RequestStats]{
				row.Count, row.FirstPage, row.Searches[0].Latency, row.Searches[1].Latency,
			} {
				require.EqualValues(t, minCellRoundCount, cell[protocol].Succeeded, row.Class)
			}
			expected := new(1.0)
			if slices.Contains(emptyClasses, row.Class) {
				expected = nil
			}
			assert.Equal(t, [2]*float64{expected, expected}, [2]*float64{row.Searches[0].Recall, row.Searches[1].Recall}, row.Class)
		}
		for _, row := range report.Matrix.Requests {
			require.EqualValues(t, minCellRoundCount, row.Latency[protocol].Succeeded, row.Name)
		}
		require.True(t, report.Matrix.Verify[protocol].Consistent)
	}
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), "category 0.001%")
}

func TestMatrixFindsPlantedDefects(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for defect, expected := range map[defect]string{miscountsPrices: "count of class", skipsAfterCursor: "lowest prices"} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			report := runTestMatrix(t, defect)
			require.False(t, report.IsValid)
			require.Contains(t, strings.Join(report.Violations, "\n"), expected)
		})
	}
}
