# L90: a replacement node in a recovered copy makes an original set its data aside

**Found by** the model developer of [the rule for copied directories](../lost-nodes-and-copies.md), by reading. It is open, and older than that rule.

**How it showed.** A copy of n0 was recovered with only itself in `--join`, and new nodes replaced n1 and n2. The original n0 stayed down.
Once the `--join` of a replacement and of the original n1 named each other, that original, which had no leader, set its data aside.
A model tester showed the same for serving originals, if a replacement's `--join` names them, and theirs names the copied survivor.

**Cause.** The `--join` and the invitation of any member count as the survivor's. A node that joined later cannot tell whether it has joined a copy.
By reading, the check of stamps also passes if no survivor answers.

**Attempt.** In commit fb080b87, a survivor had to answer, and a copied one must have called the originals during its recovery. That fixed the first case but not the tester's, and was undone with the rest of that rule.

**Why it stays.** If n0 was moved by copying and n1 and n2 are really lost, all disks, flags and messages are the same, and they must set their data aside.
Requiring a survivor's answer would let them serve beside the replacements while it is down. The data stays in `retired-*`.

**Fix by [declared identity](../declared-identity.md).** No message from another incarnation sets data aside. The originals wait until their own voter, or `resume`, confirms them. A drill uses `fork`, which they ignore.

**Test.** `TestOriginalsKeepTheirWritesOnMeetingARecoveredCopy`.
