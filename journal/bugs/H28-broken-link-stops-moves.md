# H28: one broken link stopped moves to new nodes

**Found by** a model tester.

**How it showed.** With a broken link between two of three nodes, no replica moved to three new nodes for 60 s.

**Cause.** A shard counted as moving until all its replicas served, and two moving shards on a node stop all further moves of its shards. A replica that is cut off from its leader never serves.

**Fix.** A replica that knows no leader while its shard has one, or whose records exceed its index, is `Blocked`, and no move waits for it.
Balancing moves only such a replica of that shard, so it never gives up a serving one beside it.

**Tests.** `TestBlockedReplicasDoNotStopGrowth`, `TestModelMarksReplicasThatCannotServeAsBlocked`.

**Cost.** A decommission beside such a replica leaves one of three serving until the new one has its index.
