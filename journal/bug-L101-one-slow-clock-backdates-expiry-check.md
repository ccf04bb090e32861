# L101: one slow clock backdated a successful expiry check

**Found by** a model tester of the fix of L99. It predates that fix.

**How it showed.** With one clock an hour behind and another node down, a schedule passed its check on one future value. Then 99 records were loaded, whose values
were 10 minutes before that check. They were deleted when the node returned. With correct clocks, they are kept.

**Cause.** The check runs at `upperTime`, but `saveResult` stores the slow time in `CheckedAt`. Every value between the two then seems to have expired since the check.

**Fix.** `CheckedAt` is at least the cutoff that the check used. The previous due time replaces it only if a majority of the clocks is before it:
with the low time there, the records were still deleted once the slow clock reached their values. While the clocks disagree on whether `CheckedAt` has passed,
a failed check postpones the purge without a suspension, which would outlast the fault if the higher clock is the wrong one.

**Test.** `TestOneSlowClockDoesNotBackdateTheCheck` fails without the fix. The script kept 100 of 100 records, instead of 1.
`TestOneFastClockDoesNotSuspendAConfirmedField` required a purge on the same clock readings as this bug's. Its clock now becomes fast after the confirmation,
and `TestConfirmationAtOneFastClockOnlyDelaysAPurge` has its former case.

**Cost.** If a field is confirmed while one clock is fast and another node is down, a purge of most of its values waits until either fault ends. The leader logs why, and counts again each second.
