# W4: reads succeeded on part of the data during a restore

**Found by** a model tester of the known issues.

**How it showed.** After a restore of 60,000 records was killed, a strong count returned 768 to 1,792, and key reads were `NOT_FOUND`.

**Cause.** Only writes checked the reservation.

**Fix.** `startSession`, which every key read, query, count, facet and search passes, checks it too. The node's own copy suffices,
because no record is loaded before every node has stored the reservation. Nodes stay ready, so that `restore` reaches them through a load balancer.

**Test.** `TestReadsAreRefusedDuringARestore` failed before the fix. `TestRestoreFencesWritesInFlight` now finishes its restore before it reads.

**Cost.** Reads are `UNAVAILABLE` during a restore.
