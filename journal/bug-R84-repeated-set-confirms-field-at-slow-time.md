# R84: setting an unchanged schedule again confirmed its field at a slow time

**Found by** a model tester of the fix of L98, which introduced it.

**How it showed.** A daily schedule was set before 100 creation times were loaded. All clocks went back three days, the same schedule was set again, and the clocks
were corrected. All records were deleted. Before that fix they were kept. The README advises "Set it again", without the condition that `status` and the schema's page give.

**Cause.** `rewindExpiry` now suspends the schedule, so `checkNewField` no longer skips it. It checks at the slow time, and confirms the field.
