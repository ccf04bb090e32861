# L96: a second recovery of a copy retires the originals of the first

**Found by** a model tester of [the rule for copied directories](../lost-nodes-and-copies.md), which caused it.

**How it showed.** A copy of n0 was recovered with only itself in `--join`, and repaired. Its `--join` then gained the originals, and it was recovered without its own replacements.
The originals n1 and n2 were paused during that command, and then set their data aside. The original n0 had been down since the copy.

**Cause.** `recovery-addresses` does not record which IDs a recovery gave up, so its addresses count for the lost nodes of every earlier one.

**Fix.** The rule, commit fb080b87, was undone.

**Test.** `TestPausedOriginalsKeepTheirDataInASecondRecoveryOfACopy` failed on that commit in 3 of 3 runs. The tester's reproduction passes.

**Cost.** The bugs that the rule had fixed are open again.
