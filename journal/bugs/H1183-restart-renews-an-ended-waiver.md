# H1183: a restart of the process renews a waiver that had ended

**Found by** a model tester of the fix of [H1181](H1181-waiver-outlasts-its-witness.md), of which it is the remainder.

**Symptom.** Three nodes were rolled back, started 5 s apart with `--trust-disk`, and became ready. One then stopped, and the others restarted their processes.
When a node that had joined after the copies started without a `reset`, those two stopped serving, in two of two runs. They kept serving without the restarts, and with 7b463c64, in one run each.

**Cause.** `dependsOnWaiver` uses `confirmedBy`, which belongs to the process. The note in `--run-dir` keeps the voters that have confirmed the log, so `loadWaiver` restores them.

**Fix.** A voter leaves the note at its handshake.

**Test.** `TestWaiverEndsOnceTheWaivedVoterHasConfirmedTheRollback` also restarts the two nodes without the third. The tester's script passed once.
