// Package tracing logs the profiles of slow queries, and exports requests as OpenTelemetry spans.
package tracing

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/requesttrace"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	// RequestIDHeader names the header, in the lower case of gRPC, that a response echoes.
	RequestIDHeader = "x-request-id"
	// ParentHeader names the header of the W3C Trace Context.
	ParentHeader = "traceparent"

	maxRequestIDLength = 128
	// maxSlowQueryRate, per second, keeps an overload from flooding the log.
	maxSlowQueryRate = 10
)

// Config describes a Tracer.
type Config struct {
	// SlowQueryThreshold is 0 if no query is logged.
	SlowQueryThreshold time.Duration
	// Endpoint is the URL of an OTLP/HTTP collector, which shows the steps of a request beside the caller's own spans.
	// It is "" by default, because no collector's address is known. Set it if callers trace (journal/tracing.md).
	Endpoint          string
	NodeName, Version string
	Logger            *slog.Logger
}

// Tracer observes the requests of one node. A nil Tracer observes none.
type Tracer struct {
	config Config
	// provider is nil without an endpoint.
	provider     *sdktrace.TracerProvider
	slowQueries  *rate.Limiter
	omittedCount atomic.Int64
}

// NewTracer returns a Tracer that the caller must close.
func NewTracer(config Config) (tracer *Tracer, err error) {
	tracer = &Tracer{config: config, slowQueries: rate.NewLimiter(maxSlowQueryRate, maxSlowQueryRate)}
	if config.Endpoint != "" {
		tracer.provider, err = newProvider(config)
	}
	return tracer, err
}

// Request is one request in progress.
type Request struct {
	requesttrace.Trace
	tracer     *Tracer
	start      time.Time
	method, id string
	parent     trace.SpanContext
}

// StartRequest takes the values of RequestIDHeader and ParentHeader, which may be empty or invalid.
// The coordinator reports to the Request through the returned context.
func (t *Tracer) StartRequest(ctx context.Context, method, requestID, traceparent string) (context.Context, *Request) {
	if t == nil || t.provider == nil && t.config.SlowQueryThreshold == 0 {
		return ctx, nil
	}
	request := &Request{tracer: t, start: time.Now(), method: method, id: requestID}
	if traceparent != "" {
		carrier := propagation.MapCarrier{ParentHeader: traceparent}
		request.parent = trace.SpanContextFromContext(propagation.TraceContext{}.Extract(ctx, carrier))
	}
	// Under the default threshold, the calls that the nodes do not report are about 1% of a slow query each.
	threshold := t.config.SlowQueryThreshold
	request.NeedsEveryProfile = request.isSampled() || threshold > 0 && threshold < 10*requesttrace.VolunteeredDuration
	if !request.isSampled() {
		request.MinReportedDuration = cmp.Or(threshold, math.MaxInt64)
	}
	return requesttrace.WithTrace(ctx, &request.Trace), request
}

func (r *Request) isSampled() bool { return r.tracer.provider != nil && r.parent.IsSampled() }

// Finish ends a request, which may be nil. failure is nil if it has succeeded.
func (r *Request) Finish(failure *apierror.Error) {
	if r == nil {
		return
	}
	t := r.tracer
	threshold := t.config.SlowQueryThreshold
	isSlow := r.Source != nil && threshold > 0 && time.Since(r.start) > threshold
	if isSlow && !t.slowQueries.Allow() {
		t.omittedCount.Add(1)
		isSlow = false
	}
	traceID := r.parent.TraceID()
	if r.isSampled() || isSlow && t.provider != nil && !r.parent.IsValid() {
		traceID = r.exportSpans(failure)
	}
	if isSlow {
		r.logSlowQuery(traceID, failure)
	}
}

// getID returns the request's ID as valid UTF-8 of a bounded length.
func (r *Request) getID() string {
	characters := []rune(r.id)
	return string(characters[:min(len(characters), maxRequestIDLength)])
}

// jsonText is logged as an object in the JSON format, and as a string in the text format.
type jsonText []byte

func (j jsonText) MarshalJSON() ([]byte, error) { return j, nil }
func (j jsonText) MarshalText() ([]byte, error) { return j, nil }

func (r *Request) logSlowQuery(traceID trace.TraceID, failure *apierror.Error) {
	var profile bytes.Buffer
	_ = jsonapi.WriteResponse(&profile, r.Source.BuildProfile()) // A buffer takes every write.
	attributes := []any{"method", r.method, "duration", time.Since(r.start), "request_id", r.getID()}
	if traceID.IsValid() {
		attributes = append(attributes, "trace_id", traceID.String())
	}
	if failure != nil {
		attributes = append(attributes, "error", apierror.GetCodeName(failure.Code))
	}
	if omittedCount := r.tracer.omittedCount.Swap(0); omittedCount > 0 {
		attributes = append(attributes, "omitted_count", omittedCount)
	}
	r.tracer.config.Logger.Warn("slow query", append(attributes, "profile", jsonText(bytes.TrimSpace(profile.Bytes())))...)
}
