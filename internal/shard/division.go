package shard

import (
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// TakeFittingOperations returns write, or its first operations if it has too much index work for the lag bound, or if
// its keywords would not fit if all were new. A leader cannot know which keywords are new to the other replicas, but
// their next reports show what those operations took.
func (r *Replica) TakeFittingOperations(write *statemachine.Write) *statemachine.Write {
	policy := r.copyPolicy()
	count := policy.CountAdmissible(statemachine.ComputeFixedCost(write), len(r.set.List()), write.ListOperationCosts)
	if count == 0 {
		return write
	}
	if r.GetState().RecordCount >= policy.Memory.RecordLimit {
		// The record limit will refuse these operations, so they need no memory. Apply repeats a read that has failed.
		if absentCount, _ := write.CountLeadingAbsentRecords(r.set.config.Store); absentCount > count {
			count = max(count, policy.CountFittingWork(write.ListOperationCosts()[:absentCount], len(r.set.List())))
		}
	}
	return write.TakeFirstOperations(count)
}

// DeferRemaining completes result, which is that of the first operations of write.
func (r *Replica) DeferRemaining(write *statemachine.Write, result *statemachine.Result) {
	result.DeferRemaining(statemachine.CountOperations(write))
	if len(result.Errors) > 0 && r.GetState().RecordCount >= r.copyPolicy().Memory.RecordLimit {
		write.MarkDeferredCreates(r.set.config.Store, result)
	}
}

// CountFittingKeys is TakeFittingOperations for the keys of an update. A purge stays whole.
func (r *Replica) CountFittingKeys(job *statemachine.Purge) int {
	if job.Patch == nil || len(job.Keys) <= 1 {
		return len(job.Keys)
	}
	policy, part := r.copyPolicy(), *job
	part.Keys = job.Keys[:1]
	keyCost := statemachine.ComputeFixedCost(&part)
	// Unlike a write, an update has no deletes that a division at the disk's window would hold back.
	patchBytes := keyCost.DiskBytes - uint64(part.GetSize()) + record.KeySize
	part.Keys = job.Keys[:max(1, min(uint64(len(job.Keys)), policy.DiskWindow/2/patchBytes))]
	listCosts := func() []admission.Cost { return slices.Repeat([]admission.Cost{keyCost}, len(part.Keys)) }
	return cmp.Or(policy.CountAdmissible(statemachine.ComputeFixedCost(&part), len(r.set.List()), listCosts), len(part.Keys))
}

func (r *Replica) copyPolicy() admission.Policy {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return *r.proposer.controller.GetPolicy()
}
