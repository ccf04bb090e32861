# L693: `resume` lost writes beside a running witness that had joined later

**Found by** a model tester of the fix for H444.

**How it showed.** n1 and n2 were restored from before n4's join, and n3 was down. `resume --without n3` succeeded beside the running n4.
The cluster then served without 100 acknowledged records, and n4 advised its own `reset`.

**Cause.** [A node ignores the stamps of one that it does not know](H444-later-node-breaks-rollback.md), also after an operator has waived its last known witness.

**Fix.** Before a waiver, the node asks the unknown members of any newer metadata that it has been offered for their stamp of it. It refuses if its log lacks one.
Refusing for the newer metadata alone was rejected, because an intact node that has only missed a join may need the waiver to elect a leader with the new voter.

**Test.** `TestResumeIsRefusedBesideAWitnessThatJoinedLater`.

[L801](L801-trusted-disk-ignores-a-later-witness.md) extends this to `--trust-disk`, and covers a witness that starts after the waiver.
