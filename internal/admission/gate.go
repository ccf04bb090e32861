package admission

import "time"

const (
	// catchUpDelay lets a restarted replica catch up by itself, as it usually does,
	// before CatchUpRate applies.
	catchUpDelay = 15 * time.Second
	// catchUpBurst is how much unused CatchUpRate may accumulate.
	catchUpBurst = 500 * time.Millisecond
	// elasticFloorInterval guarantees progress to elastic work under any load.
	elasticFloorInterval = 100 * time.Millisecond

	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
)

// Reason says why a write was refused. It is also a metric label.
type Reason string

// The reasons of a Gate.
const (
	Admitted         Reason = ""
	NoServingReplica Reason = "index_recovering"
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
	Elastic        bool
}

// Gate applies a Policy to one shard's writes. It is not safe for concurrent use.
type Gate struct {
	Policy Policy
	// paidUntil is when CatchUpRate will have covered all admitted weight.
	paidUntil time.Time
	// behindSince is when a replica fell behind, or zero if none has.
	behindSince time.Time
	lastElastic time.Time
}

// Admit returns Admitted, or the reason for a refusal and a retry delay. A write
// may overshoot a limit by its own weight, so that large ones are not starved.
func (g *Gate) Admit(now time.Time, request Request) (Reason, time.Duration) {
	policy := &g.Policy
	if !policy.HasServingReplica {
		return NoServingReplica, maxRetryDelay / 5
	}
	limit, reason := policy.Limit, IndexLag
	if request.Elastic && now.Sub(g.lastElastic) < elasticFloorInterval {
		limit, reason = policy.ElasticLimit, ElasticYield
	}
	if request.AdmittedWeight >= limit {
		delay := convertToDuration(request.AdmittedWeight+request.Weight-limit, policy.DrainRate)
		return reason, min(max(delay, minRetryDelay), maxRetryDelay)
	}
	if g.isCatchUpDue(now) {
		if debt := g.paidUntil.Sub(now); debt > 0 {
			return CatchUp, min(max(debt, minRetryDelay), maxRetryDelay)
		}
		if earliest := now.Add(-catchUpBurst); g.paidUntil.Before(earliest) {
			g.paidUntil = earliest
		}
		g.paidUntil = g.paidUntil.Add(convertToDuration(request.Weight, policy.CatchUpRate))
	}
	if request.Elastic {
		g.lastElastic = now
	}
	return Admitted, 0
}

func (g *Gate) isCatchUpDue(now time.Time) bool {
	if g.Policy.CatchUpRate == 0 {
		g.behindSince = time.Time{}
		return false
	}
	if g.behindSince.IsZero() {
		g.behindSince = now
	}
	return now.Sub(g.behindSince) >= catchUpDelay
}

func convertToDuration(weight uint64, rate float64) time.Duration {
	return time.Duration(float64(weight) / max(rate, 1) * float64(time.Second))
}
