package admission

import "time"

// Request describes a command that asks for admission.
type Request struct {
	Cost
	Elastic bool
	// HasDelete means that some operation is a delete, and IsDeleteOnly that all are.
	HasDelete, IsDeleteOnly bool
	// Waited is the time since the first decision about this request.
	Waited time.Duration

	// A Queue sets precedingWeight to that of the waiting requests before this one in its class.
	precedingWeight    uint64
	hasForegroundQueue bool
}

// LeaderState is what a shard's leader knows without a report.
type LeaderState struct {
	// AppliedWeight is the shard's cumulative weight.
	AppliedWeight uint64
	// Pending is admitted but not yet applied.
	Pending Cost
	// ApplyRate is the weight per second that the leader can apply.
	ApplyRate float64
	// LastRead is when the node last served a read.
	LastRead time.Time
	LagBound time.Duration
	// IsFollower means that another node admits the shard's writes.
	IsFollower bool
}

func (s LeaderState) getAdmittedWeight() uint64 { return s.AppliedWeight + s.Pending.Weight }

func (s LeaderState) exceedsApplyBacklog(limit time.Duration) bool {
	return float64(s.Pending.Weight) > s.ApplyRate*limit.Seconds()
}

// Action is what the leader must do with a request.
type Action uint8

const (
	// Admit means that the request is charged and must be logged.
	Admit Action = iota
	// Wait means that the request must be decided again after Decision.Delay or the next Update.
	Wait
	// Refuse means that the client may retry after Decision.Delay.
	Refuse
)

// Reason says why a request is not admitted. It is also a metric label.
type Reason string

// IndexFull and DiskFull last until records are deleted. The other reasons end by themselves.
const (
	IndexFull        Reason = "index_full"
	DiskFull         Reason = "disk_full"
	NoServingReplica Reason = "index_recovering"
	IndexLag         Reason = "index_lag"
	CatchUp          Reason = "replica_catch_up"
	ReadDelay        Reason = "read_delay"
	ElasticYield     Reason = "elastic"
	ApplyBacklog     Reason = "apply_backlog"
	DiskBacklog      Reason = "disk_backlog"
)

// Decision is the result of Controller.Decide.
type Decision struct {
	Action Action
	Reason Reason
	Delay  time.Duration
	// Shortage applies to an admitted request.
	Shortage Shortage
}

// Shortage names the resources that were not reserved for a request. The leader logs
// it, and every replica fails the operations that need them.
type Shortage struct{ KeywordsFull, DiskFull, IsOvercommitted bool }

func newRefusal(reason Reason, delay time.Duration) Decision {
	return Decision{Action: Refuse, Reason: reason, Delay: delay}
}
