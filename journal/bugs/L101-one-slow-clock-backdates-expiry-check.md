# L101: one slow clock backdated a successful expiry check

**Found by** a model tester of the fix of L99. It predates that fix.

**How it showed.** With one clock an hour behind and another node down, a schedule passed its check on one future value. Then 99 records were loaded, whose values
were 10 minutes before that check. They were deleted when the node returned. With correct clocks, they are kept.

**Cause.** The check runs at `upperTime`, but `saveResult` stores the slow time in `CheckedAt`. Every value between the two then seems to have expired since the check.

**Fix.** A check confirms a field only if the two majority times differ by at most 5 s. Otherwise the purge may run, and the next due time checks the field as a new one.
A first fix recorded the higher time instead. With one fast clock, that caused L124 and H163.

**Test.** `TestOneSlowClockDoesNotBackdateTheCheck` fails without the fix. The script kept 100 of 100 records, instead of 1.
`TestOneFastClockDoesNotSuspendAConfirmedField` and `TestOneSlowClockConfirmsNoField` required a confirmation on the same clock readings as this bug's.
Each now confirms its field while the clocks agree. `TestPurgesRunWhileClocksDisagree` covers the time before.

**Cost.** If most values expire before a check with agreeing clocks, the schedule is suspended, and `status` says so.

**Review of the changed tests.** A model tester who did not write the fix found both changes right, and the tests less strict in two places.
Only those two tests fail on the fix, and both required a confirmation at the fast clock's time, which is the cause of L124 and H163. Four of the present tests fail without the fix.

- `TestOneSlowClockConfirmsNoField` keeps its refusal, and now requires that `CheckedAt` is 0. Its added due time hides a suspension, which is [R109](R109-one-fast-clock-postpones-expiry.md).
  R109's script also holds what `TestConfirmationAtOneFastClockOnlyDelaysAPurge` required.
- Two mutations failed the earlier tests, and now pass the package's tests. One compares `checkedAt` with `now` instead of `upperTime` in `checkDuePurge`, so that
  one slow clock would backdate a confirmed field. Real nodes kept 100 of 100 records in that case. The other omits `confirmedAt` from the maximum in `saveResult`.
- Two mutations of the fix pass too: a `maxClockSpreadSeconds` of 3,000, and a `purgeAbove` of 0 while the clocks disagree.

`TestOneSlowClockDoesNotBackdateAConfirmedField` was added afterward, and fails on the first mutation.

The fix leaves [L133](L133-slow-clock-backdates-later-checks.md).
