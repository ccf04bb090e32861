# H443: the procedure for a fenced replica left the shards unavailable

**Found by** a model tester.

**How it showed.** A node that was returned to its retired directory waited for the fenced node, which the procedure had just stopped.

**Cause.** Setting data aside deleted its local stamp, so the return counted as a reboot.

**Fix.** The stamp stays until the node has joined under its next ID. It still matches only a log that has every synced write. The procedure names `resume` for a node that has rebooted meanwhile.

**A second cause.** The script then still failed in 2 of 11 runs. Both histories had skipped a random number of terms of the same size, so the returning node led one shard and was fenced in the others.
Stopping it left that shard with a fenced replica, and no majority. A replica that continues after a waiver now skips at least 2^30 terms instead of 2^20, so only the returning node is fenced.

**Tests.** `TestRetiredDirectoryReturnsWithItsLocalStamp`, and `TestReturningWitnessOfARestoredDiskIsFenced`, which used to accept either node as the fenced one. The tester's script also passed before the manual named `resume`, and so without that command.

**A third cause.** After both fixes the script failed in 1 of 176 runs, whose logs were not kept. The returned node had set its data aside again. By reading, the emptied node can join in the
election before the returning node is fenced, which retires its former ID. The procedure then needs `recover`, which it names.

Before an empty node replaces a member, the admitting node now fetches the histories of the other voters of that member's groups, and counts those that contradict each other as down. It collects the reports afterwards,
so a replica that is fenced in between appears in one of the two. The comparison has one second, which a join now spends if one of those voters is silent. Requiring equal applied terms instead would have delayed a join until every lagging voter had caught up.

`TestConflictIsListedBeforeTheWitnessIsFenced` covers the comparison. The race itself was not reproduced on processes, so this cause is still known only from reading.
