package lag

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// TestRepeatedElasticBatchCompletesWithAShortLagBound covers H184.
func TestRepeatedElasticBatchCompletesWithAShortLagBound(t *testing.T) {
	cluster := clustertest.NewCluster(t, localcluster.Config{
		Binary: *binary, NodeCount: 1, Environment: []string{"GOMAXPROCS=2"},
	})
	require.NoError(t, cluster.StartNodes())
	w := workload{dimensions: 768, metric: "l2", idCount: 1 << 20, putCount: new(atomic.Int64)}
	_, err := cluster.Init(t.Context(), &lagboundv1.InitRequest{Schema: w.getSchema(), Replicas: 1, LagBoundMs: 200})
	require.NoError(t, err)
	config := cluster.GetClientConfig()
	config.DisableRetries, config.Timeout = true, clustertest.WaitTimeout
	connection := clustertest.NewClient(t, config)

	request := &lagboundv1.WriteRequest{IdempotencyKey: "batch", Elastic: true}
	g := &generator{w, phase{kind: putsOfEmbeddings}, rand.New(rand.NewPCG(1, 1))}
	for range 1000 {
		request.Operations = append(request.Operations, g.generateOperation())
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	for {
		response, err := connection.Write(ctx, request)
		if err == nil {
			err = client.GetFirstError(response)
		}
		if err == nil {
			return
		}
		// The index has no backlog when the batch is repeated.
		require.True(t, concurrent.Sleep(ctx, 200*time.Millisecond), "the batch never completed: %v", err)
	}
}
