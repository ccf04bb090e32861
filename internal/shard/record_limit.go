package shard

import (
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// MayExceedRecordLimit reports whether this replica leads, and its latest reports may refuse a create in write.
// It reads stored records only near the limit.
func (r *Replica) MayExceedRecordLimit(write *statemachine.Write) bool {
	p := &r.proposer
	p.mutex.Lock()
	limit := p.controller.GetPolicy().Memory.RecordLimit
	maxRecordCount := r.GetState().RecordCount + p.pendingCost.Weight/admission.ComputeWeight(false, false, 0)
	p.mutex.Unlock()
	if maxRecordCount+uint64(statemachine.CountOperations(write)) <= limit || !r.GetRaftStatus().IsLeader {
		return false
	}
	// Apply repeats a read that has failed.
	exceedsLimit, _ := write.HasCreateBeyondLimit(r.set.config.Store, maxRecordCount, limit)
	return exceedsLimit
}
