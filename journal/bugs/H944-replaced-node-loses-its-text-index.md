# H944: the replacement of a full node cost it its text index

**Found by** a model tester, in the fix of H671. No release has it.

**How it showed.** After the upgrade from 0.6.0, a small node lacked the memory for the new text index, so the cluster kept the old one. The node's disk was replaced, and the cluster switched during the repair.
The node could not build the new index, and `verify` stayed `UNAVAILABLE`.

**Cause.** The empty node reported both of its empty indexes as complete.

**Fix.** The upgrade also waits for a node that has yet to receive or index a replica.

**Test.** `TestOnlyAnUpgradedOrSuspendedTextIndexWaitsForASilentNode`.

**Cost.** The old rules apply until the end of a move.
