# L124: one fast clock backdated a successful expiry check

**Found by** a model tester of the fix of [L101](L101-one-slow-clock-backdates-expiry-check.md), which introduced it.

**How it showed.** With one clock an hour ahead and another node down, a daily schedule passed its check on one future value. Both faults ended.
Then 99 records were loaded, whose values were 12 hours before that check. The next purge deleted them. With correct clocks, or on commit a4f33246, they are kept.

**Cause.** `CheckedAt` records the fast time. `checkDuePurge` takes that for a backward step of the clocks, and uses the previous due time instead, which is up to one interval before the check.

**Fix.** No field is confirmed while the clocks disagree. [L101](L101-one-slow-clock-backdates-expiry-check.md) has the cost.

**Test.** `TestOneFastClockDoesNotPostdateTheCheck`.
