# H1181: a later node stopped a cluster whose rollback every voter had confirmed

**Found by** a model tester of the fix of [L801](L801-trusted-disk-ignores-a-later-witness.md). It is in no release.

**Symptom.** All three nodes were rolled back, and two started with a waiver, by `--trust-disk` or `resume`. The third then returned. A node that had joined after the copies still stopped them.

**Cause.** A waiver lasted until the next reboot, also after the waived voter had found the log current.

**Fix.** The note in `--run-dir` lists the waived voters. A later witness stops the node only while one of them has not passed a handshake.

**Test.** `TestWaiverEndsOnceTheWaivedVoterHasConfirmedTheRollback`. Both forms of the tester's script passed once.

**H1180.** The same tester showed that with two replicas, one reboot waits for an absent spare until the upgrade is finalized.
That follows from the rule of W1103, because one running voter of two is no majority, and may be a lost node. The manual had said "most voters", and now says "at least half".
