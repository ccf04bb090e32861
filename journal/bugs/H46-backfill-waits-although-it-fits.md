# H46: a backfill kept waiting although its index fitted

**Found by** a model tester of the fixes. The fix of B6 caused it, and that of [H43](H43-backfill-waits-after-deletes.md) missed these cases.

**Symptom.** A backfill still waited for 28 MB after edits had reduced its field from 90,000 distinct keywords to 30.
It also waited after the delete of every record with the field, if its sample had none. Release 0.4.0 finishes after those deletes.
`verify` stayed unavailable until the node restarted.

**Cause.** The required memory fell only with an estimate that read at most the 1,024 lowest keys, and counted every keyword as distinct.

**Fix.** After changes, a waiting backfill measures its fields in all records, in bounded slices, and counts each keyword once.
It starts again when the result, a sixteenth more and the reserve for writes are free.

**What failed.** A retry with a backoff. Each failing attempt took the free memory for a moment, and the original case's edits got `CAPACITY_EXCEEDED` in both of two runs.

**Tests.** `TestWaitingBackfillResumesWhenItsValuesBecomeEqual` fails without the fix. `TestChangesDoNotRestartABackfillThatCannotFit` excludes that retry.

**Cost.** Under writes, a waiting backfill takes up to a tenth of the builder's time, or more if a measurement takes over 30 s. An idle node no longer reads 1,024 records a second.
