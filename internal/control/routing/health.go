package routing

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// suspectInterval is the time between probes of a suspect node, but a router sends at most one
	// in each suspectProbeSpacing on average. If all nodes suspect each other, the probes of all pairs
	// would otherwise sustain the overload that caused it. See journal/many-processes.md.
	suspectInterval, suspectProbeSpacing = 500 * time.Millisecond, 25 * time.Millisecond
	// probeTimeout is how long a live node may take to send its report.
	probeTimeout = time.Second
	// The time between background requests for one node's report doubles from the minimum to the maximum,
	// because an election after a crash takes a few milliseconds. It starts again after probeTimeout without a request.
	minReportInterval, maxReportInterval = 4 * time.Millisecond, 50 * time.Millisecond
)

// clockOrigin is far enough back that a zero timestamp is never recent.
var clockOrigin = time.Now().Add(-time.Hour)

// timestamp is a monotonic time that is safe for concurrent use.
type timestamp struct{ nanoseconds atomic.Int64 }

func (t *timestamp) setToNow() { t.nanoseconds.Store(int64(time.Since(clockOrigin))) }

func (t *timestamp) getAge() time.Duration {
	return time.Since(clockOrigin) - time.Duration(t.nanoseconds.Load())
}

type nodeHealth struct {
	// suspect nodes get reads only if no other node can serve them.
	suspect atomic.Bool
	// isSlow and isRecovering keep a node a suspect although it answers probes.
	// A node is recovering while one of its replicas does not serve.
	isSlow, isRecovering atomic.Bool
	// failedProbe says that the last probe to finish got no report.
	failedProbe atomic.Bool
	// lastBarrier is the time of the last reply that passed a read barrier.
	lastBarrier timestamp
	// lastLeaderReply is the time of the last reply to CallLeader, and lastReport that of the last reply to a probe.
	lastLeaderReply, lastReport timestamp
	reportPending               atomic.Bool
	// refreshInterval and lastRefresh belong to the goroutine that has set reportPending.
	refreshInterval time.Duration
	lastRefresh     time.Time
	// commitMillis is peerpb.NodeReport.CommitDurationMs.
	commitMillis atomic.Uint64
	// stepPending is set during the one step that stepShardIfResponsive allows.
	stepPending atomic.Bool
	latencyRecord
}

func (h *nodeHealth) advanceRefreshInterval() time.Duration {
	if time.Since(h.lastRefresh) > probeTimeout {
		h.refreshInterval = 0
	}
	h.refreshInterval, h.lastRefresh = min(max(2*h.refreshInterval, minReportInterval), maxReportInterval), time.Now()
	return h.refreshInterval
}

func (h *nodeHealth) isDegraded() bool { return h.isSlow.Load() || h.isRecovering.Load() }

// getSilence returns the time since the node last replied to CallLeader or to a probe.
func (h *nodeHealth) getSilence() time.Duration {
	return min(h.lastLeaderReply.getAge(), h.lastReport.getAge())
}

func (r *Router) getHealth(node transport.NodeID) *nodeHealth {
	health, found := r.health.Load(node)
	if !found {
		health, _ = r.health.LoadOrStore(node, &nodeHealth{})
	}
	return health.(*nodeHealth)
}

func (r *Router) isSuspect(node transport.NodeID) bool { return r.getHealth(node).suspect.Load() }

// markSuspect steers reads away from node until it answers a probe, and is not degraded.
func (r *Router) markSuspect(node transport.NodeID) {
	health := r.getHealth(node)
	if !health.suspect.CompareAndSwap(false, true) {
		return
	}
	r.healthVersion.Add(1)
	r.probes.Start(func(ctx context.Context) {
		r.suspectCount.Add(1)
		defer r.suspectCount.Add(-1)
		for concurrent.Sleep(ctx, max(suspectInterval, time.Duration(r.suspectCount.Load())*suspectProbeSpacing)) {
			if r.GetTable().State.FindNode(node) == nil || (r.fetchReport(ctx, node) && !health.isDegraded()) {
				break
			}
		}
		health.suspect.Store(false)
		r.healthVersion.Add(1)
	})
}

// fetchReport applies the report of node, and reports whether it answered.
func (r *Router) fetchReport(ctx context.Context, node transport.NodeID) bool {
	_, err := r.requestReport(ctx, node)
	return err == nil
}

func (r *Router) requestReport(ctx context.Context, node transport.NodeID) (*peerpb.NodeReport, error) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	report, err := r.GetClient(node).GetReport(probeContext, &peerpb.GetReportRequest{})
	if ctx.Err() == nil {
		r.getHealth(node).failedProbe.Store(err != nil)
	}
	if err == nil {
		r.getHealth(node).lastReport.setToNow()
	}
	r.ApplyReport(report)
	return report, err
}

// FindUnservedShard asks the nodes of the shards with the given IDs for their reports.
// It returns one of those shards that no report shows as serving, or 0.
func (r *Router) FindUnservedShard(ctx context.Context, ids []uint64) uint64 {
	var nodes []transport.NodeID
	for _, shard := range r.GetTable().Shards {
		if slices.Contains(ids, shard.ID) {
			nodes = mergeNodes(nodes, shard.ListNodes())
		}
	}
	// A node that does not answer has no report.
	reports, _ := concurrent.CallInParallel(ctx, 2*probeTimeout, nodes, r.requestReport)
	isServed := map[uint64]bool{}
	for _, report := range reports {
		for _, replica := range report.GetReplicas() {
			id := replica.GetShard().GetId()
			isServed[id] = isServed[id] || replica.Serving
		}
	}
	if index := slices.IndexFunc(ids, func(id uint64) bool { return !isServed[id] }); index >= 0 {
		return ids[index]
	}
	return 0
}

// RefreshShard asks the replicas of shard for their views in the background.
// Concurrent requests for one node's view share a call.
func (r *Router) RefreshShard(shard *Shard) {
	for _, node := range shard.ListNodes() {
		r.refreshNode(node)
	}
}

// refreshNode fetches the report of node in the background, unless that is in progress.
func (r *Router) refreshNode(node transport.NodeID) {
	if health := r.getHealth(node); health.reportPending.CompareAndSwap(false, true) {
		r.probes.Start(func(ctx context.Context) {
			r.fetchReport(ctx, node)
			concurrent.Sleep(ctx, health.advanceRefreshInterval())
			health.reportPending.Store(false)
		})
	}
}

// WaitUntilUnresponsive returns once node has failed maxFailures consecutive
// probes, or ctx has ended. It bounds calls whose duration cannot be predicted.
// Thousands of calls may be slow at once, so they share their probes.
func (r *Router) WaitUntilUnresponsive(ctx context.Context, node transport.NodeID, maxFailures int) {
	waitForProbeFailures(ctx, maxFailures, func() bool { return r.joinLeaderProbe(ctx, node, 0, nil) })
}

// CallWhileResponsive runs send, through another member if node answers only there. Its
// context ends once node has failed maxFailures consecutive probes on that path.
func (r *Router) CallWhileResponsive(
	ctx context.Context, node transport.NodeID, maxFailures int, send func(context.Context, peerpb.DataClient) error,
) error {
	if node == r.self {
		sendLocally := func(ctx context.Context) error { return send(ctx, r.local) }
		return runWithProbes(ctx, maxFailures, sendLocally, func(ctx context.Context) bool { return r.fetchReport(ctx, node) })
	}
	sendToPeer := func(ctx context.Context, connection grpc.ClientConnInterface) error {
		return send(ctx, peerpb.NewDataClient(connection))
	}
	return r.CallPeerWhileResponsive(ctx, node, maxFailures, sendToPeer)
}

// CallPeerWhileResponsive is CallWhileResponsive for any service of another node.
func (r *Router) CallPeerWhileResponsive(
	ctx context.Context, node transport.NodeID, maxFailures int, send func(context.Context, grpc.ClientConnInterface) error,
) error {
	var members []transport.NodeID
	for _, member := range r.GetTable().State.Nodes {
		members = append(members, member.ID)
	}
	relay := r.transport.FindRelay(ctx, node, members)
	connection := r.transport.GetConnection(node)
	if relay != 0 {
		connection = r.transport.GetRelayedConnection(relay, node)
	}
	probe := func(ctx context.Context) bool {
		return r.probeLeader(ctx, node, relay != 0, peerpb.NewDataClient(connection))
	}
	return runWithProbes(ctx, maxFailures, func(ctx context.Context) error { return send(ctx, connection) }, probe)
}

// runWithProbes ends the context of send once probe has failed maxFailures consecutive times.
func runWithProbes(
	ctx context.Context, maxFailures int, send func(context.Context) error, probe func(context.Context) bool,
) error {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		waitForProbeFailures(callContext, maxFailures, func() bool { return probe(callContext) })
		cancel()
	}()
	err := send(callContext)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		return apierror.New(apierror.Unavailable, "it answered none of %d probes", maxFailures)
	}
	return err
}

func waitForProbeFailures(ctx context.Context, maxFailures int, probe func() bool) {
	for failureCount := 0; ctx.Err() == nil; concurrent.Sleep(ctx, suspectInterval) {
		if probe() {
			failureCount = 0
		} else if failureCount++; failureCount == maxFailures {
			return
		}
	}
}

// RecordBarrier notes that node has passed a read barrier for a call whose Gather lacks PassesBarrier.
func (r *Router) RecordBarrier(node transport.NodeID) { r.getHealth(node).lastBarrier.setToNow() }
