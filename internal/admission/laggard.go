package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A replica outside the fastest majority limits writes only while its reports are this recent.
	minorityReportLifetime = 500 * time.Millisecond

	// catchUpDelay lets a replica that restarted or stalled catch up by itself, as it
	// usually does, before its progress limits writes.
	catchUpDelay = 10 * time.Second
	// A replica that was silent or stalled for some time gets that time plus catchUpSlack to clear its backlog.
	catchUpSlack = 5 * time.Second
	// progressInterval is the least time over which progress is measured. It spans several builder turns.
	progressInterval = time.Second
	// A catch-up leaves writes at least catchUpFloorShare of the majority's drain rate. A replica
	// below that limits nothing: it could gain only if a minority blocked writes.
	catchUpFloorShare = 0.05
)

// laggard is a replica that is silent, does not serve, or is beyond its window.
type laggard struct {
	node uint64
	// since is when it fell behind, and deadline is when it should have caught up.
	since, deadline time.Time
	// Until busyUntil, its catch-up after a silence may be all that makes its machine seem slow.
	busyUntil time.Time
	// limitedAt is when it last limited writes. It stays a laggard for catchUpDelay after
	// that, because a slow replica would otherwise fall out of service again.
	limitedAt time.Time
	// wasOutOfService means that its window does not count until it has caught up.
	wasOutOfService bool
	// progressRate is the weight per second that it indexed before sampledAt. Its own
	// estimate of its drain rate omits the log transfer and the hints that it has missed.
	progressRate  float64
	sampledAt     time.Time
	sampledWeight uint64
}

// laggardSet derives the limits that replicas outside the fastest majority put on writes.
type laggardSet struct {
	members []laggard
	// limit is the cumulative weight that the windows of all serving voters allow.
	limit uint64
	// catchUpRate is the weight per second that lets every laggard meet its deadline, or 0 for no limit.
	catchUpRate float64
}

func (s *laggardSet) update(now time.Time, admittedWeight uint64, reports []Report, majorityRate float64) {
	previous := s.members
	*s = laggardSet{limit: math.MaxUint64}
	for _, report := range reports {
		member := laggard{node: report.Node, since: now}
		if i := slices.IndexFunc(previous, func(other laggard) bool { return other.node == report.Node }); i >= 0 {
			member = previous[i]
		}
		if report.Age >= ReportLifetime && !report.IsSlowMachine {
			member.busyUntil = now.Add(report.Age + catchUpSlack)
		}
		if report.IsSlowMachine && now.After(member.busyUntil) {
			continue // Writes would otherwise run at its pace. It catches up once the machine recovers.
		}
		isBehind := !report.isServing() || admittedWeight >= report.getLimit()
		member.wasOutOfService = !report.isServing() || member.wasOutOfService && isBehind
		if isBehind || now.Sub(member.limitedAt) < catchUpDelay {
			member.addReport(now, report)
			if rate := member.computeAllowedRate(now, float64(admittedWeight)-float64(report.IndexedWeight), majorityRate); rate > 0 {
				member.limitedAt, s.catchUpRate = now, min(rate, cmp.Or(s.catchUpRate, rate))
			}
			s.members = append(s.members, member)
		}
		if !member.wasOutOfService && !report.Learner && report.Age < minorityReportLifetime {
			s.limit = min(s.limit, report.getLimit())
		}
	}
}

func (l *laggard) addReport(now time.Time, report Report) {
	l.wasOutOfService = l.wasOutOfService || !report.isServing()
	reportedAt := now.Add(-report.Age)
	elapsed := reportedAt.Sub(l.sampledAt)
	switch {
	case report.Age >= ReportLifetime:
		l.deadline, l.progressRate, l.sampledAt = now.Add(report.Age+catchUpSlack), 0, time.Time{}
	case l.sampledAt.IsZero() || report.IndexedWeight < l.sampledWeight:
		l.progressRate, l.sampledAt, l.sampledWeight = 0, reportedAt, report.IndexedWeight
	case elapsed >= progressInterval && report.IndexedWeight > l.sampledWeight, elapsed >= catchUpSlack:
		l.progressRate = float64(report.IndexedWeight-l.sampledWeight) / elapsed.Seconds()
		l.sampledAt, l.sampledWeight = reportedAt, report.IndexedWeight
		if l.progressRate == 0 && !report.Serving {
			l.deadline = now.Add(now.Sub(l.since) + catchUpSlack)
		}
	}
}

// computeAllowedRate returns the weight per second at which the replica clears backlog
// by its deadline, or 0 for no limit.
func (l *laggard) computeAllowedRate(now time.Time, backlog, majorityRate float64) float64 {
	isStalled := l.progressRate <= catchUpFloorShare*majorityRate
	// Without a backlog, progress measures the admitted rate rather than the replica.
	hasBacklog := backlog > l.progressRate*progressInterval.Seconds()
	if now.Sub(l.since) < catchUpDelay || isStalled || !hasBacklog {
		return 0
	}
	remaining := max(l.deadline.Sub(now), catchUpSlack)
	return max(l.progressRate-backlog/remaining.Seconds(), catchUpFloorShare*majorityRate)
}
