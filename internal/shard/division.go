package shard

import "github.com/lagbound/lagbound/internal/shard/statemachine"

// TakeFittingOperations returns write, or its first operations if it has too much index work for the lag bound, or if
// its keywords would not fit if all were new. A leader cannot know which keywords are new to the other replicas, but
// their next reports show what those operations took.
func (r *Replica) TakeFittingOperations(write *statemachine.Write) *statemachine.Write {
	r.proposer.mutex.Lock()
	policy := *r.proposer.controller.GetPolicy()
	r.proposer.mutex.Unlock()
	count := policy.CountAdmissible(statemachine.ComputeFixedCost(write), len(r.set.List()), write.ListOperationCosts)
	if count == 0 {
		return write
	}
	return write.TakeFirstOperations(count)
}
