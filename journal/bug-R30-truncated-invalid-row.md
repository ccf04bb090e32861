# R30: a truncated invalid first row discards a pipe's checkpoint (open)

**Found by** a model tester of the fixes. The fix of [L50](bug-L50-truncated-first-row.md) missed this case.

**Symptom.** The first row `x,15.99` was rejected, and the next attempt ended at `x,15`, which is valid. The whole stream then got `cannot resume`.
Starting over would write every row again.

**Cause.** `FirstID` is the id of the first valid row, so the truncated row does not match it and starts a new run.

**Fix.** None. Treat any truncated row as a possible prefix if the first row was invalid.

**Test.** `test/knownbugs/scripts/r30_truncated_invalid_row.py`, as an expected failure.

**Cost.** None, since nothing was changed.
