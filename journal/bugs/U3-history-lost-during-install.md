# U3: a crash during a snapshot's install lost the history of terms

**Found by** the model developer of the fix of [L24](L24-late-witness-is-erased.md), by reading.

**How it showed.** In a test, a replica that crashed after an install knew only the snapshot's last term. It could then not fence the only holder of writes that a majority had lost.

**Cause.** The history is written after the install, and nothing repeated that write.

**Fix.** After its start, a replica whose log has no earlier term asks the group's members for their histories, until one answers.

**Test.** `TestHistoryIsRestoredAfterACrashDuringAnInstall`.

**What remains.** Terms that a release before 0.5.0 has truncated are on no disk. Terms over 1,024 back need a history without a bound, or else a fence for every replica that was absent so long.
Either case needs an operator who has first resumed a rolled-back disk.
