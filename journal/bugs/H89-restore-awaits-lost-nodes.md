# H89: after `recover`, an interrupted restore waited for the lost nodes

**Found by** a model developer, from a model tester's lead.

**How it showed.** Two of three nodes were lost during a restore. After `recover`, the repeated `restore` failed after 2 minutes with
`node n1 has not confirmed the restore`. The survivor refused all reads and writes until both nodes were replaced.

**Cause.** Every member must store the restore's state. A recovery keeps each lost name as a member with a vacant ID, which no process has.

**Fix.** Publishing omits vacant IDs. A successor joins with a later state, which has the restore.

**Test.** `TestRestoreFinishesAfterARecoveryWithoutReplacements` failed before the fix.

**Cost.** None measured.
