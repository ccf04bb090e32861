# L133: one slow clock backdates the checks of a confirmed expiry field

**Found by** a model tester of the fix of L101. It predates that fix.

**How it showed.** A field was confirmed with correct clocks. One clock then fell 15 s behind, another node stopped, and a check passed. Then 99 records were loaded,
whose values were 8 s before that check. They were deleted. With correct clocks, they are kept and suspend the schedule. All of them had expired.

**Cause.** `saveResult` stores the lower majority time for every check after the first, however much the clocks disagree. Only values after the last check with correct clocks are affected.
A first check does the same within `maxClockSpreadSeconds`: with a clock 4 s behind, values from 1 s before it were deleted.

**Why 0.5.0 left it open.** An attempt stored the higher time. The script then kept all records, but one fast clock suspended a confirmed schedule:
`TestOneFastClockDoesNotSuspendAConfirmedField` failed. Both faults give the same two readings.

**Fix.** With [one time source](../expiry-time-source.md), no check passes while the clocks differ by over a minute. That alone left the bug at any smaller skew.
A check now stores the higher time, and the number of values between the two times, which its purge keeps. The next check allows for that many, so one fast clock
suspends nothing for records that were written in time. Only values that arrive after a check, and lie between its two times, remain ambiguous. They now count as passed:
a suspension loses nothing, and ends once newer values outnumber them. The cost is one more count for each purge while the two times differ.

**Tests.** `TestNoCheckPassesWhileClocksDisagree`, and `TestValuesLoadedAfterACheckCountAsPassedByItsLatestClock` for skews of 4 to 60 s.
The original script, with 15 s of skew on node processes, keeps all 100 records. Without the stored number, `TestClocksWithinAMinuteConfirmAField` fails.
