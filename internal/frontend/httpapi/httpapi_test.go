package httpapi_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
	"github.com/lagbound/lagbound/test/testtier"
)

type reply struct {
	status int
	header http.Header
	body   string
}

// sendRequest takes headers as alternating names and values.
func sendRequest(t *testing.T, servers edgetest.Servers, method, target, body string, headers ...string) reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+servers.HTTPAddress+target,
		strings.NewReader(body))
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	if request.Header.Get("Transfer-Encoding") == "chunked" {
		request.ContentLength = -1
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return reply{response.StatusCode, response.Header, string(text)}
}

func requireReply(t *testing.T, actual reply, expectedStatus int, expectedText string) {
	t.Helper()
	require.Equal(t, expectedStatus, actual.status, actual.body)
	require.Contains(t, actual.body, expectedText)
}

// recordingService keeps its latest Put or Delete request, and returns err.
type recordingService struct {
	edgetest.Service
	mutex   sync.Mutex
	request proto.Message
	err     error
}

func (s *recordingService) recordRequest(request proto.Message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.request = request
	return s.err
}

func (s *recordingService) requireRequest(t *testing.T, expected proto.Message) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.True(t, proto.Equal(expected, s.request), "expected %v, got %v", expected, s.request)
}

func (s *recordingService) Put(_ context.Context, request *lagboundv1.PutRequest) (*lagboundv1.PutResponse, error) {
	return &lagboundv1.PutResponse{Version: 1}, s.recordRequest(request)
}

func (s *recordingService) Delete(_ context.Context, request *lagboundv1.DeleteRequest) (*lagboundv1.DeleteResponse, error) {
	return &lagboundv1.DeleteResponse{Version: 2}, s.recordRequest(request)
}

func TestPathHeaderAndQueryReachService(t *testing.T) {
	service := &recordingService{}
	servers := edgetest.Start(t, httpapi.Config{Service: service})
	for _, id := range []string{"a/b", ".", "..", "../status", "a b?#%2F+", "é", "/"} {
		actual := sendRequest(t, servers, "PUT", "/v1/records/"+url.PathEscape(id), `{"payload": [1, 2]}`,
			"Idempotency-Key", "k", "Content-Type", "application/x-www-form-urlencoded")
		requireReply(t, actual, 200, `{"version":1,`)
		service.requireRequest(t, &lagboundv1.PutRequest{Id: id, Payload: "[1, 2]", IdempotencyKey: "k"})
	}
	requireReply(t, sendRequest(t, servers, "DELETE", "/v1/records/%2E%2E?if_version=0", ""),
		200, `{"version":2,"found":false,"applied":false}`)
	service.requireRequest(t, &lagboundv1.DeleteRequest{Id: "..", IfVersion: new(uint64(0))})
	servers.WaitUntilIdle(t)
}

func TestInvalidRequestsDoNotReachService(t *testing.T) {
	service := &recordingService{}
	servers := edgetest.Start(t, httpapi.Config{Service: service})
	for _, test := range []struct {
		method, target, body string
		status               int
		expected             string
	}{
		{"GET", "/v2/records", "", 404, `"code":"NOT_FOUND"`},
		{"POST", "/v1/records/a", "", 405, "allows DELETE, GET, PATCH, PUT"},
		{"PUT", "/v1/records/%FF", "{}", 400, "expected UTF-8"},
		{"PUT", "/v1/records/a", "", 400, "the body is empty"},
		{"PUT", "/v1/records/a", " \n", 400, "the body is empty"},
		{"PUT", "/v1/records/a?if_version=1", "{}", 400, "is unknown"},
		{"PUT", "/v1/records/a", `{"fields":{"price":{}}}`, 400, "fields.price is an object"},
		{"PUT", "/v1/records/a", `{"payload":[` + edgetest.MaxPayload + `]}`, 413, "payload is 65538 bytes"},
		{"DELETE", "/v1/records/a?if_version=", "", 400, "if_version is"},
		{"DELETE", "/v1/records/a?if_version=1&if_version=2", "", 400, "appears 2 times"},
		{"DELETE", "/v1/records/a", `{"if_version":1}`, 400, "unknown key"},
		{"POST", "/v1/write", `{"operations":[{}` + strings.Repeat(",{}", 5<<20) + "]}", 400, "limit of 1000"},
	} {
		actual := sendRequest(t, servers, test.method, test.target, test.body)
		requireReply(t, actual, test.status, test.expected)
		require.Equal(t, "application/json", actual.header.Get("Content-Type"))
	}
	service.requireRequest(t, nil)
	servers.WaitUntilIdle(t)
}

func TestErrorStatuses(t *testing.T) {
	for status, err := range map[int]error{
		409: apierror.New(apierror.VersionConflict, "m"),
		429: apierror.NewOverloaded(1200*time.Millisecond, "m"),
		503: apierror.New(apierror.Unavailable, "m"),
		504: errors.New("m"),
		507: apierror.New(apierror.CapacityExceeded, "m"),
	} {
		actual := sendRequest(t, edgetest.Start(t, httpapi.Config{Service: &recordingService{err: err}}),
			"PUT", "/v1/records/a", "{}")
		requireReply(t, actual, status, `"message":"m"`)
		if status == http.StatusTooManyRequests {
			require.Equal(t, "2", actual.header.Get("Retry-After"))
			require.JSONEq(t, `{"error":{"code":"OVERLOADED","message":"m","retry_after_ms":1200}}`, actual.body)
		}
	}
}

func TestInvalidOperationFailsAlone(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	actual := sendRequest(t, servers,
		"POST", "/v1/write", `{"operations":[{"op":"put","id":"a"},{"op":"put","id":"b","embedding":[]}]}`)
	requireReply(t, actual, 200,
		`{"results":[{"version":1,"found":false,"applied":false},{"error":{"code":"INVALID_ARGUMENT","message":"operations[1].embedding is an empty`)
}

func TestRequestSizeLimit(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	body := edgetest.NewWriteBody(255)
	body += strings.Repeat(" ", record.MaxRequestBytes-len(body))
	for _, encoding := range []string{"identity", "chunked"} {
		requireReply(t, sendRequest(t, servers, "POST", "/v1/write", body, "Transfer-Encoding", encoding), 200, "results")
		requireReply(t, sendRequest(t, servers, "POST", "/v1/write", body+" ", "Transfer-Encoding", encoding), 413,
			"limit of 16777216")
	}
	servers.WaitUntilIdle(t)
}

func dialHTTP(t *testing.T, servers edgetest.Servers, text string) net.Conn {
	socket, err := net.Dial("tcp", servers.HTTPAddress)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	_, err = io.WriteString(socket, text)
	require.NoError(t, err)
	return socket
}

func formatPost(path string, length int, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, length, body)
}

func readStatus(t *testing.T, socket net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestOversizedRequestIsRefusedBeforeAndAfterItsBody(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	const length = 17 << 20
	require.Equal(t, 413, readStatus(t, dialHTTP(t, servers, formatPost("/v1/write", length, ""))))
	require.Equal(t, 413, readStatus(t, dialHTTP(t, servers, formatPost("/v1/write", length, strings.Repeat(" ", length)))))
}

func TestStalledClientsReleaseMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	readBody := `{"ids":["a"` + strings.Repeat(`,"a"`, 199) + `]}`
	dialHTTP(t, servers, formatPost("/v1/read", len(readBody), readBody))
	sender := dialHTTP(t, servers, formatPost("/v1/write", 1<<20, strings.Repeat(" ", 32<<10)))
	require.Eventually(t, func() bool { return servers.Budget.Used() > 13<<20 }, 10*time.Second, time.Millisecond)

	const pressureBytes = 16 << 20
	require.NoError(t, servers.Budget.TryReserve(pressureBytes))
	require.Equal(t, 503, readStatus(t, sender))
	require.Eventually(t, func() bool { return servers.Budget.Used() == pressureBytes }, 30*time.Second, time.Millisecond)
}

func TestIdleConnectionsYieldToNewOnes(t *testing.T) {
	t.Parallel()
	const connectionLimit = 32
	servers := edgetest.Start(t, httpapi.Config{
		Service: &edgetest.Service{}, Budget: memory.NewBudget("requests", connectionLimit*32<<10),
	})
	oldest := dialHTTP(t, servers, "")
	for range 2 * connectionLimit {
		dialHTTP(t, servers, "GET /healthz HT")
	}
	requireReply(t, sendRequest(t, servers, "GET", "/healthz", ""), 200, "ok")
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestForeignPagesAreRefused(t *testing.T) {
	page := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "dashboard") })
	servers := edgetest.Start(t, httpapi.Config{
		Service: &edgetest.Service{}, Dashboard: page, AllowedHosts: []string{"proxy.test"},
	})
	for _, headers := range [][]string{
		{"Host", "other.test"},
		{"Host", "localhost.other.test", "Origin", "http://localhost.other.test"},
		{"Origin", "http://other.test"},
		{"Origin", "http://127.0.0.1:1"},
		{"Origin", "null"},
		{"Sec-Fetch-Site", "cross-site"},
	} {
		requireReply(t, sendRequest(t, servers, "POST", "/v1/write", "", headers...), 403, "PERMISSION_DENIED")
		requireReply(t, sendRequest(t, servers, "GET", "/v1/records/a", "", headers...), 403, "PERMISSION_DENIED")
	}
	for _, headers := range [][]string{
		{"Host", "localhost:7400"},
		{"Host", "[::1]:7400"},
		{"Host", "proxy.test"},
		{"Origin", "http://" + servers.HTTPAddress, "Sec-Fetch-Site", "same-origin"},
	} {
		requireReply(t, sendRequest(t, servers, "POST", "/v1/write", "", headers...), 200, "results")
	}
	requireReply(t, sendRequest(t, servers, "GET", "/", "", "Sec-Fetch-Site", "cross-site"), 200, "dashboard")
}

func TestOperatorRoutes(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{
		Service: &edgetest.Service{}, CheckReady: func() error { return errors.New("not initialized") },
	})
	requireReply(t, sendRequest(t, servers, "GET", "/readyz", ""), 503, "not initialized")
	requireReply(t, sendRequest(t, servers, "HEAD", "/healthz", ""), 200, "")
	requireReply(t, sendRequest(t, servers, "GET", "/debug/pprof/goroutine?debug=1", ""), 200, "goroutine profile")
}
