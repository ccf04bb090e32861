# R977: a second unfinished index failed a restore

**Found by** a model tester's reading of the fix of [H941](H941-backup-during-a-language-change-does-not-fit.md), before its release.

**How it showed.** Only with a mock service. A backup names two building fields if a field is added while the build of a further text field waits. After the load, `restore` adds both,
and the second gets `OVERLOADED` until the first is built. If that outlasted `--timeout`, or waited for memory, the restore failed and left the cluster closed.

**Cause.** Only `CAPACITY_EXCEEDED` counted as a reason to go on without the index.

**Fix.** `OVERLOADED` does too. The index stays `dropped`, and the command says how to add it.

**Test.** `TestUnfinishedBuildDoesNotFailTheRestoreOfAnother`.

**Cost.** The cluster opens up to one `--timeout` later for each such field.
