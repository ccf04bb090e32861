// Package textstats gives every node the same term statistics of the whole cluster. The first member that can reach
// all shards builds them, and the others copy them. No request waits for a build. See journal/term-statistics.md.
package textstats

import (
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	pollInterval = 250 * time.Millisecond
	// maxProducerCandidates bounds the calls of each node while no member can build statistics.
	maxProducerCandidates = 8
	// maxProbeFailures ends a call to a node that has stopped.
	maxProbeFailures = 2
	// callTimeout bounds a call that scans nothing, and a wait for memory.
	callTimeout = 3 * time.Second
)

// Config holds a Manager's dependencies.
type Config struct {
	Router *routing.Router
	Self   transport.NodeID
	// Budget is charged for the statistics, and for the parts of those that are being built.
	Budget *memory.Budget
	// FS, if not nil, keeps a copy at Path, so that a restart changes no score.
	FS     vfs.FS
	Path   string
	Logger *slog.Logger
}

// updateState is the outcome of a node's last update.
type updateState int32

const (
	updatePending updateState = iota
	updateSucceeded
	updateFailed
)

// Manager holds a node's copy of the statistics, and implements peerpb.StatisticsServer.
type Manager struct {
	peerpb.UnimplementedStatisticsServer
	config Config
	tasks  *concurrent.Group
	// current is nil if the node has no statistics. Otherwise its encoding is charged to the budget.
	current atomic.Pointer[termstats.Statistics]
	// state is an updateState.
	state atomic.Int32
	// started is closed once the node has statistics, or has tried to copy its first.
	started chan struct{}
	// producer belongs to the goroutine of runUpdates.
	producer producer
	// saveRequests wakes runSaves, to whose goroutine savedDigest belongs. That is zero if there is no file.
	saveRequests chan struct{}
	savedDigest  [sha256.Size]byte
}

// NewManager loads the stored statistics, and returns a manager that must be closed.
func NewManager(config Config) *Manager {
	m := &Manager{
		config: config, tasks: concurrent.NewGroup(), producer: producer{config: config},
		started: make(chan struct{}), saveRequests: make(chan struct{}, 1),
	}
	m.loadFile()
	m.tasks.Start(m.runUpdates)
	m.tasks.Start(m.runSaves)
	return m
}

// Close stops the updates, and releases the memory.
func (m *Manager) Close() {
	m.tasks.Stop()
	m.saveFile()
	m.replaceStatistics(nil)
}

// GetStatistics returns the node's copy, or empty statistics before the first.
func (m *Manager) GetStatistics() *termstats.Statistics {
	if current := m.current.Load(); current != nil {
		return current
	}
	return termstats.GetEmpty()
}

// WaitForStatistics is GetStatistics. On a node that has started without a copy, it waits for the attempt to get one.
func (m *Manager) WaitForStatistics(ctx context.Context) *termstats.Statistics {
	if m.current.Load() == nil {
		select {
		case <-m.started:
		case <-ctx.Done():
		case <-time.After(callTimeout):
		}
	}
	return m.GetStatistics()
}

// replaceStatistics takes over the charge for next, which may be nil.
func (m *Manager) replaceStatistics(next *termstats.Statistics) {
	releaseStatistics(m.config.Budget, m.current.Swap(next))
}

func releaseStatistics(budget *memory.Budget, statistics *termstats.Statistics) {
	if statistics != nil {
		budget.Release(int64(len(statistics.GetEncoding())))
	}
}

// copyFirstStatistics asks every candidate in turn, because the first may be this node, or may wait for its own build.
func (m *Manager) copyFirstStatistics(ctx context.Context, state *metadata.State) {
	defer close(m.started)
	for _, node := range listProducerCandidates(state.Nodes) {
		if state.Schema.Text.Index == nil || m.current.Load() != nil {
			return
		}
		if node.ID != m.config.Self {
			// After a failure, the regular updates try again.
			if fetched, _ := m.fetchStatistics(ctx, node.ID); fetched != nil {
				m.storeStatistics(fetched)
			}
		}
	}
}

func (m *Manager) runUpdates(ctx context.Context) {
	isStarted := false
	for concurrent.WaitForTick(ctx, pollInterval) {
		table := m.config.Router.GetTable()
		if table == nil {
			continue
		}
		if !isStarted {
			m.copyFirstStatistics(ctx, table.State)
			isStarted = true
		}
		if table.State.Schema.Text.Index == nil {
			m.storeStatistics(nil)
			m.producer.forgetBuild()
			m.state.Store(int32(updatePending))
			continue
		}
		if err := m.updateStatistics(ctx, table.State); err == nil {
			m.state.Store(int32(updateSucceeded))
		} else if m.state.Swap(int32(updateFailed)) != int32(updateFailed) && ctx.Err() == nil {
			m.config.Logger.Info("term statistics are not being updated", "error", err)
		}
	}
}

// listProducerCandidates alternates between zones, so that the loss of one leaves an early candidate.
func listProducerCandidates(members []metadata.Node) []metadata.Node {
	zoneSizes, indexesInZone := map[string]int{}, map[transport.NodeID]int{}
	for _, node := range members {
		indexesInZone[node.ID] = zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
	}
	candidates := slices.Clone(members)
	slices.SortStableFunc(candidates, func(a, b metadata.Node) int { return indexesInZone[a.ID] - indexesInZone[b.ID] })
	return candidates[:min(len(candidates), maxProducerCandidates)]
}

// updateStatistics takes the statistics from the first member that has or can build some. All nodes try the members in
// the same order, and so choose alike. If this node fails to build them, it copies them from a later member, but still
// returns the failure: two nodes that copy from each other would never be updated. A node passes over a slow or
// suspect member before it, whose statistics may have stopped changing.
func (m *Manager) updateStatistics(ctx context.Context, state *metadata.State) (err error) {
	var buildError error
	candidates := listProducerCandidates(state.Nodes)
	selfIndex := slices.IndexFunc(candidates, func(node metadata.Node) bool { return node.ID == m.config.Self })
	if selfIndex < 0 {
		selfIndex = len(candidates) - 1
	}
	for i, node := range candidates {
		if i < selfIndex && !m.config.Router.IsHealthy(node.ID) {
			continue
		}
		var next *termstats.Statistics
		if node.ID == m.config.Self {
			next, err = m.producer.buildIfDue(ctx, state)
			buildError = err
		} else if next, err = m.fetchStatistics(ctx, node.ID); err == nil {
			m.producer.forgetBuild()
		}
		if next != nil {
			m.storeStatistics(next)
		}
		if err == nil {
			break
		}
	}
	return cmp.Or(buildError, err)
}
