package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/test/testtier"
)

func requireCode(t *testing.T, err error, code apierror.Code, message string) {
	t.Helper()
	var apiError *apierror.Error
	require.ErrorAs(t, err, &apiError)
	require.Equal(t, code, apiError.Code, apiError.Message)
	require.Contains(t, apiError.Message, message)
}

func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestInitValidatesArguments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		node := newTestCluster(t, 1).start().nodes[0]
		for message, request := range map[string]*lagboundv1.InitRequest{
			"dimensions is 4097":                   {Schema: &lagboundv1.Schema{Dimensions: 4097}},
			`metric is "hamming"`:                  {Schema: &lagboundv1.Schema{Metric: "hamming"}},
			`field "price" has type "float"`:       {Schema: &lagboundv1.Schema{Fields: map[string]string{"price": "float"}}},
			"replicas is 8":                        {Replicas: 8},
			"replicas is 3, but expect_nodes is 2": {ExpectNodes: 2},
			"expect_nodes is 1001":                 {ExpectNodes: 1001},
			"shards is 1025":                       {Shards: 1025},
			"lag_bound_ms is 1,":                   {LagBoundMs: 1},
			"lag_bound_ms is 9223372036854775808":  {LagBoundMs: 1 << 63},
		} {
			_, err := node.Init(t.Context(), request)
			requireCode(t, err, apierror.InvalidArgument, message)
		}
		_, err := node.Init(newShortContext(t), &lagboundv1.InitRequest{})
		requireCode(t, err, apierror.Unavailable, "found 1 nodes, expected 3")
		_, err = node.Refresh(t.Context())
		requireCode(t, err, apierror.Unavailable, "not in an initialized cluster")

		created, err := node.Init(node.cluster.newContext(), &lagboundv1.InitRequest{Replicas: 1, Shards: 2})
		require.NoError(t, err)
		require.True(t, created)
		require.Len(t, node.cluster.waitUntilSettled().Shards, 2)
	})
}

func TestInitWaitsForNodesAndIsIdempotent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 6)
		for _, node := range c.nodes[:5] {
			node.join = []string{"down:1", node.self.PeerAddress, "n1:1"}
			node.start()
		}
		request := &lagboundv1.InitRequest{ExpectNodes: 6}
		var call sync.WaitGroup
		call.Go(func() {
			created, err := c.nodes[3].Init(c.newContext(), request)
			assert.NoError(t, err)
			assert.True(t, created)
		})
		time.Sleep(200 * time.Millisecond)
		require.Nil(t, c.nodes[3].GetState())
		c.start()
		call.Wait()
		state := c.waitUntilSettled()
		require.Len(t, state.Shards, 6)
		require.Len(t, state.Metadata.Members, 5)

		created, err := c.nodes[1].Init(c.newContext(), request)
		require.NoError(t, err)
		require.False(t, created)
		_, err = c.nodes[1].Init(c.newContext(), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Dimensions: 8}})
		requireCode(t, err, apierror.InvalidArgument, "exists already with 64 float32 dimensions")
	})
}

func TestRepeatedInitComparesExplicitOptions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 2).start()
		original := &lagboundv1.InitRequest{Replicas: 1, LagBoundMs: 2000, Shards: 2, ExpectNodes: 2}
		_, err := c.nodes[0].Init(c.newContext(), original)
		require.NoError(t, err)
		added := c.addNode().start()
		for message, request := range map[string]*lagboundv1.InitRequest{
			"replicas is 3, but the cluster exists already with 1":           {Replicas: 3},
			"lag_bound_ms is 5000, but the cluster exists already with 2000": {LagBoundMs: 5000},
		} {
			_, err := added.Init(c.newContext(), request)
			requireCode(t, err, apierror.InvalidArgument, message)
		}
		// The counts of shards and nodes change while a cluster runs.
		for _, request := range []*lagboundv1.InitRequest{original, {}, {Shards: 1}} {
			created, err := added.Init(c.newContext(), request)
			require.NoError(t, err)
			require.False(t, created)
		}
	})
}

func TestInitRefusesDuplicateNames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.nodes[2].self.Name = "n2"
		_, err := c.start().nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{})
		requireCode(t, err, apierror.InvalidArgument, "both have the name n2")
	})
}

func TestConcurrentInitsCreateOneCluster(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 6).start()
		var calls sync.WaitGroup
		var createdCount atomic.Int32
		for _, node := range c.nodes {
			calls.Go(func() {
				created, err := node.Init(c.newContext(), &lagboundv1.InitRequest{Replicas: 1})
				assert.NoError(t, err)
				if created {
					createdCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.EqualValues(t, 1, createdCount.Load())
		require.Len(t, c.waitUntilSettled().Nodes, 6)
	})
}

func TestInitOnEmptyNodesJoinsTheReachableCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		clusterID := c.nodes[0].GetState().ClusterID
		created, err := c.addNode().start().Init(c.newContext(), &lagboundv1.InitRequest{Replicas: 1})
		requireCode(t, err, apierror.InvalidArgument, "replicas is 1, but the cluster exists already with 3")
		require.False(t, created)
		require.Equal(t, clusterID, c.nodes[3].GetState().ClusterID)
	})
}

// TestInitSurvivesPowerLoss cuts the power of all nodes at a failpoint. It is not
// parallel, because the failpoint hook is global.
func TestInitSurvivesPowerLoss(t *testing.T) {
	for name, isChosen := range map[string]bool{
		"cluster-state/before-rename": false, "cluster/init-prepared": false, "cluster/init-accepted": true,
		"cluster/state-stored": true, "cluster-register/before-rename": true, "cluster/replica-bootstrapped": true,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3).start()
				disks := captureDisksAt(t, c, name)
				_, err := c.nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{})
				require.NoError(t, err)
				clusterID := c.nodes[0].GetState().ClusterID
				c.restartFrom(<-disks)
				created, err := c.nodes[2].Init(c.newContext(), &lagboundv1.InitRequest{})
				require.NoError(t, err)
				require.Equal(t, !isChosen, created)
				require.Equal(t, isChosen, c.waitUntilSettled().ClusterID == clusterID)
			})
		})
	}
}

// captureDisksAt copies every node's synced data when a failpoint is first
// reached. Other nodes stop at their next failpoint meanwhile.
func captureDisksAt(t *testing.T, c *testCluster, name string) <-chan []*vfs.MemFS {
	var disks []*vfs.MemFS
	for _, node := range c.nodes {
		disks = append(disks, node.fs)
	}
	captured := make(chan []*vfs.MemFS, 1)
	var mutex sync.Mutex
	t.Cleanup(failpoint.SetHook(func(reached string) {
		mutex.Lock()
		defer mutex.Unlock()
		if reached == name && disks != nil {
			for i, disk := range disks {
				disks[i] = disk.CrashClone(vfs.CrashCloneCfg{})
			}
			captured <- disks
			disks = nil
		}
	}))
	return captured
}

func (c *testCluster) restartFrom(disks []*vfs.MemFS) {
	for i, node := range c.nodes {
		node.crash()
		node.fs = disks[i]
	}
	c.start()
}
