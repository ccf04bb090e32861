package shard

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
)

// ScheduleDeletes returns how long a write that consists of deletes should wait before
// Propose, which is 0 unless it is a bulk delete that competes with other requests.
// lastRead is when the node last served a read.
func (r *Replica) ScheduleDeletes(weight uint64, lastRead time.Time) time.Duration {
	if !admission.IsBulkDelete(weight) || !r.GetRaftStatus().IsLeader {
		return 0
	}
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return r.proposer.gate.ScheduleBulkDelete(time.Now(), lastRead, weight)
}
