# W76: an emptied original accepts the invitation of a replacement in a recovered copy

**Found by** a model tester of [the rule for copied directories](../lost-nodes-and-copies.md), whose fix of H108 caused it.

**How it showed.** A copy of n0 was recovered with only itself in `--join`, and got a replacement for n1, whose `--join` later named the originals. The original n2 lost its store, and started before n0 and n1.
It joined the copy, and returned 404 for an acknowledged record, as in [W39](W39-emptied-original-joins-copy.md). The original n0 had run since the copy.

**Cause.** `isLostNodeOf` takes the seeds of any inviter for the survivor's. A replacement's directory is no copy, so it reports its whole `--join`.

**Fix.** The rule, commit fb080b87, was undone.

**Test.** `TestEmptiedOriginalRefusesTheInvitationOfAReplacementInARecoveredCopy` fails with that rule. The tester's reproduction passes.

**Cost.** The bugs that the rule had fixed are open again.
