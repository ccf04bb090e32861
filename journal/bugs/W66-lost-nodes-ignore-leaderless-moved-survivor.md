# W66: lost nodes serve beside a moved survivor that has no leader

**Found by** a model tester of [the rule for copied directories](../lost-nodes-and-copies.md), whose fix of L78 caused it. 0.4.0 does not have it.

**How it showed.** n0 and n1 of five nodes were recovered at their addresses. n0 then took a new address while n1 was down. The three lost nodes returned, and every `--join` named all nodes.
They served a deleted record, and acknowledged a write that was lost when n1 returned.

A sole survivor that is copied before its repair has no leader until another recovery. Lost nodes that had returned by then kept serving after it too.

**Cause.** `checkNoDetachedSurvivor` blocks the ban until the survivor begins an incarnation, even if its directory is no copy and the recovery preceded its move.
In the second case, `recordRecoveryAddresses` finds the banned nodes running, and replaces the stored addresses with none.

**Fix.** The rule, commit fb080b87, was undone.

**Test.** `TestLostNodesSetTheirDataAsideForAMovedSurvivorWithoutALeader` fails with that rule. The tester's reproduction passes.

**Cost.** The bugs that the rule had fixed are open again.
