package tracing

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/requesttrace"
)

type emptySource struct{}

func (emptySource) ListCalls() []requesttrace.Call    { return nil }
func (emptySource) BuildProfile() *lagboundv1.Profile { return &lagboundv1.Profile{} }

func TestOnlySlowQueriesAreLoggedAndAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		tracer, err := NewTracer(Config{SlowQueryThreshold: time.Second, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		require.NoError(t, err)
		runRequests := func(count int, source requesttrace.Source, duration time.Duration) (lineCount int) {
			log.Reset()
			requests := make([]*Request, count)
			for i := range requests {
				_, requests[i] = tracer.StartRequest(t.Context(), "Search", "a\nb", "")
				requests[i].Source = source
			}
			time.Sleep(duration)
			for _, request := range requests {
				request.Finish(nil)
			}
			return strings.Count(log.String(), "\n")
		}
		require.Zero(t, runRequests(1, emptySource{}, time.Second))
		require.Zero(t, runRequests(1, nil, time.Minute), "a long poll reads no index")
		require.Equal(t, maxSlowQueryRate, runRequests(maxSlowQueryRate+5, emptySource{}, 2*time.Second))
		require.Equal(t, 1, runRequests(1, emptySource{}, 2*time.Second))
		require.Contains(t, log.String(), `duration=2s request_id="a\nb" omitted_count=5`)
	})
}

func TestEndpointsAreAcceptedAsPeopleTypeThem(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"collector:4318":             "http://collector:4318/v1/traces",
		"https://collector/":         "https://collector/v1/traces",
		"http://collector/otlp/path": "http://collector/otlp/path",
		"grpc://collector:4317":      "",
	} {
		actual, err := parseEndpoint(endpoint)
		require.Equal(t, expected, actual)
		require.Equal(t, expected == "", err != nil, err)
	}
}

func TestEnvironmentOverridesTheResourceOfSpans(t *testing.T) {
	t.Setenv("OTEL_SERVICE_NAME", "listings")
	t.Setenv("OTEL_RESOURCE_ATTRIBUTES", "service.instance.id=pod-1")
	require.Equal(t, "service.instance.id=pod-1,service.name=listings,service.version=1",
		newResource(Config{NodeName: "n1", Version: "1"}).String())
}

func BenchmarkUntracedRequest(b *testing.B) {
	tracer, err := NewTracer(Config{SlowQueryThreshold: time.Second})
	require.NoError(b, err)
	for b.Loop() {
		_, request := tracer.StartRequest(context.Background(), "Search", "", "")
		request.Source = emptySource{}
		request.Finish(nil)
	}
}
