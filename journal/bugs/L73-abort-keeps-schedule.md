# L73: `restore --abort` left the backup's expiry schedule

**Found by** a model tester of the operator's tools.

**How it showed.** A restore was interrupted after it had set the schedule, and aborted. `restore --no-expiry` then succeeded, and the schedule deleted 1,000 of 5,000 records.

**Cause.** The abort erased the only evidence that the check of L35 uses, so the schedule counted as the cluster's own.

**Fix.** The metadata records that a schedule was created during a restore, in the same update. The end of the abort clears that schedule.

**Test.** `TestAbortClearsOnlyTheScheduleThatItsRestoreSet` fails without the fix.

**Cost.** A field in metadata state 3. The abort also clears a schedule that an operator created during the restore, which deletes nothing.
The field is not set while a node runs an older release, so an abort after the rest of that upgrade keeps the schedule.
