package node

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
)

const (
	monitorInterval = 200 * time.Millisecond
	// A node that stays not ready, or keeps refusing writes, logs it once per reminderInterval.
	reminderInterval = 10 * time.Second
)

// monitor logs changes of readiness and summaries of refusals.
type monitor struct {
	node          *node
	wasReady      bool
	notReadySince time.Time
	nextReminder  time.Time
	refusalCounts map[string]uint64
	// savedSlowness is nil before the first saveSlowness.
	savedSlowness *savedSlowness
}

func (n *node) runMonitor(ctx context.Context) {
	if n.config.Listen == nil { // A simulated node must not depend on the real processors.
		n.host.WatchContention(process.GetSchedulingTimes)
	}
	m := &monitor{node: n, notReadySince: n.createdAt, nextReminder: time.Now().Add(reminderInterval)}
	for concurrent.WaitForTick(ctx, monitorInterval) {
		now := time.Now()
		isReminderDue := now.After(m.nextReminder)
		if isReminderDue {
			m.nextReminder = now.Add(reminderInterval)
			m.logRefusals()
		}
		m.logReadiness(now, isReminderDue)
		m.saveSlowness(now)
		n.readiness.servesMostReplicas.Store(n.servesMostReplicas())
	}
}

func (m *monitor) logReadiness(now time.Time, isReminderDue bool) {
	logger, err := m.node.config.Logger, m.node.checkReady()
	duration := now.Sub(m.notReadySince).Round(time.Millisecond)
	switch {
	case m.node.isDraining.Load():
	case err == nil && m.node.host.GetConfirmationStatus().IsPending:
		if isReminderDue {
			logger.Warn("serving without a local stamp until the metadata group answers, so a restart counts as a reboot",
				"waited", duration)
		}
		return
	case err == nil && !m.wasReady:
		logger.Info("ready", "waited", duration)
	case err != nil && m.wasReady:
		m.notReadySince = now
		logger.Info("not ready", "reason", err)
	case errors.Is(err, errNotInitialized) && isReminderDue:
		logger.Warn("waiting for `lagbound init`, or for a cluster at the --join addresses", "join", m.node.config.Join,
			"waited", duration)
	case err != nil && isReminderDue && duration >= reminderInterval:
		logger.Warn("still not ready", "reason", err, "waited", duration)
	}
	m.wasReady = err == nil
}

func (m *monitor) logRefusals() {
	totals := m.node.metrics.GetRefusalCounts()
	added := maps.Clone(totals)
	for reason, previous := range m.refusalCounts {
		if added[reason] -= previous; added[reason] == 0 {
			delete(added, reason)
		}
	}
	m.refusalCounts = totals
	if len(added) > 0 {
		m.node.config.Logger.Info("refused writes", "counts", added, "interval", reminderInterval)
	}
}
