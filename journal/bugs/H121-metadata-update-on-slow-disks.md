# H121: on slow disks, every change of the metadata times out

**Found by** a model tester of the fix of R67.

**How it showed.** Each sync of three nodes took 400 ms. A new purge, `index add` and `expiry set` got `OUTCOME_UNKNOWN` after 10 s, although the purge ran.
For the purge, that happened in 3 of 3 runs, and in 2 of 2 before the fix of [R67](R67-cancel-times-out-at-isolated-endpoint.md). With syncs of 100 ms, it took 0.7 s.

**Cause.** A swap of the state needs three syncs, and `exchangeWithLeader` abandons a call after 1 s.
Each further call proposed the swap again and waited for that new entry, so none was ever answered.

**Fix.** After a swap that may have been served, the node reads the state. It repeats the swap only if the version is unchanged.
This needs no change in the leader, which may run an earlier release.

**Test.** `TestUpdateSucceedsIfASwapTakesLongerThanOneCall` failed without the fix.

**Cost.** One more call before a lost swap is repeated. The purge was accepted after 2.4 and 2.5 s, and after 4.3 s with syncs of 700 ms.
