# R57: a change feed call without a cursor answered `CURSOR_EXPIRED`

**Found by** a model tester of the recovery.

**How it showed.** `recover` was interrupted after it had continued a shard that had missed a split, and before it had repeated the split.
Until its repeat, a call without a cursor answered `CURSOR_EXPIRED`, with the advice to get a new cursor.

**Cause.** A replica takes a request for a part of its range as a cursor from after a lost split. Here the range came from the metadata.

**Fix.** Without a cursor, that refusal is `UNAVAILABLE`. An earlier cursor still expires.

**Test.** `TestCallWithoutCursorIsUnavailableUntilALostSplitIsRepeated` failed before the fix.

**Cost.** None measured.
