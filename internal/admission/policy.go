package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// ReportLifetime is how long a silent replica still counts as responsive.
	ReportLifetime = 2500 * time.Millisecond

	// elasticWindowDivisor leaves most of each window to foreground writes.
	elasticWindowDivisor = 5

	// A replica that is behind limits writes to a share of its own drain rate, so
	// that it catches up, but never to less than minMajorityShare of what the
	// majority can drain.
	servingShare     = 0.95
	recoveringShare  = 0.7
	minMajorityShare = 0.5
)

// Report is the latest news from one replica of a shard.
type Report struct {
	Age           time.Duration
	Learner       bool
	Serving       bool
	IndexedWeight uint64
	Window        uint64
	DrainRate     float64
	// RecordLimit is 0 while the replica's index is not loaded.
	RecordLimit  uint64
	DiskFull     bool
	KeywordsFull bool
}

func (r Report) getLimit() uint64 { return r.IndexedWeight + r.Window }

// Policy is what a set of reports allows. Its zero value allows nothing.
type Policy struct {
	// HasServingReplica is false if no index is known to be within the lag bound.
	HasServingReplica bool
	// Limit and ElasticLimit bound the shard's cumulative weight.
	Limit, ElasticLimit uint64
	// DrainRate is the weight per second of the replica that sets Limit.
	DrainRate float64
	// CatchUpRate, unless 0, bounds the weight admitted per second.
	CatchUpRate float64
	// RecordLimit is the number of records that every voter has memory for.
	RecordLimit  uint64
	DiskFull     bool
	KeywordsFull bool
}

// NewPolicy combines the reports of a shard with voterCount voters. It follows
// the slowest member of the fastest majority of serving voters, or the slowest
// serving voter when fewer than a majority serve.
func NewPolicy(reports []Report, voterCount int) Policy {
	var policy Policy
	var serving []Report
	fullDiskCount := 0
	for _, report := range reports {
		if report.Learner {
			continue
		}
		if report.RecordLimit > 0 && (policy.RecordLimit == 0 || report.RecordLimit < policy.RecordLimit) {
			policy.RecordLimit = report.RecordLimit
		}
		if report.DiskFull {
			fullDiskCount++
		}
		if report.Serving && report.Age < ReportLifetime {
			serving = append(serving, report)
			policy.KeywordsFull = policy.KeywordsFull || report.KeywordsFull
		}
	}
	if len(serving) == 0 {
		return Policy{}
	}
	majority := voterCount/2 + 1
	slices.SortFunc(serving, func(a, b Report) int { return cmp.Compare(b.getLimit(), a.getLimit()) })
	slowest := serving[min(majority, len(serving))-1]
	policy.HasServingReplica = true
	policy.Limit = slowest.getLimit()
	policy.ElasticLimit = slowest.IndexedWeight + slowest.Window/elasticWindowDivisor
	policy.DrainRate = slowest.DrainRate
	policy.CatchUpRate = computeCatchUpRate(reports, slowest)
	policy.DiskFull = voterCount-fullDiskCount < majority
	return policy
}

func computeCatchUpRate(reports []Report, slowest Report) float64 {
	catchUpRate := 0.0
	for _, report := range reports {
		share := recoveringShare
		if report.Serving {
			share = servingShare
		}
		if report.Age >= ReportLifetime || report.Serving && report.getLimit() >= slowest.IndexedWeight+slowest.Window/2 {
			continue
		}
		if rate := max(share*report.DrainRate, minMajorityShare*slowest.DrainRate); catchUpRate == 0 || rate < catchUpRate {
			catchUpRate = rate
		}
	}
	return catchUpRate
}
