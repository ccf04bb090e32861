package schemachange

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// upgradePollInterval is how often the leader asks whether an upgraded text index fits, or is blocked.
	upgradePollInterval = time.Second
	// The delay after an abandoned build doubles from minUpgradeDelay to maxUpgradeDelay.
	minUpgradeDelay, maxUpgradeDelay = 15 * time.Second, time.Hour
	// upgradeSizePercent of the present index covers the word terms of the new one, and some writes during its build.
	upgradeSizePercent = 150
)

// superviseTextUpgrade replaces a text index that has an outdated analyzer, once every node has the memory. Nobody
// waits for that build, so it is abandoned if it blocks, or if a request starts another.
func (m *Manager) superviseTextUpgrade(ctx context.Context) {
	var notBefore time.Time
	delay := minUpgradeDelay
	for concurrent.WaitForTick(ctx, upgradePollInterval) {
		polled := m.cluster.GetState()
		if polled == nil || !m.cluster.IsLeader() {
			continue
		}
		var change func(*metadata.State)
		switch {
		case textschema.IsUpgrading(polled.Schema) && m.collectReports(ctx, polled).hasBlockedBackfill():
			m.logger.Warn("abandoning the upgrade of the text index for lack of memory", "retry_after", delay)
			change = func(state *metadata.State) { textschema.CancelUpgrade(state.Schema) }
			notBefore, delay = time.Now().Add(delay), min(2*delay, maxUpgradeDelay)
		case textschema.NeedsUpgrade(polled.Schema, polled.GetClusterVersion()) && time.Now().After(notBefore) &&
			m.checkUpgradeMemory(ctx, polled) == nil:
			m.logger.Info("rebuilding the text index with the latest analyzer")
			change = func(state *metadata.State) { textschema.StartUpgrade(state.Schema, state.GetClusterVersion()) }
		default:
			continue
		}
		err := m.updateSchema(ctx, func(_ context.Context, state *metadata.State) error {
			if state.Schema.Version == polled.Schema.Version {
				change(state)
			}
			return nil
		})
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("could not start or abandon the upgrade of the text index", "error", err)
		}
	}
}

func (r reports) hasBlockedBackfill() bool {
	for _, report := range r {
		if report.GetBlockedReason() != "" {
			return true
		}
	}
	return false
}

func (m *Manager) checkUpgradeMemory(ctx context.Context, state *metadata.State) error {
	field := state.Schema.Text.Index.Fields[0]
	request := &peerpb.EstimateFieldRequest{FieldId: uint32(field.ID), FieldType: uint32(field.Type), IsText: true}
	return m.askNodes(ctx, state,
		func(ctx context.Context, node metadata.Node, client peerpb.BackfillClient) (refusal, err error) {
			estimate, err := client.EstimateField(ctx, request)
			if requiredBytes := estimate.GetRequiredBytes() * upgradeSizePercent / 100; requiredBytes > estimate.GetAvailableBytes() {
				refusal = apierror.New(apierror.CapacityExceeded,
					"the text index keeps the analyzer of an earlier release, because its rebuild needs about %d bytes on node %s, "+
						"and --memory-limit leaves %d; it starts by itself once you raise that limit, delete records or add nodes",
					requiredBytes, node.Name, estimate.GetAvailableBytes())
			}
			return refusal, err
		})
}

// listUpgradeWarnings says why the text index is not being upgraded, if that needs an operator.
func (m *Manager) listUpgradeWarnings(ctx context.Context, state *metadata.State) []string {
	if !textschema.NeedsUpgrade(state.Schema, state.GetClusterVersion()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if err := m.checkUpgradeMemory(ctx, state); err != nil {
		if refusal := apierror.From(err, apierror.Unavailable); refusal.Code == apierror.CapacityExceeded {
			return []string{refusal.Message}
		}
	}
	return nil
}
