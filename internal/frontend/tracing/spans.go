package tracing

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/requesttrace"
)

const (
	// maxQueuedSpanCount bounds the memory of spans that wait for the collector. Further ones are dropped.
	maxQueuedSpanCount = 1024
	exportInterval     = time.Second
	closeTimeout       = 2 * time.Second
)

// parseEndpoint returns the URL to which spans are posted.
func parseEndpoint(endpoint string) (string, error) {
	text := endpoint
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("--otlp-endpoint is %q, expected an OTLP/HTTP URL such as http://collector:4318", endpoint)
	}
	if strings.Trim(parsed.Path, "/") == "" {
		parsed.Path = "/v1/traces"
	}
	return parsed.String(), nil
}

func newProvider(config Config) (*sdktrace.TracerProvider, error) {
	target, err := parseEndpoint(config.Endpoint)
	if err != nil {
		return nil, err
	}
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(target))
	if err != nil {
		return nil, fmt.Errorf("--otlp-endpoint: %w", err)
	}
	warnings := &rate.Sometimes{Interval: time.Minute}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		warnings.Do(func() { config.Logger.Warn("cannot export spans to --otlp-endpoint", "error", err) })
	}))
	return sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(exporter, sdktrace.WithMaxQueueSize(maxQueuedSpanCount),
			sdktrace.WithMaxExportBatchSize(maxQueuedSpanCount/4), sdktrace.WithBatchTimeout(exportInterval)),
		sdktrace.WithResource(newResource(config)),
	), nil
}

// newResource describes the node. OTEL_SERVICE_NAME and OTEL_RESOURCE_ATTRIBUTES override its defaults.
func newResource(config Config) *resource.Resource {
	defaults := []attribute.KeyValue{
		attribute.String("service.name", "lagbound"), attribute.String("service.instance.id", config.NodeName),
		attribute.String("service.version", config.Version),
	}
	return resource.NewSchemaless(append(defaults, resource.Environment().Attributes()...)...)
}

// Close exports the queued spans, unless the collector is slow.
func (t *Tracer) Close() {
	if t.provider != nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = t.provider.Shutdown(ctx) // The error handler has logged a failed export.
	}
}

// exportSpans queues a span for the request, and a child for each call in its profile.
func (r *Request) exportSpans(failure *apierror.Error) trace.TraceID {
	tracer := r.tracer.provider.Tracer("lagbound")
	ctx, span := tracer.Start(trace.ContextWithRemoteSpanContext(context.Background(), r.parent),
		"lagbound.v1.Lagbound/"+r.method, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(r.start),
		trace.WithAttributes(attribute.String("lagbound.request_id", r.getID())))
	if failure != nil {
		span.SetStatus(codes.Error, apierror.GetCodeName(failure.Code))
	}
	span.End()
	if r.Source != nil {
		for _, call := range r.Source.ListCalls() {
			exportCall(ctx, tracer, call)
		}
	}
	return span.SpanContext().TraceID()
}

// exportCall dates the span by the coordinator's clock alone, since the node's may differ.
func exportCall(ctx context.Context, tracer trace.Tracer, call requesttrace.Call) {
	profile, start := call.Profile, call.End
	name, plan, _ := strings.Cut(profile.GetPlan(), ": ")
	attributes := []attribute.KeyValue{
		attribute.String("lagbound.node", profile.GetNode()), attribute.String("lagbound.plan", plan),
	}
	for counter, amount := range profile.GetWork() {
		attributes = append(attributes, attribute.Int64("lagbound.work."+counter, int64(amount)))
	}
	for stage, microseconds := range profile.GetStageUs() {
		attributes = append(attributes, attribute.Int64("lagbound.stage_us."+stage, int64(microseconds)))
		start = start.Add(-time.Duration(microseconds) * time.Microsecond)
		if profile.GetPlan() == "" {
			name = stage
		}
	}
	_, span := tracer.Start(ctx, name, trace.WithTimestamp(start), trace.WithAttributes(attributes...))
	span.End(trace.WithTimestamp(call.End))
}
