package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/capacity"
)

const (
	// ReportLifetime is how long a silent replica still counts as responsive.
	ReportLifetime = 2500 * time.Millisecond

	// elasticWindowDivisor leaves most of each window to foreground writes.
	elasticWindowDivisor = 5
	// Neither waiting reads nor a minority's window limit writes to less than floorShare of the majority's drain rate.
	floorShare = 0.5
)

// Report is the latest news from one replica of a shard.
type Report struct {
	// Node identifies the replica across updates.
	Node          uint64
	Age           time.Duration
	Learner       bool
	Serving       bool
	IndexedWeight uint64
	Window        uint64
	WorkWindow    Work
	DrainRate     float64
	Memory        capacity.ShardLimits
	// DiskWindow is the size of the commands that fit the shard's share of the free disk.
	DiskWindow uint64
	// IndexFull means that the replica cannot serve until records are deleted.
	IndexFull bool
	// IsOvercommitted is capacity.Limits.IsOvercommitted of its node.
	IsOvercommitted bool
	// IsSlowMachine means that the network, disk or processor of its node is much slower than the others'.
	IsSlowMachine bool
	// IsNodeRecovering means that some replica of its node does not serve, so that reads avoid the node.
	IsNodeRecovering bool
	// ApplyDelay and ScanDelay are how long reads on its node wait for apply and for other
	// scans, by DelayMeter. Both are 0 if the node serves no reads.
	ApplyDelay, ScanDelay time.Duration
	// SchedulerDelay is how long they wait as runnable goroutines while the node's processors are full.
	SchedulerDelay time.Duration
}

func (r Report) getLimit() uint64 { return r.IndexedWeight + r.Window }

func (r Report) getElasticLimit() uint64 { return r.IndexedWeight + r.Window/elasticWindowDivisor }

// Policy is what a set of reports allows. Its zero value allows nothing.
type Policy struct {
	// HasServingReplica is false if no index is known to be within the lag bound.
	HasServingReplica bool
	// IndexFull means that the records exceed the index of every responsive voter.
	// Only deletes can end that, so they pass although no replica serves.
	IndexFull bool
	// Limit and ElasticLimit bound the shard's cumulative weight.
	Limit, ElasticLimit uint64
	// IndexedWeight, Window and DrainRate, in weight per second, are those of the replica that sets Limit.
	IndexedWeight, Window uint64
	DrainRate             float64
	// Memory has the lowest RecordLimit of all voters, and the lowest keyword limits of those that serve.
	Memory capacity.ShardLimits
	// IsOvercommitted is that of any serving voter.
	IsOvercommitted bool
	// DiskWindow bytes fit the disks of a majority. A silent voter counts as full.
	DiskWindow uint64
	// ApplyDelay and ScanDelay are the highest of the serving voters, apart from slow and recovering nodes.
	ApplyDelay, ScanDelay time.Duration
	// ReadDelay is how long reads wait for processors on at least a majority of the voters.
	ReadDelay time.Duration

	// Work must fit the windows of requiredCount of the serving voters.
	serving       []Report
	requiredCount int
}

func (p *Policy) getFloorRate() float64 { return floorShare * p.DrainRate }

// newPolicy combines the reports of a shard with voterCount voters. It follows
// the slowest member of the fastest majority of serving voters, or the slowest
// serving voter when fewer than a majority serve.
func newPolicy(reports []Report, voterCount int) Policy {
	var policy Policy
	serving, diskWindows := make([]Report, 0, len(reports)), make([]uint64, 0, 8)
	fullIndexCount := 0
	for _, report := range reports {
		if report.Learner {
			continue
		}
		if report.Memory.RecordLimit > 0 &&
			(policy.Memory.RecordLimit == 0 || report.Memory.RecordLimit < policy.Memory.RecordLimit) {
			policy.Memory.RecordLimit = report.Memory.RecordLimit
		}
		if report.Age >= ReportLifetime {
			continue
		}
		diskWindows = append(diskWindows, report.DiskWindow)
		if report.Serving {
			serving = append(serving, report)
		} else if report.IndexFull {
			fullIndexCount++
		}
	}
	if len(serving) == 0 {
		return Policy{IndexFull: fullIndexCount > 0 && fullIndexCount == len(diskWindows)}
	}
	majority := voterCount/2 + 1
	slices.Sort(diskWindows)
	policy.DiskWindow = diskWindows[max(len(diskWindows)-majority, 0)]
	slices.SortFunc(serving, func(a, b Report) int { return cmp.Compare(b.getLimit(), a.getLimit()) })
	policy.serving, policy.requiredCount = serving, min(majority, len(serving))
	slowest := serving[policy.requiredCount-1]
	policy.HasServingReplica, policy.ReadDelay = true, findMajorityReadDelay(serving, policy.requiredCount)
	policy.Limit, policy.ElasticLimit = slowest.getLimit(), slowest.getElasticLimit()
	policy.IndexedWeight, policy.Window, policy.DrainRate = slowest.IndexedWeight, slowest.Window, slowest.DrainRate
	policy.Memory.KeywordWindow, policy.Memory.KeywordBytes = slowest.Memory.KeywordWindow, slowest.Memory.KeywordBytes
	for _, report := range serving {
		policy.Memory.KeywordWindow = min(policy.Memory.KeywordWindow, report.Memory.KeywordWindow)
		policy.Memory.KeywordBytes = min(policy.Memory.KeywordBytes, report.Memory.KeywordBytes)
		policy.IsOvercommitted = policy.IsOvercommitted || report.IsOvercommitted
		if report.Age < minorityReportLifetime && !report.IsSlowMachine {
			policy.ElasticLimit = min(policy.ElasticLimit, report.getElasticLimit())
			if !report.IsNodeRecovering {
				policy.ApplyDelay = max(policy.ApplyDelay, report.ApplyDelay)
				policy.ScanDelay = max(policy.ScanDelay, report.ScanDelay)
			}
		}
	}
	return policy
}

// findMajorityReadDelay returns the highest delay that requiredCount of the reports reach. Reads avoid the others.
func findMajorityReadDelay(serving []Report, requiredCount int) time.Duration {
	delays := make([]time.Duration, 0, 8)
	for i := range serving {
		delays = append(delays, serving[i].ScanDelay+serving[i].SchedulerDelay)
	}
	slices.Sort(delays)
	return delays[len(delays)-requiredCount]
}
