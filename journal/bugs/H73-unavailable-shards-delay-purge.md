# H73: shards without a majority delayed the purge of all others

**Found by** model testers of the fixes. The fix of [B19](B19-concurrent-purge-memory.md) caused it, so no release has it.

**How it showed.** Two of five nodes with 512 shards were paused. A purge of 20,000 records emptied the available shards in 15.2 s,
against 0.5 s in 0.4.0 and 0.8 s without the pause (a busy machine).

**Cause.** Steps take turns, and that of an unavailable shard held its turn until a timeout: at the paused leader, or at a survivor that listed matches although it did not lead.

**Fix.** A leader that does not respond gets one step at a time. That alone gave 13.2 s. A replica that does not lead now also refuses a step before it lists anything.
The case takes 0.3 to 1.4 s in three runs.

**Tests.** `TestStepsOfAnUnresponsiveLeaderTakeOneTurn` and `TestPurgeStepIsRefusedBeforeListingWithoutLeadership`.

**Cost.** After a failover, a shard's next step can wait 500 ms longer.
