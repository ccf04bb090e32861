package admission

// waitForWorkWindow replaces refusal by a wait if only the work windows caused it. Those are sized for the costliest
// work of each kind, so cheaper work can fill them between two reports although the index keeps up.
// At most one window of work waits, so that an overload is still refused at once.
func (c *Controller) waitForWorkWindow(refusal Decision, admittedWeight uint64, request Request) Decision {
	policy := &c.policy
	if refusal.Reason != IndexLag || request.Elastic || request.Waited >= maxWait ||
		c.isWindowHalfUsed(policy.Limit, admittedWeight+c.waiting.Weight) || admittedWeight >= policy.Limit ||
		c.waiting.Work.computeUsage(policy.serving[policy.requiredCount-1].WorkWindow) >= 1 {
		return refusal
	}
	c.waiting = c.waiting.Add(request.Cost)
	return Decision{Action: Wait, Reason: IndexLag, Delay: maxWait - request.Waited}
}
