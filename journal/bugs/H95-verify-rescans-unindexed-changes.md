# H95: beside a long lag, `verify` gave no result

**Found by** a model tester of the fixes.

**How it showed.** With a long `--lag-bound` and a lag of 100 s, `verify` had no result after 700 s.

**Cause.** For each record that differed from its row, it scanned the unindexed changes to learn whether one explained the difference. That is quadratic in the backlog.

**Fix.** Up to 8,192 suspicious keys share one scan. With `--lag-bound 10m`, 768 dimensions and a lag that rose from 60 s, `verify` returned after 97 s.
Without the fix it had no result when the client gave up after 120 s (single runs on a busy machine).

**Test.** `TestVerifyReadsTheUnindexedChangesOnceForManyRecords` counts the file reads for 1,000 unindexed records. It allows 10,000, and saw 566,784 without the fix.

**Cost.** Each of up to 6 workers holds 8,192 hashes and their keys.
