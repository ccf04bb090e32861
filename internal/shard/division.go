package shard

import (
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// TakeNextPart returns the operations of write that follow those in result and can be proposed together, or nil after
// the last. A leader cannot know which keywords are new to the other replicas, so it divides a write whose keywords
// would not fit if all were new. The replicas' reports then show what each part took.
func (r *Replica) TakeNextPart(write *statemachine.Write, result *statemachine.Result) *statemachine.Write {
	r.proposer.mutex.Lock()
	operationLimit, policy := r.getOperationLimitLocked(), *r.proposer.controller.GetPolicy()
	r.proposer.mutex.Unlock()
	whole := admission.Request{
		Weight: write.GetWeight(), Bytes: uint64(write.GetSize()), KeywordBytes: statemachine.SumKeywordCosts(write, index.GetValueCost),
	}
	if policy.ShouldDivide(whole) {
		count := write.CountFittingOperations(len(result.Versions), index.GetValueCost, policy.AllowsPart)
		operationLimit = min(operationLimit, max(count, 1))
	}
	return write.TakeNextPart(result, operationLimit)
}
