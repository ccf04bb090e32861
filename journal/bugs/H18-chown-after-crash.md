# H18: `chown -R` after a crash made a node wait for all other voters

**Found by** a model tester of the known issues.

**Symptom.** With one node down, another was killed and its files were given the owner that they had. It took its directory for a copy,
and every shard stopped.

**Cause.** After a crash, only the change time showed that a recent copy had been written over the files. `chown` advances it too.

**Fix.** The anchor and each Raft segment have a *sentinel*: one block allocated 64 GiB beyond the start, outside the file's size. No copy
has it, and `cp` and `rsync --inplace` free it, because they truncate the file. If the anchor's change time has advanced and it has its
sentinel, the change time of each file with a sentinel is ignored. Inodes, birth times, modification times and volume IDs count as before.

**Rejected.** Ignoring the change time, with a more frequent anchor, would miss a restore in place that `chown` follows.

**Limits.** Without `FIEMAP` or `fallocate`, and after a crash of an earlier release, the node waits as before, so the bug is open there: only the change time shows a restore in place. A rollback that never truncates
a file, as of a volume in place, is not recognized, and a `chown` after it no longer reveals it by accident.

**Tests.** `TestChangedModeAfterACrashMattersOnlyWithoutSentinels` and `TestNewSegmentsAreNoCopyAfterAChangeOfMode`.
`TestRestoredCopyIsRecognized` now also changes the mode after each restore. On real nodes on ext4 and XFS, `cp -a`, `tar --overwrite` and
three forms of `rsync`, each followed by `chown -R`, were all recognized.

**Cost.** 4 KiB per file of `raft/`.

**Closed in 0.6.0** by [confirming every start](../confirmed-starts.md), which reads no file attribute. The sentinels and their tests are gone.
`TestFileAttributesDoNotAffectARestart` fails on 0.5.0.
