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

	// progressInterval is the time over which a laggard's backlog and progress are measured. It spans the pauses of
	// a catch-up, such as the transfer of the log and a checkpoint.
	progressInterval = 5 * time.Second
	// A laggard limits writes once its backlog has not shrunk for maxStagnantCount intervals in a row.
	maxStagnantCount = 2
	// Writes then get catchUpShare of the laggard's own rate, so that it gains whatever is offered.
	catchUpShare = 0.85
	// The catch-up after a silence or a stall leaves writes at least catchUpFloorShare of the majority's drain rate, and any
	// other floorShare. A replica below that limits nothing, and is replaced if it stays behind. See journal/lagging-replicas.md.
	catchUpFloorShare = 0.05
	// minBacklogDuration is the least backlog, at a laggard's own rate, with which its progress measures the replica
	// rather than the writes.
	minBacklogDuration = time.Second
)

// laggard is a replica that is silent, does not serve, or is beyond its window. See journal/catch-up-limit.md.
type laggard struct {
	node uint64
	// wasSilent means that its catch-up may be all that makes its machine seem slow.
	wasSilent bool
	// hasStalled means that it is behind for an interval without progress, as in a rebuild, and not for its speed.
	hasStalled bool
	// wasOutOfService means that its window does not count until it has caught up.
	wasOutOfService bool
	// limitedAt is when it last limited writes. It stays a laggard for a while after that, because a slow
	// replica would otherwise fall out of service again.
	limitedAt time.Time
	// stagnantCount counts the latest intervals in which its backlog did not shrink. It stays at maxStagnantCount,
	// because the limit itself then shrinks the backlog.
	stagnantCount int
	// progressRate is the weight per second that it indexed before sampledAt. Its own
	// estimate of its drain rate omits the log transfer and the hints that it has missed.
	progressRate                  float64
	sampledAt                     time.Time
	sampledWeight, sampledBacklog uint64
}

// laggardSet derives the limits that replicas outside the fastest majority put on writes.
type laggardSet struct {
	members []laggard
	// limit is the cumulative weight that the windows of all serving voters allow.
	limit uint64
	// catchUpRate is the weight per second at which every laggard gains, or 0 for no limit.
	catchUpRate float64
}

func (s *laggardSet) update(now time.Time, admittedWeight uint64, reports []Report, majorityRate float64) {
	previous := s.members
	*s = laggardSet{limit: math.MaxUint64}
	for _, report := range reports {
		member := laggard{node: report.Node}
		if i := slices.IndexFunc(previous, func(other laggard) bool { return other.node == report.Node }); i >= 0 {
			member = previous[i]
		}
		if report.Age >= ReportLifetime {
			s.members = append(s.members, laggard{node: report.Node, wasSilent: !report.IsSlowMachine, wasOutOfService: true})
			continue
		}
		if report.IsSlowMachine && !member.wasSilent {
			continue // Writes would otherwise run at its pace. It catches up once the machine recovers.
		}
		isBehind := !report.Serving || admittedWeight >= report.getLimit()
		member.wasOutOfService = !report.Serving || member.wasOutOfService && isBehind
		member.wasSilent, member.hasStalled = member.wasSilent && isBehind, member.hasStalled && isBehind
		if isBehind || now.Sub(member.limitedAt) < maxStagnantCount*progressInterval {
			backlog := admittedWeight - min(admittedWeight, report.IndexedWeight)
			floorRate := floorShare * majorityRate // A catch-up alone does not make a slow machine slower than that.
			if (member.wasSilent || member.hasStalled) && !report.IsSlowMachine {
				floorRate = catchUpFloorShare * majorityRate
			}
			member.addSample(now.Add(-report.Age), report.IndexedWeight, backlog, floorRate)
			if rate := member.computeAllowedRate(backlog, floorRate); rate > 0 {
				member.limitedAt, s.catchUpRate = now, min(rate, cmp.Or(s.catchUpRate, rate))
			}
			s.members = append(s.members, member)
		}
		if !member.wasOutOfService && !report.IsNodeRecovering && !report.Learner && report.Age < minorityReportLifetime {
			s.limit = min(s.limit, report.getLimit())
		}
	}
}

// addSample takes a report from reportedAt. An interval at floorRate or less, as during a rebuild, is no evidence.
func (l *laggard) addSample(reportedAt time.Time, indexedWeight, backlog uint64, floorRate float64) {
	elapsed := reportedAt.Sub(l.sampledAt)
	switch {
	case l.sampledAt.IsZero() || indexedWeight < l.sampledWeight:
		l.progressRate = 0
	case elapsed < progressInterval:
		return
	default:
		l.progressRate = float64(indexedWeight-l.sampledWeight) / elapsed.Seconds()
		l.hasStalled = l.hasStalled || l.progressRate == 0
	}
	if l.progressRate <= floorRate || backlog < l.sampledBacklog && l.stagnantCount < maxStagnantCount {
		l.stagnantCount = 0
	} else {
		l.stagnantCount = min(l.stagnantCount+1, maxStagnantCount)
	}
	l.sampledAt, l.sampledWeight, l.sampledBacklog = reportedAt, indexedWeight, backlog
}

// computeAllowedRate returns the weight per second at which backlog shrinks, or 0 for no limit.
func (l *laggard) computeAllowedRate(backlog uint64, floorRate float64) float64 {
	if l.stagnantCount < maxStagnantCount || float64(backlog) <= l.progressRate*minBacklogDuration.Seconds() {
		return 0
	}
	return max(catchUpShare*l.progressRate, floorRate)
}
