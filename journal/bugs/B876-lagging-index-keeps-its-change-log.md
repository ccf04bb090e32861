# B876: an index that was behind kept all its changes on disk

**Found by** a model developer, who read the truncation of the change log while working on [K40](K40-slow-replica-lags.md).

**How it showed.** A node that applied the writes, but indexed more slowly, grew with the writes and not with the records, whatever `--change-retention-size` was.

**Cause.** The change log was never truncated beyond the index's watermark. That was bounded while admission waited for every replica, which it no longer does.

**Fix.** A backlog that is older than the lag bound, exceeds the retention's size, and has more than two changes for each record is dropped. The replica is reconciled with the base store instead.
A reconciliation removes and inserts each record at most once, and skips the rows that match. One that is overtaken in the same way starts again, and keeps the rows that it has repaired.

**Test.** `TestStalledIndexKeepsNoLongBacklogOnDisk`.
