package operations

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const (
	httpTraceID, grpcTraceID = "4bf92f3577b34da6a3ce929d0e0e4736", "0af7651916cd43dd8448eb211c80319c"
	parentSpanID             = "00f067aa0ba902b7"
)

// spanCollector is an OTLP/HTTP collector.
type spanCollector struct {
	mutex sync.Mutex
	// spans is indexed by trace ID and name.
	spans map[[2]string]*tracepb.Span
}

func (c *spanCollector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	export := &collectorpb.ExportTraceServiceRequest{}
	if err != nil || request.URL.Path != "/v1/traces" || proto.Unmarshal(body, export) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
		c.spans[[2]string{hex.EncodeToString(span.TraceId), span.Name}] = span
	}
}

func (c *spanCollector) waitForSpan(t *testing.T, traceID, name string) (span *tracepb.Span) {
	waitUntil(t, func(collect *assert.CollectT) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		span = c.spans[[2]string{traceID, name}]
		require.NotNil(collect, span, "expected %s among %v", name, c.spans)
	})
	return span
}

// postTraced returns the response's request ID and body.
func postTraced(t *testing.T, url, body string, header http.Header) (requestID, response string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	result, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer result.Body.Close()
	content, err := io.ReadAll(result.Body)
	require.NoError(t, err)
	return result.Header.Get("X-Request-Id"), string(content)
}

func TestRequestsAreExportedUnderTheirTraceparent(t *testing.T) {
	t.Parallel()
	collector := &spanCollector{spans: map[[2]string]*tracepb.Span{}}
	server := httptest.NewServer(collector)
	t.Cleanup(server.Close)
	c := startCluster(t, localcluster.Config{NodeCount: 3, Arguments: []string{"--otlp-endpoint", server.URL}})
	c.putRecords("a", 20)

	requestID, body := postTraced(t, c.nodes[0].GetURL("/v1/search"), `{"embedding": [1, 2], "consistency": "strong"}`,
		http.Header{"X-Request-Id": {"page-7"}, "Traceparent": {"00-" + httpTraceID + "-" + parentSpanID + "-01"}})
	require.Equal(t, "page-7", requestID)
	require.NotContains(t, body, "profile")
	root := collector.waitForSpan(t, httpTraceID, "lagbound.v1.Lagbound/Search")
	require.Equal(t, parentSpanID, hex.EncodeToString(root.ParentSpanId))
	for _, name := range []string{"vector_search", "read_records"} {
		child := collector.waitForSpan(t, httpTraceID, name)
		require.Equal(t, root.SpanId, child.ParentSpanId)
		require.LessOrEqual(t, root.StartTimeUnixNano, child.EndTimeUnixNano)
		require.LessOrEqual(t, child.EndTimeUnixNano, root.EndTimeUnixNano)
	}

	connection, err := grpc.NewClient(c.nodes[1].GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(newContext(t),
		"x-request-id", "get-8", "traceparent", "00-"+grpcTraceID+"-"+parentSpanID+"-01")
	var header metadata.MD
	_, err = lagboundv1.NewLagboundClient(connection).Get(ctx, &lagboundv1.GetRequest{Id: "absent"}, grpc.Header(&header))
	require.Error(t, err)
	require.Equal(t, []string{"get-8"}, header.Get("x-request-id"))
	require.Equal(t, "NOT_FOUND", collector.waitForSpan(t, grpcTraceID, "lagbound.v1.Lagbound/Get").Status.Message)
}

func TestSlowQueriesAreLoggedWithTheirProfiles(t *testing.T) {
	t.Parallel()
	arguments := []string{"--slow-query-threshold", "1ns", "--log-format", "json"}
	c := startCluster(t, localcluster.Config{NodeCount: 1, Arguments: arguments})
	c.putRecords("a", 20)
	node := c.nodes[0]
	postTraced(t, node.GetURL("/v1/count"), `{"filter": {"seller": "a"}, "consistency": "strong"}`,
		http.Header{"X-Request-Id": {`a "quoted" id`}, "Traceparent": {"malformed"}})
	waitForLog(t, node, `"msg":"slow query","method":"Count",.*"request_id":"a \\"quoted\\" id",.*"count_results":20`)

	generatedID, _ := postTraced(t, node.GetURL("/v1/query"), `{}`, http.Header{})
	require.NotEmpty(t, generatedID)
	waitForLog(t, node, `"method":"Query",.*"request_id":"`+generatedID+`","profile":\{"total_us":\d+,"nodes":\[\{"node":"n1"`)

	requestID, _ := postTraced(t, node.GetURL("/no-route"), "", http.Header{"X-Request-Id": {"lost"}})
	require.Equal(t, "lost", requestID)
}
