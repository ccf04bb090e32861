# K32: a purge waited for a full index, and failing checkpoints retained the change log

**Found by** model testers, in the documents of 0.4.0.

**How it showed.** After a restart with too low a memory limit, a purge deleted nothing, although only deletes end that state.
While index checkpoints failed, no change after the last good one was truncated.

**Cause.** A purge listed its matches only from an index. The change log was kept for the durable checkpoint without a limit.

**Fix.** If no replica answers and the leader's index is full, the leader reads the matches from its base store, behind a read barrier.
Each page's last key advances the replicated cursor, so sparse matches make progress too. Apply evaluates the filter again, as before.
After three consecutive failures of a checkpoint, the log is kept only for the feeds and for retention. A restart that finds a gap reconciles.

**Not reproduced.** A full index alone does not retain the log, because each pass advances its watermark. `TestFullIndexDoesNotRetainTheChangeLog` passes without the fix.

**Tests.** `TestPurgeRecoversFromALowerMemoryLimit` and `TestFailingCheckpointsDoNotRetainTheChangeLog`.

**Cost.** A restart after such failures may have to compare the index with all records.
