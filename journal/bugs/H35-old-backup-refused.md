# H35: a cluster with a list refused the `backup` command of 0.4.0

**Found by** a model tester of the fixes to backup and restore, before any release.

**How it showed.** A backup job of 0.4.0 failed with `INVALID_ARGUMENT` once the nodes were upgraded. So did any gRPC caller of `ReadBackup`.

**Cause.** The first fix of [L23](L23-old-backup-of-lists.md) refused callers without a new option, to stop the 0.3.0 command.

**Fix.** The option and the refusal are removed. The rest of that fix already makes the backups of the 0.3.0 command restorable.

**Test.** `TestBackupOfListsNeedsNoOption` failed before the fix.

**Cost.** None.
