package checker

// isEvaluatedRefusal reports whether c is the result of evaluating an operation,
// which the later operations on its id in the batch then share.
func (c Code) isEvaluatedRefusal() bool {
	return c == NotFound || c == VersionConflict || c == CapacityExceeded || c == Skipped
}

// checkBatchOrder requires that the operations of a batch on one id apply in
// order, and that none applies after one that did not.
func (a *analysis) checkBatchOrder(key *keyHistory) {
	for i, write := range key.writes {
		if !write.HasPredecessor {
			continue
		}
		predecessor := key.writes[i-1]
		for j, attempt := range write.Attempts {
			earlier := predecessor.Attempts[j]
			// A delete of an absent id is no change, so later versions need not exceed its version.
			isChange := predecessor.isChange(&earlier) && !attempt.IsOutdated
			if attempt.Code == "" && (earlier.Code != "" || isChange && attempt.Version <= earlier.Version) {
				a.report(P1, "attempt %d of %s did not follow its predecessor in the batch, %s",
					j, formatJSON(write), formatJSON(predecessor))
			}
		}
	}
}
