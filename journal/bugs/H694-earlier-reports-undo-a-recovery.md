# H694: a poll from before a recovery left a shard unavailable

**Found by** one failure of `TestRecoverTakesEachKeyRangeFromItsMostRecentSurvivor` on a busy machine.

**How it showed.** After a successful `recover`, one shard had a leader, but reads of it failed for the remaining minute with `has no known address`, and it was not repaired.

**Cause.** The metadata leader had polled the nodes just before they were lost, and its update then waited for a majority. The recovery ended that wait, and the update recorded
the lost voters at their last applied index. The recovered log was shorter, so no later report replaced them. Release 0.6.0 has the same code.

**Fix.** The leader discards a poll if the incarnation has changed since its start.

**Test.** `TestReportsFromBeforeARecoveryAreDiscarded`, which failed in 5 of 5 runs without the fix.
