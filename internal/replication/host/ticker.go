package host

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// runTicker wakes an idle host once per heartbeat, for all ticks of that interval.
func (h *Host) runTicker(ctx context.Context) {
	for {
		tickCount := int64(1)
		if h.isIdle.Load() && h.tick.Load()%heartbeatTicks == 0 {
			tickCount = heartbeatTicks
		}
		if !concurrent.WaitForTick(ctx, time.Duration(tickCount)*h.config.TickInterval) {
			return
		}
		for range tickCount {
			h.advanceTick()
		}
		h.startRound()
		h.log.FlushStamps()
	}
}

func (h *Host) advanceTick() {
	tick := h.tick.Add(1)
	if tick == firstTick+startupCheckTicks {
		h.completeStartupCheck()
	}
	isIdle := h.startup.isComplete()
	if isIdle {
		for _, g := range h.listGroups() {
			g.step(func() {
				g.handleTick(tick)
				isIdle = isIdle && g.isIdle(tick)
			})
		}
	}
	h.isIdle.Store(isIdle)
	h.tickPeers(tick)
}

func (g *Group) isIdle(tick int64) bool {
	return g.softState.Lead != raft.None && g.writes.pendingCount == 0 && tick-g.writes.progressTick > responsiveTicks
}
