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

	// A replica outside the fastest majority limits writes too, so that it stays
	// within the bound or returns to it, but never to less than floorShare of what
	// the majority can drain. A recovering one allows catchUpShare of its own rate.
	floorShare   = 0.5
	catchUpShare = 0.7
	// The window of such a replica counts only while its reports are this recent.
	minorityReportLifetime = 500 * time.Millisecond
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
	RecordLimit   uint64
	DiskFull      bool
	KeywordWindow uint64
	KeywordBytes  uint64
	// IndexFull means that the replica cannot serve until records are deleted.
	IndexFull bool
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
	// EntryVersion is the newest version of log entries that every member applies.
	// NewPolicy leaves it 0, which stands for the oldest.
	EntryVersion uint8
	// Limit and ElasticLimit bound the shard's cumulative weight. Beyond
	// MinorityLimit, which all serving replicas allow, only a floor rate passes.
	Limit, ElasticLimit, MinorityLimit uint64
	// Window and DrainRate, in weight per second, are those of the replica that sets Limit.
	Window    uint64
	DrainRate float64
	// CatchUpRate is the weight per second that lets every recovering replica
	// catch up, or 0 if there is none.
	CatchUpRate float64
	// RecordLimit is the number of records that every voter has memory for.
	RecordLimit uint64
	DiskFull    bool
	// KeywordWindow is the weight whose keywords every serving voter has memory for,
	// and KeywordLimit is the cumulative weight at which that window ends.
	KeywordWindow, KeywordLimit uint64
	// KeywordBytes of new keywords fit in every serving voter beside RecordLimit records.
	KeywordBytes uint64
}

// AllowsKeywords reports whether request may set new keyword values. Weight overstates
// short keywords many times, so a write beyond KeywordWindow is judged by their size.
func (p *Policy) AllowsKeywords(request Request) bool {
	return request.Weight <= p.KeywordWindow || request.KeywordBytes > 0 && request.KeywordBytes <= p.KeywordBytes
}

// isKeywordMemoryPending reports whether unindexed writes may take the memory that
// the keywords of request need.
func (p *Policy) isKeywordMemoryPending(request Request) bool {
	if request.Weight <= p.KeywordWindow {
		return request.AdmittedWeight+request.Weight > p.KeywordLimit
	}
	indexedWeight := p.KeywordLimit - p.KeywordWindow
	return p.AllowsKeywords(request) && request.AdmittedWeight > indexedWeight+(p.KeywordBytes-request.KeywordBytes)/indexBytesPerWeight
}

// ShouldWaitForKeywordMemory reports whether request should wait for the index before it
// asks for admission. If few such writes fit between two reports, a batch that is retried
// whole takes each shard's room with repeated operations, and never passes on all at once.
func (p *Policy) ShouldWaitForKeywordMemory(request Request) bool {
	const maxWritesPerWindow = 8
	return p.HasServingReplica && request.Weight > p.KeywordWindow/maxWritesPerWindow && p.isKeywordMemoryPending(request)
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
		}
	}
	if len(serving) == 0 {
		return Policy{IndexFull: isEveryIndexFull(reports)}
	}
	majority := voterCount/2 + 1
	slices.SortFunc(serving, func(a, b Report) int { return cmp.Compare(b.getLimit(), a.getLimit()) })
	slowest := serving[min(majority, len(serving))-1]
	policy.HasServingReplica = true
	policy.Limit, policy.Window = slowest.getLimit(), slowest.Window
	policy.ElasticLimit, policy.MinorityLimit = slowest.getElasticLimit(), policy.Limit
	policy.KeywordWindow, policy.KeywordBytes = slowest.KeywordWindow, slowest.KeywordBytes
	for _, report := range serving {
		policy.KeywordWindow = min(policy.KeywordWindow, report.KeywordWindow)
		policy.KeywordBytes = min(policy.KeywordBytes, report.KeywordBytes)
		if report.Age < minorityReportLifetime {
			policy.ElasticLimit = min(policy.ElasticLimit, report.getElasticLimit())
			policy.MinorityLimit = min(policy.MinorityLimit, report.getLimit())
		}
	}
	policy.KeywordLimit, policy.DrainRate = slowest.IndexedWeight+policy.KeywordWindow, slowest.DrainRate
	policy.CatchUpRate = computeCatchUpRate(reports, slowest)
	policy.DiskFull = voterCount-fullDiskCount < majority
	return policy
}

func isEveryIndexFull(reports []Report) bool {
	responsive := slices.DeleteFunc(slices.Clone(reports), func(report Report) bool { return report.Learner || report.Age >= ReportLifetime })
	return len(responsive) > 0 && !slices.ContainsFunc(responsive, func(report Report) bool { return !report.IndexFull })
}

func computeCatchUpRate(reports []Report, slowest Report) float64 {
	catchUpRate := 0.0
	for _, report := range reports {
		if report.Serving || report.Age >= ReportLifetime {
			continue
		}
		if rate := max(catchUpShare*report.DrainRate, floorShare*slowest.DrainRate); catchUpRate == 0 || rate < catchUpRate {
			catchUpRate = rate
		}
	}
	return catchUpRate
}
