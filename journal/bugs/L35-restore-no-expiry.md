# L35: `restore --no-expiry` kept the schedule that an interrupted restore had set

**Found by** a model tester of the operator's tools.

**How it showed.** The repeated command succeeded with the backup's schedule, which deleted 1,000 of 40,000 records.

**Cause.** The first run set the schedule before it loaded records, and the second took it for the cluster's own.

**Fix.** The schedule is set after the load. If an unfinished restore has the backup's schedule all the same, `--no-expiry` is refused,
because that schedule may also be the cluster's own.

**Test.** `TestNoExpiryRefusesTheScheduleOfAnInterruptedRestore` failed before the fix.

**Cost.** In that case the operator must clear the schedule, or omit the flag.
