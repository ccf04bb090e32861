# K5: a split while a node runs 0.3.0

**Found by** a model tester, in [the entry on skipped splits](../skipped-splits.md).

**How it showed.** A cluster of 0.3.0 split a shard while one follower was down. That follower skipped the split through a snapshot, and the other one failed.
With the leader upgraded, the child's records were unreadable on two of three nodes, until the follower was upgraded too. The loss of the child's only disk was not run.

**Cause.** A replica of 0.3.0 can discard a split entry that it has acknowledged, and ignores the probe for a missing child.

**Fix.** An upgraded metadata leader starts no split for growth, for size or to spread a repair, while a node of 0.3.0 is live or holds the shard.

**What stays open.**

| split | why |
|---|---|
| A metadata leader of 0.3.0 starts it, or has reserved it. | The shard's leader could refuse it, but both releases repair no shard with a reserved split. Nobody can cancel the reservation, because the entry may be in a log. |
| A shard that must be repaired or drained fits on no node. | Waiting would block the repair. |

**Tests.** `TestSplitsWaitForANodeThatMayDiscardThem`, `TestNodeThatMayDiscardASplitBlocksNoRepair` and `TestGrownClusterSplitsOnceNoNodeMayDiscardASplit` fail without the fix.
`test/knownbugs/scripts/k5_old_leader_splits_shard.py` shows the first row, as an expected failure.

**Cost.** Until the last node of 0.3.0 is upgraded, added nodes get only whole shards, and a repair indexes on fewer nodes.

**Closed in 0.6.0.** Releases 0.3.0 and 0.4.0 [can no longer run beside the current one](../version-gate.md), so the case cannot arise, and its script is gone.
`TestOldReleaseNeverRunsBesideTheCurrentOne` checks that with both binaries, and fails on 0.5.0.
