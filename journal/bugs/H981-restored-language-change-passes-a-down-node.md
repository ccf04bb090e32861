# H981: after a restore, an unfinished change of the language passed a node that was down

**Found by** a model tester, between the fixes of H941 and H945. No release has it.

**How it showed.** The restored cluster started the change again, and switched while its small node was down. That node could not build the new index, and `verify` failed.

**Cause.** Only a replacement that differed in its analyzer's version alone, or that a node had suspended, waited for every node.

**Fix.** The metadata marks every automatic replacement as it marks a suspended one. The comparison of the two indexes is deleted.

**Test.** `TestOnlyAnUpgradedOrSuspendedTextIndexWaitsForASilentNode`.
