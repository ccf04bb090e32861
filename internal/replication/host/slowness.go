package host

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// probeTicks makes probes share the frames of heartbeats.
	probeTicks = 2 * replica.HeartbeatTicks
	// A probe is the context of a replica.KindNoReplica for probeGroup.
	probeGroup membership.GroupID = 1<<64 - 1
)

// slownessMonitor runs the node's slowness.Detector.
type slownessMonitor struct {
	pauses pauseHistory

	mutex    sync.Mutex
	detector *slowness.Detector

	// cause holds a slowness.Cause.
	cause            atomic.Value
	longestSyncTicks atomic.Int64
	hasStalled       atomic.Bool
	// silentNodes holds replica.Environment.SilentNodes.
	silentNodes atomic.Value
	// contentionDelay, and roundTrip to the median peer, are in nanoseconds.
	contentionDelay, roundTrip atomic.Int64
	// fasterPeers holds replica.Environment.FasterPeers.
	fasterPeers atomic.Value
	// logBytes is the size of the entries that were appended since probedAt.
	logBytes atomic.Int64
	// scheduling and probedAt belong to the ticker's goroutine.
	scheduling slowness.Lateness
	probedAt   time.Duration
}

// GetSlowCause returns why this node is much slower than its peers, if it is.
func (h *Host) GetSlowCause() slowness.Cause {
	cause, _ := h.slowness.cause.Load().(slowness.Cause)
	return cause
}

func (h *Host) getSilentNodes() []transport.NodeID {
	nodes, _ := h.slowness.silentNodes.Load().([]transport.NodeID)
	return nodes
}

func (h *Host) getFasterPeers() []slowness.FasterPeer {
	peers, _ := h.slowness.fasterPeers.Load().([]slowness.FasterPeer)
	return peers
}

// GetRetainedSlowness is slowness.Detector.GetRetained.
func (h *Host) GetRetainedSlowness() slowness.Retained {
	h.slowness.mutex.Lock()
	defer h.slowness.mutex.Unlock()
	return h.slowness.detector.GetRetained()
}

// RestoreSlowness is slowness.Detector.RestoreVerdict. Call it before Start.
func (h *Host) RestoreSlowness(retained slowness.Retained) {
	h.slowness.mutex.Lock()
	defer h.slowness.mutex.Unlock()
	h.slowness.detector.RestoreVerdict(retained)
	h.slowness.cause.Store(retained.Cause)
}

// readClock returns a positive monotonic time.
func (h *Host) readClock() time.Duration { return time.Since(h.openedAt) + time.Second }

func (h *Host) measureDelays() slowness.Delays {
	var syncs, applies slowness.Mean
	now := h.readClock()
	for _, g := range h.listGroups() {
		g.mutex.Lock()
		syncs.Collect(&g.syncMeter, now)
		applies.Collect(&g.applyMeter, now)
		g.mutex.Unlock()
	}
	return slowness.Delays{
		Sync: syncs.GetDuration(), Apply: applies.GetDuration(),
		Scheduling: h.slowness.scheduling.Collect() + time.Duration(h.slowness.contentionDelay.Load()),
	}
}

// WatchContention makes the process's waits for a processor count as this node's. Call it at most once.
func (h *Host) WatchContention(getSchedulingTimes func() (running, waiting time.Duration)) {
	h.tasks.Start(func(ctx context.Context) {
		var contention slowness.Contention
		for concurrent.WaitForTick(ctx, time.Second) {
			running, waiting := getSchedulingTimes()
			contention.AddSample(h.readClock(), running, waiting)
			h.slowness.contentionDelay.Store(int64(contention.Delay))
		}
	})
}

// isProbeDue also follows the clock, because a node that stalls loses ticks.
func (h *Host) isProbeDue(tick int64) bool {
	elapsedTicks := (h.readClock() - h.slowness.probedAt) / h.config.TickInterval
	return elapsedTicks > probeTicks || tick%probeTicks == 0 && elapsedTicks >= probeTicks/2
}

// exchangeProbes runs on the ticker's goroutine. An unconfirmed copy must send no frame, because of its stamp.
func (h *Host) exchangeProbes() {
	h.slowness.probedAt = h.readClock()
	if !h.startup.isComplete() || h.confirmation.refusesNewReplicas.Load() {
		return
	}
	wasSlow := h.GetSlowCause() != slowness.NotSlow
	h.updateSlowness()
	// The next tick of a node that stalls may be far off.
	if !wasSlow && h.GetSlowCause() != slowness.NotSlow {
		for _, g := range h.listGroups() {
			g.stepAndFlush(replica.HandOver{RequiresBetterLeader: true})
		}
	}
}

func (h *Host) updateSlowness() {
	delays, members, monitor := h.measureDelays(), h.collectMemberNodes(), &h.slowness
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := h.readClock()
	monitor.detector.Update(now, delays, monitor.logBytes.Swap(0), members)
	monitor.hasStalled.Store(monitor.detector.HasStalled())
	monitor.roundTrip.Store(int64(monitor.detector.GetDelays().RoundTrip))
	monitor.fasterPeers.Store(monitor.detector.ListFasterPeers(now))
	monitor.longestSyncTicks.Store(int64(monitor.detector.GetLongestSync(now) / h.config.TickInterval))
	monitor.silentNodes.Store(monitor.detector.ListSilentPeers(now, members))
	previous, cause := h.GetSlowCause(), monitor.detector.GetCause()
	monitor.cause.Store(cause)
	switch {
	case cause == previous, len(members) == 0:
	case cause != slowness.NotSlow:
		h.config.Logger.Warn("this node is much slower than its peers, which take over its leaderships and reads", "cause", cause,
			"delays", fmt.Sprintf("%+v", monitor.detector.GetDelays()))
	default:
		h.config.Logger.Info("this node is no longer slow")
	}
	for node := range members {
		probe := &raftpb.Message{From: new(uint64(1)), To: new(uint64(2)), Context: monitor.detector.NewProbe(now, node).Encode()}
		h.send(node, message{replica.Message{Kind: replica.KindNoReplica, Raft: probe}, probeGroup}, true)
	}
}

func (h *Host) receiveProbe(sender transport.NodeID, data []byte) {
	if probe, isValid := slowness.DecodeProbe(data); isValid {
		h.slowness.mutex.Lock()
		defer h.slowness.mutex.Unlock()
		h.slowness.detector.AddProbe(h.readClock(), sender, probe)
	}
}
