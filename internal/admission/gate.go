package admission

import "time"

const (
	// catchUpDelay lets a restarted replica catch up by itself, as it usually does,
	// before CatchUpRate applies.
	catchUpDelay = 5 * time.Second
	// recoveryGrace is the time for a replica that serves again to clear its backlog.
	recoveryGrace = 5 * time.Second
	// rateHorizon bounds both the credit and the debt of a limited rate.
	rateHorizon = 250 * time.Millisecond
	// elasticFloorInterval guarantees progress to elastic work under any load.
	elasticFloorInterval = 100 * time.Millisecond

	// foregroundIdleInterval without other writes gives elastic work most of the window.
	foregroundIdleInterval = time.Second

	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
)

// Reason says why a write was refused. It is also a metric label.
type Reason string

// The reasons of a Gate.
const (
	Admitted         Reason = ""
	NoServingReplica Reason = "index_recovering"
	IndexFull        Reason = "index_full"
	IndexLag         Reason = "index_lag"
	CatchUp          Reason = "replica_catch_up"
	ElasticYield     Reason = "elastic"
)

// Request describes a write that asks for admission.
type Request struct {
	// AdmittedWeight is the shard's cumulative weight, with the writes that are
	// admitted but not yet applied.
	AdmittedWeight uint64
	Weight         uint64
	// KeywordBytes is the index memory that the keywords take if all are new, or 0 if
	// that is unknown. It matters only if Weight exceeds Policy.KeywordWindow.
	KeywordBytes uint64
	Elastic      bool
	IsDeleteOnly bool
}

// Gate applies a Policy to one shard's writes. It is not safe for concurrent use.
type Gate struct {
	Policy Policy
	// paidUntil is when the limited rate will have covered all admitted weight.
	paidUntil   time.Time
	lastElastic time.Time
	// lastForeground is when a write that is not elastic last asked for admission.
	lastForeground time.Time
	// lastInteractive is the same for a write that is no bulk delete either.
	lastInteractive, nextBulkDelete time.Time
	pacer                           windowPacer
	// A replica was recovering from recoveryStart until recoveryEnd.
	recoveryStart, recoveryEnd time.Time
}

// Admit returns Admitted, or the reason for a refusal and a retry delay. A write
// may overshoot a limit by its own weight, so that large ones are not starved.
// KeywordLimit is exact instead: an index without memory for its records cannot serve.
func (g *Gate) Admit(now time.Time, request Request) (Reason, time.Duration) {
	policy := &g.Policy
	switch {
	case policy.IndexFull && request.IsDeleteOnly:
		return Admitted, 0
	case policy.IndexFull:
		return IndexFull, 0
	case !policy.HasServingReplica:
		return NoServingReplica, maxRetryDelay / 5
	}
	if !request.Elastic {
		g.lastForeground = now
		if !request.IsDeleteOnly || !IsBulkDelete(request.Weight) {
			g.lastInteractive = now
		}
	}
	limit, reason := policy.Limit, IndexLag
	if request.Elastic && now.Sub(g.lastElastic) < elasticFloorInterval {
		limit, reason = policy.ElasticLimit, ElasticYield
		if now.Sub(g.lastForeground) >= foregroundIdleInterval && policy.Limit > limit {
			// A fifth of the window does not keep the builder busy between reports.
			limit += (policy.Limit - limit) * 3 / 4
		}
	}
	if request.AdmittedWeight >= limit {
		delay := convertToDuration(request.AdmittedWeight+request.Weight-limit, policy.DrainRate)
		return reason, min(max(delay, minRetryDelay), maxRetryDelay)
	}
	if policy.isKeywordMemoryPending(request) {
		return IndexLag, minRetryDelay
	}
	rate, isLimited := g.getLimitedRate(now, request.AdmittedWeight)
	debt := g.paidUntil.Sub(now)
	if isLimited && debt > 0 {
		return CatchUp, min(max(debt, minRetryDelay), maxRetryDelay)
	}
	if !request.Elastic && !g.pacer.admitWrite(now, request.Weight, g.getRoom(now, request.AdmittedWeight), policy.Window) {
		return IndexLag, minRetryDelay
	}
	// Every write is charged, so that the limited rate includes those that the
	// windows admit.
	g.paidUntil = now.Add(min(max(debt, -rateHorizon), rateHorizon) + convertToDuration(request.Weight, rate))
	if request.Elastic {
		g.lastElastic = now
	}
	return Admitted, 0
}

// getLimitedRate returns the rate that a minority allows, and whether it applies.
func (g *Gate) getLimitedRate(now time.Time, admittedWeight uint64) (rate float64, isLimited bool) {
	policy := &g.Policy
	if policy.CatchUpRate == 0 {
		return floorShare * policy.DrainRate, admittedWeight >= policy.MinorityLimit && !g.isMinorityExcused(now)
	}
	if now.Sub(g.recoveryEnd) >= recoveryGrace {
		g.recoveryStart = now
	}
	g.recoveryEnd = now
	return policy.CatchUpRate, now.Sub(g.recoveryStart) >= catchUpDelay
}

// isMinorityExcused reports whether a replica is clearing the backlog of a short recovery.
func (g *Gate) isMinorityExcused(now time.Time) bool {
	return now.Sub(g.recoveryEnd) < recoveryGrace && now.Sub(g.recoveryStart) < catchUpDelay
}

// getRoom returns the unused weight of the windows, for an admittedWeight below Limit.
func (g *Gate) getRoom(now time.Time, admittedWeight uint64) uint64 {
	policy := &g.Policy
	if policy.CatchUpRate > 0 || g.isMinorityExcused(now) {
		return policy.Limit - admittedWeight
	}
	// The pace must not be below the floor that a minority's window leaves.
	floor := admittedWeight + uint64(floorShare*policy.DrainRate*paceHorizon.Seconds())
	return min(policy.Limit, max(policy.MinorityLimit, floor)) - admittedWeight
}

func convertToDuration(weight uint64, rate float64) time.Duration {
	return time.Duration(float64(weight) / max(rate, 1) * float64(time.Second))
}
