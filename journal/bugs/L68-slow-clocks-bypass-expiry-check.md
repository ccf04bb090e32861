# L68: after slow clocks were corrected, a suspended schedule deleted records

**Found by** a model tester of the fix of [K7](K7-expiry-and-clocks.md), from reading.

**How it showed.** Only with mocked nodes, since no machine's clock was changed. A schedule was suspended, because most values of its field were past times.
The clock went back a day and was corrected. The next check passed, and its purge deleted those records. Before the fix of K7 they were kept.

**Cause.** That fix lowered `CheckedAt` to the slow time, so every later value seemed to have expired since the last check.

**Fix.** Only `NextRunAt` is rewound, and no due time lowers `CheckedAt`. While the clocks are before it, a schedule that is not suspended
counts the values that had passed at the previous due time.

**Test.** All three cases of `TestSlowClocksDoNotBypassTheCheck` fail without the fix.

**Cost.** A schedule that is suspended while `CheckedAt` is in the future may have to be set again. `status` warns of the suspension.
