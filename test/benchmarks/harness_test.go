package benchmarks_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

const dimensions = 64

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	os.Exit(m.Run())
}

type cluster struct {
	*localcluster.Cluster
	client *client.Client
}

func startCluster(b *testing.B) *cluster { return startConfiguredCluster(b, localcluster.Config{}) }

func startConfiguredCluster(b *testing.B, config localcluster.Config) *cluster {
	config.NodeCount, config.Binary = 3, os.Getenv("LAGBOUND_BINARY")
	nodes := clustertest.NewCluster(b, config)
	require.NoError(b, nodes.StartNodes())
	_, err := nodes.Init(b.Context(), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Dimensions: dimensions}})
	require.NoError(b, err)
	c := &cluster{Cluster: nodes}
	c.client = c.connect(b)
	return c
}

func (c *cluster) connect(b *testing.B) *client.Client {
	config := c.GetClientConfig()
	config.Timeout = client.MaxWriteTimeout
	return clustertest.NewClient(b, config)
}

func (c *cluster) getStatus(b *testing.B) *lagboundv1.StatusResponse {
	status, err := c.client.Status(b.Context(), &lagboundv1.StatusRequest{})
	require.NoError(b, err)
	return status
}

// sumCPUSeconds waits until the indexes have caught up.
func (c *cluster) sumCPUSeconds(b *testing.B) (seconds float64) {
	_, err := c.client.Count(b.Context(), &lagboundv1.CountRequest{Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
	require.NoError(b, err)
	for _, node := range c.getStatus(b).Nodes {
		seconds += node.CpuSeconds
	}
	return seconds
}

// measure reports the rate and the CPU time of the changes that run counts.
func (c *cluster) measure(b *testing.B, run func() (changeCount int)) {
	nodeSeconds := c.sumCPUSeconds(b)
	start, clientTime := time.Now(), process.GetCPUTime()
	count := float64(run())
	b.ReportMetric(count/time.Since(start).Seconds(), "changes/s")
	b.ReportMetric(float64((process.GetCPUTime()-clientTime).Microseconds())/count, "client-µs/change")
	b.ReportMetric(1e6*(c.sumCPUSeconds(b)-nodeSeconds)/count, "node-µs/change")
	b.ReportMetric(0, "ns/op")
	c.reportPeakMemory(b)
}

func (c *cluster) reportPeakMemory(b *testing.B) {
	var peakBytes uint64
	for _, node := range c.getStatus(b).Nodes {
		peakBytes = max(peakBytes, node.PeakMemoryBytes)
	}
	b.ReportMetric(float64(peakBytes>>20), "peak-MiB")
}

// write sends the operations from newOperation(0) to newOperation(count - 1), and returns count.
func (c *cluster) write(b *testing.B, count, batchSize, clientCount int, newOperation func(int) *lagboundv1.Operation) int {
	var next atomic.Int64
	var clients errgroup.Group
	for range clientCount {
		clients.Go(func() error {
			for {
				first, request := int(next.Add(int64(batchSize)))-batchSize, &lagboundv1.WriteRequest{}
				if first >= count {
					return nil
				}
				for i := first; i < min(first+batchSize, count); i++ {
					request.Operations = append(request.Operations, newOperation(i))
				}
				response, err := c.client.Write(b.Context(), request)
				if err == nil {
					err = client.GetFirstError(response)
				}
				if err != nil {
					return err
				}
			}
		})
	}
	require.NoError(b, clients.Wait())
	return count
}

func formatID(index int) string { return fmt.Sprint("listing-", index) }

func newListing(index int) *lagboundv1.Operation {
	return &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: formatID(index), Fields: client.Fields{
		"seller": client.Keyword(fmt.Sprint("seller-", index%5000)), "category": client.Keyword(fmt.Sprint("c", index%50)),
		"price": client.Int64(rand.Int64N(100_000)), "expires_at": client.Int64(1_900_000_000),
	}}
}

func newPriceEdit(index int) *lagboundv1.Operation {
	return &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: formatID(index), Upsert: true,
		Fields: client.Fields{"price": client.Int64(rand.Int64N(100_000))},
	}
}

func newDelete(index int) *lagboundv1.Operation {
	return &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: formatID(index)}
}
