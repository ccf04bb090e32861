// Package conformance_test checks the promises of docs/reference/api.md against node
// processes. It uses plain HTTP and the generated gRPC stub, not the Go client.
package conformance_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	// waitTimeout detects a cluster that is stuck, not one that is slow.
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	dimensions   = 4
	// lagBound is the default of init.
	lagBound = 5 * time.Second
)

var (
	lastKey    atomic.Uint64
	httpClient = &http.Client{
		Timeout: waitTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 16, ExpectContinueTimeout: waitTimeout},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	// shared has 3 nodes and the default schema. Each test uses its own ids and seller.
	shared struct {
		once      sync.Once
		directory string
		cluster   *localcluster.Cluster
		err       error
	}
)

// TestMain lets the test binary act as the lagbound binary.
func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	testtier.RequireIntegrationPackage()
	m.Run()
	if shared.cluster != nil {
		shared.cluster.Kill()
	}
	if err := os.RemoveAll(shared.directory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// testClient sends each request to the next running node.
type testClient struct {
	*localcluster.Cluster
	t            *testing.T
	requestCount atomic.Uint64
}

// connectShared marks t as parallel, and returns a client of the shared cluster.
func connectShared(t *testing.T) *testClient {
	t.Parallel()
	shared.once.Do(func() { shared.err = startShared() })
	require.NoError(t, shared.err)
	return &testClient{Cluster: shared.cluster, t: t}
}

func startShared() (err error) {
	if shared.directory, err = os.MkdirTemp("", "lagbound-conformance-"); err != nil {
		return err
	}
	if shared.cluster, err = localcluster.Start(localcluster.Config{
		Binary: os.Args[0], Directory: shared.directory, NodeCount: 3,
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	_, err = shared.cluster.Init(ctx, &v1.InitRequest{Schema: &v1.Schema{Dimensions: dimensions}})
	return err
}

// startNodes returns nodes that are in no cluster yet.
func startNodes(t *testing.T, config localcluster.Config) *testClient {
	config.OnExit = func(_ *localcluster.Node, err error) { t.Error(err) }
	nodes := clustertest.NewCluster(t, config)
	require.NoError(t, nodes.StartNodes())
	return &testClient{Cluster: nodes, t: t}
}

func startCluster(t *testing.T, config localcluster.Config, request *v1.InitRequest) *testClient {
	c := startNodes(t, config)
	request.Replicas = cmp.Or(request.Replicas, uint32(min(config.NodeCount, 3)))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := c.Init(ctx, request)
	require.NoError(t, err)
	return c
}

func (c *testClient) runSubtest(name string, test func(*testClient)) {
	c.t.Run(name, func(t *testing.T) { test(&testClient{Cluster: c.Cluster, t: t}) })
}

type object = map[string]any

type apiError struct {
	Code, Message string
	RetryAfterMs  int `json:"retry_after_ms"`
}

func (e *apiError) isRetryable() bool {
	return e != nil && slices.Contains([]string{"OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"}, e.Code)
}

type record struct {
	ID        string
	Version   uint64
	Fields    object
	Embedding []float32
	Payload   json.RawMessage
	Distance  *float64
}

type result struct {
	Version uint64
	Found   bool
	Error   *apiError
}

// response has the keys of every JSON response that the tests read.
type response struct {
	status int
	header http.Header
	body   string

	record
	Found         bool
	Error         *apiError
	Results       []result
	Records       []*record
	Count         int
	NextCursor    string              `json:"next_cursor"`
	MissingShards []uint64            `json:"missing_shards"`
	MissingRanges []map[string]string `json:"missing_ranges"`
	PurgeID       string              `json:"purge_id"`
	State         string
	DeletedCount  int `json:"deleted_count"`
}

func (r *response) listIDs() []string {
	ids := []string{}
	for _, found := range r.Records {
		ids = append(ids, found.ID)
	}
	return ids
}

// listCodes returns the error code of each result, or OK.
func (r *response) listCodes() (codes []string) {
	for _, outcome := range r.Results {
		codes = append(codes, cmp.Or(outcome.Error, &apiError{Code: "OK"}).Code)
	}
	return codes
}

// encodeJSON returns a string unchanged, and any other value as JSON.
func encodeJSON(value any) string {
	if text, isText := value.(string); isText {
		return text
	}
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(data)
}

func (c *testClient) chooseNode() *localcluster.Node {
	nodes := slices.DeleteFunc(c.GetNodes(), func(node *localcluster.Node) bool { return !node.IsRunning() })
	return nodes[c.requestCount.Add(1)%uint64(len(nodes))]
}

// exchange makes one attempt, and is safe to call from any goroutine. route is a
// method and a path, and key is the idempotency key or "".
func (c *testClient) exchange(route, body, key string) (*response, error) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.chooseNode().GetURL(path), strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	if len(body) > 1<<20 {
		// A refusal then arrives before the upload, instead of racing with it.
		request.Header.Set("Expect", "100-continue")
	}
	reply, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	decoded := &response{status: reply.StatusCode, header: reply.Header, body: string(data)}
	if err == nil && strings.HasPrefix(path, "/v1/") {
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.UseNumber()
		err = decoder.Decode(decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%.100s returned status %d and %.200q: %w", route, reply.StatusCode, data, err)
	}
	if reply.StatusCode == http.StatusTooManyRequests &&
		(reply.Header.Get("Retry-After") == "" || decoded.Error.RetryAfterMs == 0) {
		return nil, fmt.Errorf("status 429 lacks Retry-After or retry_after_ms: %s", data)
	}
	return decoded, nil
}

// exchangeWithRetries repeats the request while it or one of its operations has a
// retryable error.
func (c *testClient) exchangeWithRetries(route, body, key string) (*response, error) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		reply, err := c.exchange(route, body, key)
		if err != nil || !reply.Error.isRetryable() && !slices.ContainsFunc(reply.Results, func(r result) bool {
			return r.Error.isRetryable()
		}) {
			return reply, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%.100s was refused for %s: %.500s", route, waitTimeout, reply.body)
		}
	}
}

func generateKey() string { return fmt.Sprint("key-", lastKey.Add(1)) }

func (c *testClient) sendOnce(route string, body any) *response {
	c.t.Helper()
	reply, err := c.exchange(route, encodeJSON(body), "")
	require.NoError(c.t, err)
	return reply
}

func (c *testClient) sendWithKey(route string, body any, key string) *response {
	c.t.Helper()
	reply, err := c.exchangeWithRetries(route, encodeJSON(body), key)
	require.NoError(c.t, err)
	return reply
}

func (c *testClient) requireSuccess(route string, body any) *response {
	c.t.Helper()
	reply := c.sendWithKey(route, body, generateKey())
	require.Equal(c.t, http.StatusOK, reply.status, "%.100s: %.500s", route, reply.body)
	return reply
}

var errorCodes = map[int]string{
	400: "INVALID_ARGUMENT", 404: "NOT_FOUND", 405: "INVALID_ARGUMENT", 409: "VERSION_CONFLICT",
	413: "INVALID_ARGUMENT", 503: "UNAVAILABLE", 507: "CAPACITY_EXCEEDED",
}

func (c *testClient) checkError(reply *response, expectedStatus int, expectedFragments ...string) {
	c.t.Helper()
	require.Equal(c.t, expectedStatus, reply.status, "%.500s", reply.body)
	require.Equal(c.t, errorCodes[expectedStatus], reply.Error.Code)
	require.Less(c.t, len(reply.Error.Message), 2000, "message length")
	for _, fragment := range expectedFragments {
		require.Contains(c.t, reply.Error.Message, fragment)
	}
}

func (c *testClient) requireError(route string, body any, expectedStatus int, expectedFragments ...string) {
	c.t.Helper()
	c.checkError(c.sendWithKey(route, body, generateKey()), expectedStatus, expectedFragments...)
}

func (c *testClient) sendBatch(operations ...object) *response {
	c.t.Helper()
	reply := c.requireSuccess("POST /v1/write", object{"operations": operations})
	require.Len(c.t, reply.Results, len(operations))
	return reply
}

// write requires that every operation succeeds.
func (c *testClient) write(operations ...object) {
	c.t.Helper()
	for chunk := range slices.Chunk(operations, 1000) {
		for _, outcome := range c.sendBatch(chunk...).Results {
			require.Nil(c.t, outcome.Error)
		}
	}
}

func (c *testClient) countRecords(filter object) int {
	c.t.Helper()
	return c.requireSuccess("POST /v1/count", object{"filter": filter, "consistency": "strong"}).Count
}

// waitForLagBound returns once bounded requests must cover every earlier write. A strong
// request does not ensure that, because it waits for only one replica of each shard.
func waitForLagBound() { time.Sleep(lagBound) }

// listPages follows every cursor. It calls betweenPages, unless nil, before each later page.
func (c *testClient) listPages(request object, betweenPages func()) (records []*record) {
	c.t.Helper()
	defer delete(request, "cursor")
	for {
		page := c.requireSuccess("POST /v1/query", request)
		if records = append(records, page.Records...); page.NextCursor == "" {
			return records
		}
		require.Len(c.t, page.Records, request["limit"].(int), "only a full page has a next_cursor")
		if request["cursor"] = page.NextCursor; betweenPages != nil {
			betweenPages()
		}
	}
}

// waitUntil polls on the test's goroutine, so that condition may use require.
func (c *testClient) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timeout of %s while waiting until %s", waitTimeout, description)
	}
}

func (c *testClient) requireConsistent(expectedCount int) {
	c.t.Helper()
	require.JSONEq(c.t, fmt.Sprintf(`{"consistent": true, "record_count": %d, "missing_count": 0, "stale_count": 0,
		"duplicate_count": 0, "unreachable_count": 0, "diverged_replica_count": 0}`, expectedCount),
		c.requireSuccess("POST /v1/verify", "").body)
}

func (c *testClient) requireMemoryWithinLimit() {
	c.t.Helper()
	clustertest.RequireMemoryWithinLimit(c.t, c.Cluster)
}
