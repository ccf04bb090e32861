package routing

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	copysetCount        = 10
	typicalCallDuration = 4 * time.Millisecond
)

// timedCluster is copysets of remote nodes, whose calls take what getDuration returns.
type timedCluster struct {
	firstNode
	router      *Router
	getDuration func(transport.NodeID) time.Duration
	// callCounts omits probes, and is indexed by node.
	callCounts [3*copysetCount + 2]atomic.Int64
}

type timedConnection struct {
	grpc.ClientConnInterface
	cluster *timedCluster
	node    transport.NodeID
}

func (c *timedCluster) GetConnection(node transport.NodeID) grpc.ClientConnInterface {
	return timedConnection{cluster: c, node: node}
}

func (c timedConnection) Invoke(ctx context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	if method != peerpb.Data_GetReport_FullMethodName {
		c.cluster.callCounts[c.node].Add(1)
	}
	concurrent.Sleep(ctx, c.cluster.getDuration(c.node))
	return ctx.Err()
}

// newTimedCluster puts shard i on the nodes 3i+2 to 3i+4.
func newTimedCluster(t *testing.T, getDuration func(transport.NodeID) time.Duration) *timedCluster {
	time.Sleep(time.Until(clockOrigin.Add(time.Hour))) // A simulated clock begins in 2000.
	state := &metadata.State{}
	for i, keyRange := range record.FullRange.Divide(copysetCount) {
		first := transport.NodeID(3*i + 2)
		state.Shards = append(state.Shards,
			metadata.Shard{ID: uint64(i + 1), Range: keyRange, Members: nodeList{first, first + 1, first + 2}})
		state.Nodes = append(state.Nodes, metadata.Node{ID: first}, metadata.Node{ID: first + 1}, metadata.Node{ID: first + 2})
	}
	cluster := &timedCluster{router: newTestRouter(t, state), getDuration: getDuration}
	cluster.router.transport = cluster
	return cluster
}

func (c *timedCluster) countCalls() (count int64) {
	for i := range c.callCounts {
		count += c.callCounts[i].Load()
	}
	return count
}

// timeCalls returns the duration of a Gather of method.
func timeCalls[Request, Response any, Pointer refusable[Response]](
	t *testing.T, router *Router, method Method[Request, Response], assignments []Assignment,
) time.Duration {
	gather := Gather[bool]{Router: router, CallTimeout: time.Minute, NewCall: func([]record.Range) Call[bool] {
		return NewCall(method, nil, func(Pointer) (bool, error) { return true, nil })
	}}
	start := time.Now()
	_, failures := gather.Run(t.Context(), assignments)
	require.Empty(t, failures)
	return time.Since(start)
}

func (c *timedCluster) timeScan(t *testing.T) time.Duration {
	return timeCalls(t, c.router, CountMethod, c.router.Assign([]record.Range{record.FullRange}))
}

func TestStalledNodeGetsNoCallsUntilItAnswers(t *testing.T) {
	for _, stall := range []time.Duration{hedgeDelay / 2, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var stallEnd atomic.Pointer[time.Time]
			stallEnd.Store(new(time.Time))
			cluster := newTimedCluster(t, func(node transport.NodeID) time.Duration {
				if node == 2 {
					return max(time.Until(*stallEnd.Load()), typicalCallDuration)
				}
				return typicalCallDuration
			})
			for range 100 {
				cluster.timeScan(t)
			}
			cluster.callCounts[2].Store(0)
			stallEnd.Store(new(time.Now().Add(stall)))
			timeCalls(t, cluster.router, CountMethod, []Assignment{
				{2, cluster.router.GetTable().SplitRanges(record.FullRange)[:1]},
				{5, cluster.router.GetTable().SplitRanges(record.FullRange)[1:2]},
			})
			for time.Until(*stallEnd.Load()) > 0 {
				require.Less(t, cluster.timeScan(t), 3*typicalCallDuration)
			}
			require.LessOrEqual(t, cluster.callCounts[2].Load(), int64(2))
			require.Equal(t, stall > hedgeDelay, cluster.router.isSuspect(2))
			time.Sleep(time.Second)
			for range 400 {
				cluster.timeScan(t)
			}
			require.Greater(t, cluster.callCounts[2].Load(), int64(40))
		})
	}
}

func TestSilentZoneCostsOneEarlyHedgeForEachNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTimedCluster(t, func(node transport.NodeID) time.Duration {
			if node%3 == 0 {
				return time.Hour
			}
			return typicalCallDuration
		})
		slowCount := 0
		for range 500 {
			duration := cluster.timeScan(t)
			require.Less(t, duration, 3*hedgeDelay)
			if duration > typicalCallDuration {
				slowCount++
			}
		}
		require.LessOrEqual(t, slowCount, 2*copysetCount)
	})
}

func TestHedgesFallAwayAsTheProcessorsFill(t *testing.T) {
	const scanCount = 6000
	for use, expectedShare := range map[float64]float64{0.2: maxHedgeShare, 0.95: minHedgeShare} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			random := rand.New(rand.NewPCG(1, 2))
			cluster := newTimedCluster(t, func(transport.NodeID) time.Duration {
				mutex.Lock()
				defer mutex.Unlock()
				return time.Duration(random.ExpFloat64() * float64(typicalCallDuration))
			})
			cluster.router.SetProcessorUse(use)
			for range scanCount {
				cluster.timeScan(t)
			}
			require.InEpsilon(t, expectedShare, float64(cluster.countCalls())/(scanCount*copysetCount)-1, 0.25)
		})
	}
}

func TestSaturatedRouterHedgesOnlyMuchSlowerCalls(t *testing.T) {
	for factor, isHedged := range map[time.Duration]bool{3: false, 20: true} {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int32
			cluster := newTimedCluster(t, func(transport.NodeID) time.Duration {
				if callCount.Add(1) == 1 {
					return factor * typicalCallDuration
				}
				return typicalCallDuration
			})
			cluster.router.SetProcessorUse(saturatedProcessorUse)
			cluster.timeScan(t)
			require.Equal(t, isHedged, cluster.countCalls() > copysetCount, "factor %d", factor)
		})
	}
}

func TestSingleReadIsHedgedEarlyAndSingleScanIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTimedCluster(t, func(node transport.NodeID) time.Duration {
			if node == 2 {
				return hedgeDelay / 2
			}
			return typicalCallDuration
		})
		ranges := cluster.router.GetTable().SplitRanges(record.FullRange)[:1]
		for range 100 {
			timeCalls(t, cluster.router, ReadMethod, []Assignment{{3, ranges}})
		}
		require.Less(t, timeCalls(t, cluster.router, ReadMethod, []Assignment{{2, ranges}}), hedgeDelay/4)
		require.Equal(t, hedgeDelay/2, timeCalls(t, cluster.router, CountMethod, []Assignment{{2, ranges}}))
	})
}

func TestSaturatedCopysetGetsNoHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTimedCluster(t, func(node transport.NodeID) time.Duration {
			if node <= 4 {
				return 10 * typicalCallDuration
			}
			return typicalCallDuration
		})
		for range 100 {
			cluster.timeScan(t)
		}
		callCount := cluster.countCalls()
		for range 100 {
			cluster.timeScan(t)
		}
		require.EqualValues(t, 100*copysetCount, cluster.countCalls()-callCount)
	})
}
