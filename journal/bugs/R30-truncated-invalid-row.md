# R30: a truncated invalid first row discarded a pipe's checkpoint

**Found by** a model tester of the fixes. The fix of [L50](L50-truncated-first-row.md) missed this case.

**Symptom.** The first row `x,15.99` was rejected, and the next attempt ended at `x,15`, which is valid. The whole stream then got `cannot resume`.
Starting over would write every row again.

**Cause.** `FirstID` was the id of the first valid row, so the truncated row did not match it and started a new run.

**Fix.** An invalid first row has no id, and any truncated row may be its prefix.

**Test.** `TestTruncatedInvalidFirstRowKeepsTheCheckpoint` fails without the fix.

**Cost.** After an import whose first row was invalid, a new CSV job of one row needs a line end, a new checkpoint, or no `--resume`.
