# H46: a backfill keeps waiting although its index fits (open)

**Found by** a model tester of the fixes. The fix of B6 caused it, and that of [H43](bug-H43-backfill-waits-after-deletes.md) missed these cases.

**Symptom.** A backfill still waited for 28 MB after edits had reduced its field from 90,000 distinct keywords to 30.
It also waited after the delete of every record with the field, if its sample had none. Release 0.4.0 finishes after those deletes.
`verify` stayed unavailable until the node restarted.

**Cause.** The required memory falls only with an estimate that reads at most the 1,024 lowest keys, and counts every keyword as distinct.

**Fix.** None. A retry with exponential backoff would cover both cases.

**Test.** `test/knownbugs/scripts/h46_backfill_waits_although_it_fits.py`, as an expected failure.

**Cost.** This is a cost of the fix of B6.
