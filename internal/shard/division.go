package shard

import "github.com/lagbound/lagbound/internal/shard/statemachine"

// TakeFittingOperations returns write, or its first operations if its keywords would not fit if all were new. A leader
// cannot know which keywords are new to the other replicas, but their next reports show what those operations took.
func (r *Replica) TakeFittingOperations(write *statemachine.Write) *statemachine.Write {
	r.proposer.mutex.Lock()
	policy := *r.proposer.controller.GetPolicy()
	r.proposer.mutex.Unlock()
	if !policy.ShouldDivide(statemachine.ComputeFixedCost(write)) {
		return write
	}
	return write.TakeFirstOperations(policy.CountFirstPart(write.ListOperationCosts()))
}
