# H78: with a long lag bound, scheduled expiry never started under load

**Found by** a model tester of the fix of H74.

**How it showed.** With `--lag-bound 2m`, puts kept the index 13 to 27 s behind. No purge started at three due times in a row, and `expiry set` failed after 10 s.

**Cause.** The check of a field other than `expires_at` makes two counts, which wait for the index. It had 10 s, whatever the bound.
A strong exact search had a fixed timeout too, of one minute; only a test has shown that case.

**Fix.** The check has twice the lag bound more, and the steps around it have their own 10 s. The exact search adds the bound too.
The case now starts its purge, and `expiry set` succeeds after 33 s (one run on a busy machine).

**Tests.** `TestExpiryStartsWhileTheIndexesLagWithinALongBound` and `TestStrongExactSearchWaitsForTheLagBound`.

**Cost.** Such a purge starts late by up to twice the index lag.
