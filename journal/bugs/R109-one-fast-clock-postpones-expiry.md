# R109: one fast clock and one stopped node suspend a new schedule

**Found by** a model fixer, as the cost of a fix.

**What it narrows.** After a successful check, records that expire suspend nothing. A field passed its first check under both faults. Two of three records then expired, and the schedule was suspended.

**What it prevents.** [L101](L101-one-slow-clock-backdates-expiry-check.md): values from before the check seemed to have expired after it, and their records were deleted.

**Why 0.5.0 left it open.** Two clocks that disagree give the same readings whether one is fast or the other is slow. The purge is right only in the first case.

**Fix.** With [one time source](../expiry-time-source.md), `expiry set` is `UNAVAILABLE` under those faults, and names the clocks.

**Test.** `TestScheduleIsRefusedWhileClocksDisagree`.
