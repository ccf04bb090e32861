package faults

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/driver"
)

// scanPageSize gives a scan of all records about 30 pages.
const scanPageSize = 200

// clientWorkload runs the workload and the change feeds through HTTP and the Go
// client. It adds paging cursors and idempotency keys that are held across faults.
type clientWorkload struct {
	featureWorkload
	goClient *client.Client
	// acknowledged belongs to one client until the workload stops.
	acknowledged []driver.Batch
}

// TestSeededClientSchedules runs the client workload through the faults of
// TestSeededFeatureSchedules and a paused leader, which makes the Go client hedge.
func TestSeededClientSchedules(t *testing.T) {
	runSeeds(t, 1, 40, func(t *testing.T, seed uint64) {
		newClientWorkload(t, clusterConfig{seed: seed}).runClientSchedule(findFault(t, "pause-leader"))
	})
}

func newClientWorkload(t *testing.T, config clusterConfig) *clientWorkload {
	config.nodeCount, config.shardCount = []int{5, 3, 3, 3}[config.seed%4], []int{0, 1, 2, 1}[config.seed%4]
	config.lagBound = 2 * time.Second
	return &clientWorkload{featureWorkload: featureWorkload{testCluster: startCluster(t, config)}}
}

func (w *clientWorkload) runClientSchedule(addedFaults ...fault) {
	faults := shuffleFaults(w.random, append(drawFeatureFaults(w.random), addedFaults...))
	w.StartClients()
	w.injectFaults(faults)
	w.finishClients()
	if w.shardCount == 1 {
		require.Greater(w.t, len(w.listFirstHashes()), 1, "shard count after a node has joined")
	}
}

// newGoClient returns a client with the default retries, hedges and routing.
func (c *testCluster) newGoClient() *client.Client {
	return clustertest.NewClient(c.t, client.Config{Endpoints: c.processes.GetEndpoints(), Timeout: recoveryTimeout})
}

func (w *clientWorkload) StartClients() {
	w.goClient = w.newGoClient()
	transport := &http.Transport{MaxIdleConnsPerHost: 32}
	w.t.Cleanup(transport.CloseIdleConnections)
	w.onConnect = func(node *testNode) {
		node.client.Service = &rotatingService{
			LagboundClient: node.client.Service, clients: []dataClient{w.goClient, httpClient{node.GetURL(""), transport}},
		}
	}
	forEach(w.getNodes(), w.onConnect)
	if w.changeRetention == 0 {
		w.startFeeds()
	} else {
		// A cursor from the start would expire while the initial records are written.
		w.writeColdRecords()
		w.StartWorkload()
		w.Workload.StartClient(nil, 50*time.Millisecond, w.readLateFeed)
	}
	w.Workload.StartClient(nil, 40*time.Millisecond, w.Workload.SendRepeatedIDs)
	w.Workload.StartClient(nil, 40*time.Millisecond, w.sendOrRepeatBatch)
	w.Workload.StartClient(nil, time.Second, w.Workload.ReadSnapshot)
	for range 2 {
		w.Workload.StartClient(nil, time.Second, w.scanWithPauses)
	}
	for _, request := range []checker.QueryRequest{
		{}, {IsStrong: true}, {OrderByPrice: true}, {OrderByPrice: true, IsDescending: true, IsStrong: true},
	} {
		w.holdCursor(request)
	}
}

func (w *clientWorkload) finishClients() {
	w.StopWorkload()
	require.NotEmpty(w.t, w.acknowledged)
	w.logEvent("repeat %d acknowledged batches", len(w.acknowledged))
	for _, writes := range w.acknowledged {
		driver.RunWithTimeout(driver.RequestTimeout, func(ctx context.Context) {
			w.getNextNode().client.Write(ctx, writes.Key, writes.Writes)
		})
		w.Settle(w.getNodes(), writes)
	}
	w.Converge()
	w.drainFeeds()
}

// sendOrRepeatBatch sends a new batch, or repeats one that was acknowledged at any earlier time.
func (w *clientWorkload) sendOrRepeatBatch(ctx context.Context, random driver.Generator, node *testNode) {
	if len(w.acknowledged) > 0 && random.IsChosen(60) {
		writes := w.acknowledged[random.IntN(len(w.acknowledged))]
		node.client.Write(ctx, writes.Key, writes.Writes)
		return
	}
	writes := driver.Batch{Key: driver.GenerateToken(), Writes: w.Workload.GenerateBatch(random).Writes}
	node.client.Write(ctx, writes.Key, writes.Writes)
	if !slices.ContainsFunc(writes.Writes, func(write *checker.Write) bool { return write.GetAcknowledgment() == nil }) {
		w.acknowledged = append(w.acknowledged, writes)
	}
}

// pausingClient calls pause before each query that has a cursor.
type pausingClient struct {
	dataClient
	pause func()
}

func (p pausingClient) Query(ctx context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	if request.Cursor != "" {
		p.pause()
	}
	return p.dataClient.Query(ctx, request)
}

// scanAllPages requires that the Go client gets every page, whatever happens during pause.
func (w *clientWorkload) scanAllPages(request checker.QueryRequest, pause func()) {
	scanner := *w.getNodes()[0].client
	scanner.Service = &rotatingService{clients: []dataClient{pausingClient{w.goClient, pause}}}
	request.Kind, request.Limit, request.MaxPages = checker.FieldQuery, scanPageSize, 0
	query := scanner.Query(context.Background(), request)
	assert.NoError(w.t, driver.ConvertCall(query.GetLastPage().Call), "page %d of %+v", len(query.Pages), request)
}

func (w *clientWorkload) scanWithPauses(_ context.Context, random driver.Generator, _ *testNode) {
	request := random.GenerateQuery(checker.FieldQuery, random.IsChosen(50))
	request.Filter = checker.Filter{ExcludedSeller: random.GenerateSeller()}
	w.scanAllPages(request, func() {
		select {
		case <-w.Workload.Done():
		case <-time.After(time.Duration(random.IntN(300)) * time.Millisecond):
		}
	})
}

// holdCursor reads the first page now, and the others once the workload stops.
func (w *clientWorkload) holdCursor(request checker.QueryRequest) {
	firstPageRead := make(chan struct{})
	reportFirstPage := sync.OnceFunc(func() { close(firstPageRead) })
	w.Workload.Go(func() {
		defer reportFirstPage()
		w.scanAllPages(request, func() {
			reportFirstPage()
			<-w.Workload.Done()
		})
	})
	<-firstPageRead
}
