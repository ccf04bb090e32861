# L90: a replacement node in a recovered copy made an original set its data aside

**Found by** the model developer of [the rule for copied directories](lost-nodes-and-copies.md), by reading.

**How it showed.** A copy of n0 was recovered with only itself in `--join`, and new nodes replaced n1 and n2. The original n0 stayed down.
Once the `--join` of a replacement and of the original n1 named each other, that original, which had no leader, set its data aside.

**Cause.** The `--join` of any member counted as the survivor's. A node that joined later cannot tell whether it has joined a copy.
By reading, the check of stamps also passed if no survivor answered.

**Fix.** A lost node that meets such a member inspects the survivors. One must answer, and if its directory is a copy, its recovery must have called that node's cluster.

**Test.** `TestOriginalIgnoresAReplacementInARecoveredCopy` failed before the fix.

**Cost.** Up to three inspections, which were not timed. A lost node that reaches only replacements keeps its data until a survivor answers.
