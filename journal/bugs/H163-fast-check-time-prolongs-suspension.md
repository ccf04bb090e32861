# H163: a check at one fast clock prolonged a later suspension

**Found by** a model tester of the fixes of [L101](L101-one-slow-clock-backdates-expiry-check.md) and R84, which introduced it.

**How it showed.** A field was confirmed with one clock a day ahead and another node down. Both faults ended, and a load of past times suspended the schedule.
Once those records were deleted, the schedule did not resume, and setting it again was refused with "the clocks have stepped back". On commit a4f33246 it resumes.

**Cause.** `CheckedAt` records the fast time, and no later check lowers it. `checkDuePurge` replaces it only for a schedule that is not suspended, and `computeCutoff` never does.
So all values up to the fast time count as passed.

**Fix.** No field is confirmed while the clocks disagree. [L101](L101-one-slow-clock-backdates-expiry-check.md) has the cost.

**Test.** `TestOneFastClockDoesNotPostdateTheCheck`.
