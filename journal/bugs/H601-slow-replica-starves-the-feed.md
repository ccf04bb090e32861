# H601: one node with a slow disk starved the change feed at healthy nodes

**Found by** a model tester.

**How it showed.** A consumer at a node that shared no shard with the slow one read about 2,300 changes a second, until its cursor expired.

**Cause.** A coordinator learned of such a node only from the report that a hedge makes it fetch. `CallAnyReplica` never hedges, and always asked the first voter.

**Fix.** A call of `CallAnyReplica` that takes 5 ms renews the node's report, at most every 2 s. A slow node then becomes a suspect, which is asked last. That covers backups too.
The delay of a hedge, 80 ms, would have been too high a threshold, because a page of the feed makes several calls in a row.

**Test.** `TestCallsWithoutAHedgeLeaveASlowNode`.

**Cost.** A coordinator with a busy feed fetches one report from each node that it reads every 2 s.
