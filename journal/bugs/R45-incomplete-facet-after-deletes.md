# R45: deletes during a request left a facet of few values incomplete

**Found by** a model developer, who read the coordinator for T5. It was reproduced in the coordinator's tests, not on a cluster.

**How it showed.** With 200 values on each node, a facet was in `incomplete_facets` if its top values were deleted after the first round.

**Cause.** The first round's counts made the round for more values unnecessary. The round of exact counts then lowered them.

**Fix.** A facet that is unproven, and has skipped the round for more values, gets that round and another of exact counts.

**Test.** `TestFacetIsCompleteIfItsTopValuesAreDeletedBetweenRounds` fails without the fix.

**Cost.** Up to two more rounds for such a facet.
