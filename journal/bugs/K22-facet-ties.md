# K22: a complete facet could omit a tied value

**Found by** the project's own documents, which stated it as a limit. It was reproduced in the coordinator's merge, not on a cluster.

**How it showed.** Two nodes list `z: 2, a: 1` and `b: 1, c: 1`, and each omits one record with `d`. The facet returned `z`
as the most frequent value and was not in `incomplete_facets`, although `d` has the same count and sorts first.

**Cause.** The coordinator bounded only the count of the values that no node had listed.

**Fix.** It bounds their rank. A value with the highest possible count ties with the last value of every reply, and so sorts after all of them.
A facet is complete only if its last value is at or before that bound. Flagging every tie would have marked most facets of distinct values.

**Test.** `TestFacetIsIncompleteIfAnOmittedValueMayWinATie` fails without the fix. `TestFacetTallyClaimsOnlyWhatIsTrue` now checks ties too.

**Cost.** Some facets that were reported as complete are now in `incomplete_facets`. Their values and counts are the same.
