package schemachange

import (
	"context"
	"maps"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	pollInterval = 100 * time.Millisecond
	pollTimeout  = 500 * time.Millisecond
	// A node that still has an older schema after schemaDeliveryTimeout cannot store the new one, and counts as silent.
	schemaDeliveryTimeout = 5 * time.Second
)

// reports holds the progress of the nodes that answered.
type reports map[transport.NodeID]*peerpb.GetProgressResponse

// collectReports gives an empty report for a node that has an older schema.
func (m *Manager) collectReports(ctx context.Context, state *metadata.State) reports {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	responses := make([]*peerpb.GetProgressResponse, len(state.Nodes))
	concurrent.RunParallel(len(state.Nodes), func(i int) {
		var err error
		if responses[i], err = peerpb.NewBackfillClient(m.router.GetConnection(state.Nodes[i].ID)).GetProgress(ctx,
			&peerpb.GetProgressRequest{}); err != nil {
			m.logger.Debug("a node did not report its backfill", "node", state.Nodes[i].Name, "error", err)
		}
	})
	collected := reports{}
	for i, response := range responses {
		if response.GetSchemaVersion() >= state.Schema.Version {
			collected[state.Nodes[i].ID] = response
		} else if response != nil {
			collected[state.Nodes[i].ID] = &peerpb.GetProgressResponse{}
		}
	}
	return collected
}

// removeOutdated removes the nodes that have an older schema.
func (r reports) removeOutdated(state *metadata.State) {
	maps.DeleteFunc(r, func(_ transport.NodeID, report *peerpb.GetProgressResponse) bool {
		return report.GetSchemaVersion() < state.Schema.Version
	})
}

// findCompleteFields returns the fields being built that are complete on every node that answered,
// and in the checkpoints of a majority of each shard. The checkpoint of a minority may wait for its disk forever.
func (r reports) findCompleteFields(state *metadata.State) (complete record.FieldSet) {
	candidates := state.Schema.Building
	for _, report := range r {
		candidates &= record.FieldSet(report.CompleteFields | report.UnsavedFields)
	}
	for id := range record.FieldID(record.MaxFieldCount) {
		isSaved := func(report *peerpb.GetProgressResponse) bool {
			return record.FieldSet(report.GetCompleteFields()).Contains(id)
		}
		if candidates.Contains(id) && r.isMajorityOfEachShard(state, isSaved) {
			complete |= record.NewFieldSet(id)
		}
	}
	return complete
}

// findCompleteComponents is findCompleteFields for Schema.BuildingComponents.
func (r reports) findCompleteComponents(state *metadata.State) []record.ComponentID {
	return slices.DeleteFunc(slices.Clone(state.Schema.BuildingComponents), func(id record.ComponentID) bool {
		if r.awaitsNode(state) && id == state.Schema.Text.NextIndex.ID {
			return true
		}
		for _, report := range r {
			if !hasComponent(report, id) {
				return true
			}
		}
		return !r.isMajorityOfEachShard(state, func(report *peerpb.GetProgressResponse) bool {
			return hasComponent(report, id) && !report.HasUnsavedComponents
		})
	})
}

// awaitsNode reports whether the replacement of the text index must wait for a node that has replicas and no report, or
// has yet to receive or index one. That node may lack the memory for the new index, and would lose the present one.
func (r reports) awaitsNode(state *metadata.State) bool {
	isAwaited := func(node metadata.Node) bool {
		return r[node.ID] == nil || r[node.ID].HasUnindexedReplicas ||
			slices.ContainsFunc(state.Shards, func(shard metadata.Shard) bool {
				return slices.Contains(shard.Target, node.ID) && !slices.Contains(shard.Members, node.ID)
			})
	}
	next := state.Schema.GetTextReplacement()
	return next != nil && next.ID == state.GuardedTextIndex && slices.ContainsFunc(listNodesWithReplicas(state), isAwaited)
}

// findSuspendedText returns the next value of state.GuardedTextIndex.
func (r reports) findSuspendedText(state *metadata.State) record.ComponentID {
	next := state.Schema.GetTextReplacement()
	for _, report := range r {
		if next != nil && report.GetBlockedReason() != "" && !hasComponent(report, next.ID) {
			return next.ID
		}
	}
	return state.GuardedTextIndex
}

func hasComponent(report *peerpb.GetProgressResponse, id record.ComponentID) bool {
	return slices.Contains(report.GetCompleteComponents(), uint32(id))
}

// isMajorityOfEachShard passes nil to isSaved for a node without a report.
func (r reports) isMajorityOfEachShard(state *metadata.State, isSaved func(*peerpb.GetProgressResponse) bool) bool {
	for _, shard := range state.Shards {
		savedCount := 0
		for _, member := range shard.Members {
			if isSaved(r[member]) {
				savedCount++
			}
		}
		if 2*savedCount <= len(shard.Members) {
			return false
		}
	}
	return true
}

func (m *Manager) superviseBackfills(ctx context.Context) {
	var polledSchema *record.Schema
	var firstPolledAt time.Time
	for concurrent.WaitForTick(ctx, pollInterval) {
		polled := m.cluster.GetState()
		if polled == nil || !m.cluster.IsLeader() {
			continue
		}
		if needsTextUpgrade(polled) {
			m.upgradeTextIndex(ctx)
		}
		if !polled.Schema.IsBuilding() {
			continue
		}
		if polled.Schema.HasDroppedTextFields() && polled.CheckActive(version.OmittedTextFields) == nil {
			m.omitDroppedTextFields(ctx)
			continue
		}
		if polledSchema == nil || polledSchema.Version != polled.Schema.Version {
			polledSchema, firstPolledAt = polled.Schema, time.Now()
		}
		collected := m.collectReports(ctx, polled)
		if time.Since(firstPolledAt) > schemaDeliveryTimeout {
			collected.removeOutdated(polled)
		}
		complete, components := collected.findCompleteFields(polled), collected.findCompleteComponents(polled)
		suspended := collected.findSuspendedText(polled)
		if complete == 0 && len(components) == 0 && suspended == polled.GuardedTextIndex {
			continue
		}
		err := m.updateSchema(ctx, func(_ context.Context, state *metadata.State) error {
			if state.Schema.Version == polled.Schema.Version {
				state.GuardedTextIndex = suspended
				state.Schema.Building &^= complete
				for _, id := range components {
					state.Schema.CompleteComponent(id)
				}
			}
			return nil
		})
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("could not mark an index as ready", "error", err)
		}
	}
}

// omitDroppedTextFields completes a drop of the previous release, which waits for a second index that may never fit.
func (m *Manager) omitDroppedTextFields(ctx context.Context) {
	err := m.updateSchema(ctx, func(_ context.Context, state *metadata.State) error {
		state.Schema.OmitDroppedTextFields()
		return nil
	})
	if err != nil && ctx.Err() == nil {
		m.logger.Warn("could not remove the dropped fields from the text index", "error", err)
	}
}

// checkBuildLimit allows one build at a time, because each estimate counts on the memory that earlier indexes leave.
// The replacement of a text index does not count while it waits for memory or for a node. The nodes resume it after the
// new build.
func (m *Manager) checkBuildLimit(ctx context.Context, state *metadata.State) error {
	schema := state.Schema
	if !schema.IsBuilding() {
		return nil
	}
	if schema.Building == 0 && len(schema.BuildingComponents) == 1 && schema.GetTextReplacement() != nil {
		collected := m.collectReports(ctx, state)
		if collected.awaitsNode(state) {
			return nil
		}
		for _, report := range collected {
			if report.GetBlockedReason() != "" {
				return nil
			}
		}
	}
	return newBuildLimitError()
}

// DescribeIndexes returns the state of each field's index, and a warning for
// each node whose backfill is blocked.
func (m *Manager) DescribeIndexes(
	ctx context.Context, state *metadata.State,
) (indexes []*lagboundv1.IndexStatus, warnings []string) {
	schema := state.Schema
	var collected reports
	if schema.IsBuilding() {
		collected = m.collectReports(ctx, state)
	}
	for _, field := range schema.Fields {
		status := &lagboundv1.IndexStatus{Field: field.Name, State: lagboundv1.IndexState_INDEX_STATE_READY, Progress: 1}
		if schema.Dropped.Contains(field.ID) {
			status.State, status.Progress = lagboundv1.IndexState_INDEX_STATE_DROPPED, 0
		} else if schema.Building.Contains(field.ID) {
			status.State, status.Progress = lagboundv1.IndexState_INDEX_STATE_BUILDING, collected.computeProgress(field.ID)
		} else if next := schema.Text.NextIndex; next != nil && field.LogicalType == record.Text {
			status.State, status.Progress = lagboundv1.IndexState_INDEX_STATE_BUILDING, collected.computeComponentProgress(next.ID)
			status.Rebuilding = schema.Text.Index.HasField(field.ID)
			// No request has started this build, so a client that waits for a ready index, or backs it up, must not notice it.
			if textschema.IsUpgrading(schema) {
				status.State = lagboundv1.IndexState_INDEX_STATE_READY
			}
		}
		if field.LogicalType == record.Text {
			weight, meanLength := textschema.GetFieldParameters(field)
			status.Weight, status.MeanLength = &weight, &meanLength
		}
		indexes = append(indexes, status)
	}
	for _, node := range state.Nodes {
		if reason := collected[node.ID].GetBlockedReason(); reason != "" {
			warnings = append(warnings, cluster.DescribeBlockedBackfill(node.Name, reason))
		}
	}
	return indexes, warnings
}

func (r reports) computeProgress(id record.FieldID) float64 {
	return r.computeMeanProgress(func(report *peerpb.GetProgressResponse) bool {
		return record.FieldSet(report.CompleteFields | report.UnsavedFields).Contains(id)
	})
}

func (r reports) computeComponentProgress(id record.ComponentID) float64 {
	return r.computeMeanProgress(func(report *peerpb.GetProgressResponse) bool { return hasComponent(report, id) })
}

// computeMeanProgress returns the mean over the nodes.
func (r reports) computeMeanProgress(isComplete func(*peerpb.GetProgressResponse) bool) (progress float64) {
	for _, report := range r {
		if isComplete(report) {
			progress++
		} else {
			progress += report.Fraction
		}
	}
	return progress / float64(max(len(r), 1))
}
