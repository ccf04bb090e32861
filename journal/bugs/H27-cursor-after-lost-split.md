# H27: after `recover` undid a split, a feed cursor was `UNAVAILABLE` without end

**Found by** a model tester of the operator's tools.

**How it showed.** A consumer retried for ever instead of reading all records again.

**Cause.** A replica refused a position that was narrower than its shard, as if it had yet to apply the split.

**Fix.** After a read barrier it has applied every split that exists, so such a cursor is `CURSOR_EXPIRED`.
The fix of R10 brought the bug back, because its first call names no sequence. A rerun of the script showed that, and the check now covers both calls.

**Test.** `TestCursorOfALostSplitHasExpired` failed before the fix.

**Cost.** None measured.
