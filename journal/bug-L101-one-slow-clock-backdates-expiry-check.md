# L101: one slow clock backdated a successful expiry check

**Found by** a model tester of the fix of L99. It predates that fix.

**How it showed.** With one clock an hour behind and another node down, a schedule passed its check on one future value. Then 99 records were loaded, whose values
were 10 minutes before that check. They were deleted when the node returned. With correct clocks, they are kept.

**Cause.** The check runs at `upperTime`, but `saveResult` stores the slow time in `CheckedAt`. Every value between the two then seems to have expired since the check.
