# L98: slow clocks confirm a suspended schedule that never passed a check

**Found by** a model tester of the fix of [L68](L68-slow-clocks-bypass-expiry-check.md).

**How it showed.** A schedule was set on an empty cluster, and was suspended once its field held creation times.
All clocks went back an hour, and were corrected after 8 s. The next purge deleted all 100 records, in 3 of 3 runs. Release 0.4.0 keeps them.

**Cause.** The fix of [K7](K7-expiry-and-clocks.md) rewinds `NextRunAt`, so a check runs at the slow time. That of L68 protects only a `CheckedAt` above 0.
With 0, `checkValues` takes the slow time as its cutoff, finds only future values, and confirms the field.

**Fix.** A schedule that awaits its first successful check keeps its `NextRunAt`, so no check runs at the slow time. That includes one that was not yet suspended, which lost its records too.
It is now suspended, so that `status` warns. Setting it again checks the field, and rewinds `NextRunAt`.

**Test.** Both cases of `TestClocksThatStepBackConfirmNoField` fail without the fix.

**Cost.** After fast clocks are corrected, such a schedule has to be set again: the cluster cannot tell that step from one to a wrong time.
For the same reason, a schedule that is set while a majority of the clocks is slow is still checked at their time.
