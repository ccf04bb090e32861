package admission

import "time"

// Request describes a command that asks for admission.
type Request struct {
	// Weight is 0 for a command that changes no record, which is always admitted.
	Weight uint64
	// Bytes is the command's size in the log.
	Bytes uint64
	// RewrittenBytes is the size of the stored fields that the command writes again.
	RewrittenBytes uint64
	// Work is what the index must do for the command, given the stored records.
	Work Work
	// KeywordBytes is the index memory that the keywords take if all are new, or 0 if
	// that is unknown. It matters only if Weight exceeds Policy.KeywordWindow.
	KeywordBytes uint64
	Elastic      bool
	// HasDelete means that some operation is a delete, and IsDeleteOnly that all are.
	HasDelete, IsDeleteOnly bool
	// Waited is the time since the first decision about this request.
	Waited time.Duration
}

func (r Request) getDiskBytes() uint64 { return r.Bytes + r.RewrittenBytes }

// GetCharge returns what the request adds to LeaderState.PendingCharge once it is admitted.
func (r Request) GetCharge() Charge { return Charge{r.Work, r.getDiskBytes()} }

// LeaderState is what a shard's leader knows without a report.
type LeaderState struct {
	// AppliedWeight is the shard's cumulative weight. PendingWeight is admitted but not yet applied.
	AppliedWeight, PendingWeight uint64
	// PendingCharge sums the requests of PendingWeight.
	PendingCharge Charge
	// ApplyRate is the weight per second that the leader can apply.
	ApplyRate float64
	// LastRead is when the node last served a read.
	LastRead time.Time
	// IsFollower means that another node admits the shard's writes.
	IsFollower bool
}

func (s LeaderState) getAdmittedWeight() uint64 { return s.AppliedWeight + s.PendingWeight }

func (s LeaderState) exceedsApplyBacklog(limit time.Duration) bool {
	return float64(s.PendingWeight) > s.ApplyRate*limit.Seconds()
}

// Action is what the leader must do with a request.
type Action uint8

const (
	// Admit means that the request is charged and must be logged after Decision.Delay.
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
type Shortage struct{ KeywordsFull, DiskFull bool }

func newRefusal(reason Reason, delay time.Duration) Decision {
	return Decision{Action: Refuse, Reason: reason, Delay: min(max(delay, minRetryDelay), maxRetryDelay)}
}
