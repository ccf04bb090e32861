package operations

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/clustertest"
)

const (
	workerCount       = 4
	iterationInterval = 10 * time.Millisecond
)

// A workload creates one record, reads it back, and searches. It fails on any error.
type workload func(id string) error

// startLoad repeats each workload. The returned function stops them, requires that
// none failed, and returns the number of records created.
func startLoad(t *testing.T, workloads ...workload) func() int {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	var recordCount atomic.Int64
	for _, run := range workloads {
		for range workerCount {
			workers.Go(func() {
				for ctx.Err() == nil && assert.NoError(t, run(fmt.Sprint("load", recordCount.Add(1)))) {
					time.Sleep(iterationInterval)
				}
			})
		}
	}
	t.Cleanup(workers.Wait)
	return func() int {
		cancel()
		workers.Wait()
		require.False(t, t.Failed())
		require.Greater(t, recordCount.Load(), int64(workerCount*len(workloads)))
		return int(recordCount.Load())
	}
}

func (c *testCluster) newClientWorkload() workload {
	return func(id string) error {
		ctx := c.t.Context()
		if _, err := c.client.Put(ctx, &lagboundv1.PutRequest{
			Id: id, Embedding: []float32{1, 2}, Fields: client.Fields{"price": client.Int64(1)},
		}); err != nil {
			return err
		}
		if _, err := c.client.Get(ctx, &lagboundv1.GetRequest{Id: id}); err != nil {
			return err
		}
		_, err := c.client.Search(ctx, &lagboundv1.SearchRequest{LikeId: id})
		return err
	}
}

// newHTTPWorkload acts as a load balancer that never retries: it rotates requests
// over the nodes whose latest readiness check passed.
func (c *testCluster) newHTTPWorkload() workload {
	isReady := make([]atomic.Bool, len(c.nodes))
	for i, node := range c.nodes {
		isReady[i].Store(true)
		go func() {
			for ; c.t.Context().Err() == nil; time.Sleep(clustertest.PollInterval) {
				code, _ := c.sendRequest("GET", node.GetURL("/readyz"), "", "")
				isReady[i].Store(code == http.StatusOK)
			}
		}()
	}
	var turn atomic.Int64
	send := func(method, path, body string) error {
		first := int(turn.Add(1))
		for offset := range c.nodes {
			if i := (first + offset) % len(c.nodes); isReady[i].Load() {
				if code, response := c.sendRequest(method, c.nodes[i].GetURL(path), "", body); code != http.StatusOK {
					return fmt.Errorf("%s: %s %s on %s returned %d: %s",
						time.Now().Format(time.StampMilli), method, path, c.nodes[i].Name, code, strings.TrimSpace(response))
				}
				return nil
			}
		}
		return fmt.Errorf("%s %s found no ready node", method, path)
	}
	return func(id string) error {
		if err := send("PUT", "/v1/records/"+id, `{"embedding": [2, 1]}`); err != nil {
			return err
		}
		if err := send("GET", "/v1/records/"+id, ""); err != nil {
			return err
		}
		return send("POST", "/v1/search", `{"embedding": [1, 1], "consistency": "strong"}`)
	}
}
