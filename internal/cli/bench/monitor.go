package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	sampleInterval = time.Second
	// sampleTimeout keeps the timeline going while the cluster is down.
	sampleTimeout = 2 * time.Second
	// A progress line is printed for every progressSampleCount samples, and when the phase changes.
	progressSampleCount = 5
)

// NodeUsage is what one node consumed, over all its process lifetimes.
type NodeUsage struct {
	Name             string  `json:"name"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	PeakMemoryBytes  uint64  `json:"peak_memory_bytes"`
	MemoryLimitBytes uint64  `json:"memory_limit_bytes"`
	DiskBytes        uint64  `json:"disk_bytes"`
	WrittenBytes     uint64  `json:"written_bytes"`
	RestartCount     int     `json:"restart_count"`
	// The last values that the current process reported.
	processCPUSeconds   float64
	processWrittenBytes uint64
}

// addStatus accumulates a node's counters, which start again at 0 after a restart.
func (u *NodeUsage) addStatus(node *lagboundv1.NodeStatus) {
	if node.GetCpuSeconds() < u.processCPUSeconds {
		u.RestartCount++
		u.processCPUSeconds, u.processWrittenBytes = 0, 0
	}
	u.CPUSeconds += node.GetCpuSeconds() - u.processCPUSeconds
	u.WrittenBytes += node.GetWrittenBytes() - min(u.processWrittenBytes, node.GetWrittenBytes())
	u.processCPUSeconds, u.processWrittenBytes = node.GetCpuSeconds(), node.GetWrittenBytes()
	u.PeakMemoryBytes = max(u.PeakMemoryBytes, node.GetPeakMemoryBytes())
	u.MemoryLimitBytes, u.DiskBytes = node.GetMemoryLimitBytes(), node.GetDiskBytes()
}

// Sample is one interval of the timeline. It counts requests when they finish.
type Sample struct {
	// Second is the end of the interval, from the start of the benchmark.
	Second          float64 `json:"second"`
	IntervalSeconds float64 `json:"interval_seconds"`
	Phase           string  `json:"phase"`
	// Goodput is the rate of this driver's acknowledged changes.
	Goodput      float64            `json:"goodput"`
	Requests     map[string]Counts  `json:"requests"`
	MaxLatencyMs map[string]float64 `json:"max_latency_ms"`
	// Cluster is nil if no node answered.
	Cluster *ClusterSample `json:"cluster"`
}

// ClusterSample is the cluster's status. MaxMemoryBytes is the highest RSS of one node.
type ClusterSample struct {
	MaxIndexLagMs  uint64  `json:"max_index_lag_ms"`
	RecordCount    uint64  `json:"record_count"`
	TombstoneCount uint64  `json:"tombstone_count"`
	MaxMemoryBytes uint64  `json:"max_memory_bytes"`
	DiskBytes      uint64  `json:"disk_bytes"`
	CPUSeconds     float64 `json:"cpu_seconds"`
	WrittenBytes   uint64  `json:"written_bytes"`
	DownNodeCount  int     `json:"down_node_count"`
	// RecoveringReplicaCount counts replicas on live nodes that do not serve yet.
	RecoveringReplicaCount int `json:"recovering_replica_count"`
}

// monitor samples the cluster's status and builds the timeline.
type monitor struct {
	runner *runner
	// statusMutex is held during a status call: a reordered response would look like a restart.
	statusMutex sync.Mutex
	nodes       map[string]NodeUsage

	intervalMutex sync.Mutex
	interval      Sample
	timeline      []Sample
}

func newMonitor(r *runner) *monitor {
	return &monitor{runner: r, nodes: map[string]NodeUsage{}, interval: newSample()}
}

func newSample() Sample {
	return Sample{Requests: map[string]Counts{}, MaxLatencyMs: map[string]float64{}}
}

// startSampling appends to the timeline until the returned function is called.
func (m *monitor) startSampling(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		start := time.Now()
		for concurrent.Sleep(ctx, sampleInterval-time.Since(start)%sampleInterval) {
			m.appendSample(ctx, time.Since(start).Seconds())
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

func (m *monitor) countRequest(requestType string, counts Counts, latency time.Duration) {
	m.intervalMutex.Lock()
	defer m.intervalMutex.Unlock()
	counts.addCounts(m.interval.Requests[requestType])
	m.interval.Requests[requestType] = counts
	m.interval.MaxLatencyMs[requestType] = max(m.interval.MaxLatencyMs[requestType], float64(latency.Microseconds())/1000)
}

func (m *monitor) appendSample(ctx context.Context, second float64) {
	m.intervalMutex.Lock()
	sample := m.interval
	m.interval = newSample()
	m.intervalMutex.Unlock()

	var previous Sample
	if len(m.timeline) > 0 {
		previous = m.timeline[len(m.timeline)-1]
	}
	sample.Second, sample.IntervalSeconds, sample.Phase = second, second-previous.Second, m.runner.recorder.Load().getLabel()
	writes := sample.Requests[writeRequest]
	sample.Goodput = divide(float64(writes.Succeeded), sample.IntervalSeconds)

	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	var clusterText string
	if cluster, err := m.sampleStatus(ctx); err != nil {
		clusterText = fmt.Sprintf("no status: %.100s", err)
	} else {
		sample.Cluster = cluster
		clusterText = fmt.Sprintf("records %d  tombstones %d  lag %d ms  RSS %s",
			cluster.RecordCount, cluster.TombstoneCount, cluster.MaxIndexLagMs, humanize.IBytes(cluster.MaxMemoryBytes))
	}
	m.timeline = append(m.timeline, sample)
	if len(m.timeline)%progressSampleCount == 0 || sample.Phase != previous.Phase {
		m.runner.printProgress("%5.0fs %-12s %7.0f changes/s  unserved %5.1f%%  %s",
			second, sample.Phase, sample.Goodput, 100*writes.computeUnservedShare(), clusterText)
	}
}

// sampleStatus requests the status and accumulates each node's usage.
func (m *monitor) sampleStatus(ctx context.Context) (*ClusterSample, error) {
	m.statusMutex.Lock()
	defer m.statusMutex.Unlock()
	status, err := m.runner.clients.retrying.Status(ctx, &lagboundv1.StatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("get status: %w", err)
	}
	m.runner.recorder.Load().recordServerLag(status.GetMaxIndexLagMs())
	if len(status.GetMissingShards()) == 0 { // Otherwise a node that is cut off has answered.
		m.runner.windows.Load().recordHealth(status.GetMaxIndexLagMs(), 0)
	}
	sample := &ClusterSample{
		MaxIndexLagMs: status.GetMaxIndexLagMs(), RecordCount: status.GetRecordCount(), TombstoneCount: status.GetTombstoneCount(),
	}
	for _, node := range status.GetNodes() {
		if node.GetState() == lagboundv1.NodeState_NODE_STATE_DOWN || node.GetCpuSeconds() == 0 {
			sample.DownNodeCount++
			continue
		}
		usage := m.nodes[node.GetName()]
		usage.Name = node.GetName()
		usage.addStatus(node)
		m.nodes[usage.Name] = usage
		sample.MaxMemoryBytes = max(sample.MaxMemoryBytes, node.GetMemoryBytes())
		sample.DiskBytes += node.GetDiskBytes()
	}
	for _, usage := range m.nodes {
		sample.CPUSeconds += usage.CPUSeconds
		sample.WrittenBytes += usage.WrittenBytes
	}
	for _, shard := range status.GetShards() {
		for _, replica := range shard.GetReplicas() {
			if replica.GetState() == lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING {
				sample.RecoveringReplicaCount++
			}
		}
	}
	return sample, nil
}

// listNodes returns the usage of each node, by name. Sampling must have stopped.
func (m *monitor) listNodes() []NodeUsage {
	var nodes []NodeUsage
	for _, name := range slices.Sorted(maps.Keys(m.nodes)) {
		nodes = append(nodes, m.nodes[name])
	}
	return nodes
}
