# T2: `TestDivergedLeaderIsNoSnapshotSource` failed now and then

**Found by** a model developer, in a run of the tests.

**How it showed.** In 2 of 37 runs, the test waited 60 s for the altered node to refuse a snapshot.

**Cause.** The test needed the altered node to lead, and took its first leadership after the restart for a lasting one. A node that has yet to catch up
hands the leadership back, in both runs within 100 ms. The intact node then sent every snapshot, which is correct.

**Fix.** The test alters both remaining nodes, differently, so that any leader is a wrong source. It now requires a dispute, and no snapshot, in all three shards.

**Independent check,** by a model tester who did not write the change. The new test requires more: a dispute in every shard, and no snapshot or removal at either node.
It fails if a disputed replica is allowed as a source. It no longer requires the order of two log lines, and the pair of an altered and an intact replica
is left to `TestDivergedLeaderIsReplaced`.
