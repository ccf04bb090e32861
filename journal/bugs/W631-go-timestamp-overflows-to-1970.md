# W631: the Go client turned a far-future time into 1970

**Found by** a model tester.

**How it showed.** `time.Unix(1<<62, 0)` was stored as 1970, and a filter with it matched the opposite records.

**Cause.** `UnixMicro` overflows beyond the year 294246.

**Fix.** The conversion saturates, and the node refuses the result.

**Test.** `TestTimestampOutsideTheRangeDoesNotWrapAround`.
