# B4: deletes of records with many lists exceeded the lag bound

**Found by** a model tester of the known issues.

**How it showed.** Deletes of 9,000 records with 63 lists, in 24 shards, gave a lag of 11 to 15 s.

**Cause.** A delete was admitted with a weight of 6. The lists that it removed were counted only when it was applied.

**Fix.** As for [patches](B3-patches-of-list-records.md), a delete, purge or replacing put is charged for the stored entries that it removes.
The charge lasts until the command is applied and indexed, even if the weight of other removals passes the command's own.

**Test.** `TestCommandsAreChargedForTheRecordsThatTheyTouch` and `TestWorkIsChargedUntilItIsAppliedAndIndexed`.
In the original case, the lag was 5.0 and 11.6 s before the fix, and 2.1 to 2.7 s after it.

**Cost.** Those deletes took 42 to 53 s of CPU time instead of 41 to 42 s, on a shared machine.
