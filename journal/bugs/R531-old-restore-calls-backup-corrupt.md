# R531: 0.5.0 called an intact backup corrupt

A model tester found it. The backup had a `float64` field, and the manifest version 1.

**Cause.** The command chose the lowest version that it thought sufficient, and had forgotten the field types.

**Fix.** Every manifest has the current version, which 0.6.0 reads. The selection is deleted.

**Cost.** 0.5.0 restores no new backup.

**Test.** `TestFieldThatIsAddedDuringABackupKeepsItsOptions`.
