# R84: setting an unchanged schedule again confirmed its field at a slow time

**Found by** a model tester of the fix of L98, which introduced it.

**How it showed.** A daily schedule was set before 100 creation times were loaded. All clocks went back three days, the same schedule was set again, and the clocks
were corrected. All records were deleted. Before that fix they were kept. The README advises "Set it again", without the condition that `status` and the schema's page give.

**Cause.** `rewindExpiry` now suspends the schedule, so `checkNewField` no longer skips it. It checks at the slow time, and confirms the field.

**Fix.** `computeCutoff` takes the schedule as evidence of a later time. If the clocks are before the previous due time, values up to `NextRunAt` count as passed, and so do those up to `CheckedAt`.
That also covers a schedule that a check had suspended, a new interval, and a step too small to suspend the schedule.

**Test.** All four cases of `TestSettingAScheduleAgainAtASlowTimeConfirmsNoField` fail without the fix. The script kept 100 of 100 records, instead of 0.

**Cost.** After fast clocks are corrected, setting the schedule again is refused if most values are below the fast time. The error says to clear it first.
The cost of [L98](L98-slow-clocks-confirm-suspended-schedule.md) stays: corrected fast clocks give the same readings as slow ones. Resuming at this cutoff without an operator
would let a writer with a correct clock confirm its creation times within one interval.
