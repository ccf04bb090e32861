package host

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/replica"
)

// runTicker wakes an idle host once per heartbeat, for all ticks of that interval.
func (h *Host) runTicker(ctx context.Context) {
	for {
		tickCount := int64(1)
		if h.isIdle.Load() && h.tick.Load()%replica.HeartbeatTicks == 0 {
			tickCount = replica.HeartbeatTicks
		}
		if !h.waitForTicks(ctx, tickCount) {
			return
		}
		for range tickCount {
			h.advanceTick()
		}
		h.startRound()
		h.log.FlushStamps()
	}
}

// waitForTicks samples the wait for a processor meanwhile. It reports false if ctx has ended.
func (h *Host) waitForTicks(ctx context.Context, tickCount int64) bool {
	period := time.Duration(tickCount) * h.config.TickInterval
	delay := concurrent.GetTickDelay(period)
	now := h.readClock()
	for tickAt := now + delay; now < tickAt; {
		if !concurrent.Sleep(ctx, h.slowness.scheduling.ScheduleWakeUp(now, tickAt, period, tickCount > 1)-now) {
			return false
		}
		now = h.readClock()
		h.slowness.scheduling.AddWakeUp(now)
	}
	return true
}

func (h *Host) advanceTick() {
	h.slowness.pauses.observeClock(time.Now(), h.tick.Load(), h.config.TickInterval)
	tick := h.tick.Add(1)
	if tick == replica.FirstTick+startupCheckTicks {
		h.completeStartupCheck()
	}
	isIdle := h.startup.isComplete()
	if isIdle {
		for _, g := range h.listGroups() {
			isIdle = g.handleTick(tick) && isIdle
		}
	}
	h.isIdle.Store(isIdle)
	if h.isProbeDue(tick) {
		h.exchangeProbes()
	}
	h.tickPeers(tick)
}

func (g *Group) handleTick(tick int64) (isIdle bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.stepLocked(replica.Tick{IsMembershipFrozen: g.status.IsLeader && g.host.config.IsMembershipFrozen(g.id)})
	g.tickBarriers(tick)
	g.transfers.cancelExcept(g.status.Members)
	if g.stopErr == nil && tick%truncationTicks == 0 && g.log.GetExpiredIndex() > 0 {
		g.applier.isTruncationDue = true
		g.applier.wake()
	}
	return g.replica.IsIdle()
}
