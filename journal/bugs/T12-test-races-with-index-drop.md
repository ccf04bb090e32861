# T12: a test filled an index before a dropped one had freed its memory

**Found by** a model developer of the front end.

**How it showed.** `TestWritesLeaveASmallerNodeTheMemoryOfAFieldThatItMissed` failed in 4 of 12 runs on a busy machine, with a count that was too high by 1 to 3.

**Cause.** Its first batch after `index drop` was refused in part. The test took the index for full, and counted deletes of the refused ids.

**Fix.** It writes until the new field holds three quarters as many records as the dropped one did. It required no minimum before.

**Cost.** None.

**A second test.** `TestWitnessIsFencedAfterEveryReplicaHasMovedAndRestarted` failed once at a load average above 200, with an empty state machine.
A fenced replica applies nothing more, so a value can be only in its log. The test now also looks in the entries that are not applied.

**A third test.** The case "after the repair" of `TestStaleSoleVoterIsSetAsideOnlyAfterItsRepair` once replaced a disk while the metadata group had only two voters,
and so destroyed its majority. It waited only for the shards, and now waits for that group too.
