# L95: a recovered copy retires its originals even after its repair

**Found by** a model tester of [the rule for copied directories](../lost-nodes-and-copies.md), whose fix of W45 caused it. 0.4.0 does not have it.

**How it showed.** A copy of n0 was recovered with the stopped originals in its `--join`, and both lost nodes were replaced. The originals n1 and n2 started 5 s before n0.
They set their data aside, which held the only copies of an acknowledged record.

**Cause.** `runLostNodeLoop` invites lost nodes after their replacement. That extends the remainder of L75, as [W45](W45-replaced-lost-nodes-keep-serving.md) lists under its cost.

**Fix.** The rule, commit fb080b87, was undone.

**Test.** `TestOriginalsKeepTheirDataIfTheyStartAfterTheRepairOfARecoveredCopy` failed on that commit in 3 of 3 runs. The tester's reproduction passes.

**Cost.** The bugs that the rule had fixed are open again.
