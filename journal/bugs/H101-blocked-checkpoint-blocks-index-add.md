# H101: one node's blocked checkpoint kept an index from becoming ready

**Found by** a model tester of the capacity fixes.

**How it showed.** The file system of one node's checkpoint segments was frozen, in a cluster of three. `index add` had not ended after 25 s in two runs,
and took 0.7 s before [H75](H75-ready-index-lost-in-a-crash.md). When another program kept one node's disk full, it had not ended after 70 s, and further adds were refused.

**Cause.** Since H75, a field needed a checkpoint on every node that answers. A checkpoint that failed counted as written, but one that waited for its disk did not.

**Fix.** Every node that answers must still finish the backfill, but only a majority of each shard needs the checkpoint. The frozen run took 0.9 s.

**Test.** `TestFieldNeedsTheCheckpointsOfAMajorityOfEachShard` fails without the fix.

**Cost.** After a crash, a minority may repeat the backfill, while the others keep its memory free ([H102](H102-writes-take-the-memory-of-a-missed-field.md)).
`GetProgressResponse` gains `unsaved_fields`. A metadata leader of an earlier release waits for all checkpoints.
