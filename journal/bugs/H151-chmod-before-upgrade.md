# H151: `chmod -R` makes a directory of 0.3.0 count as a copy

**Found by** a model tester of the operator's tools.

**How it showed.** One of three 0.3.0 nodes was down. The others were stopped with SIGTERM, and one directory on ext4 got `chmod -R`, which the documents call harmless there.
After the upgrade, that node waited for the one that was down, and every shard stopped. A directory that 0.4.0 had closed was not affected.

**Cause.** Release 0.3.0 writes no origin marker and no sentinels, so `copycheck.IsCopy` takes every change time after the last modification for a restore.
This is a further part of [H18](H18-chown-after-crash.md), which needs no crash.

**What failed.** Release 0.3.0 preallocates each segment beyond its end, and a restore truncates the file. So the attempt took any block beyond the end
for a sentinel, in a directory without a marker. These are the results of `IsCopy` on directories that a 0.3.0 node had written, one run each:

| after | expected | ext4, 1 segment | ext4, 6 segments | XFS, 1 or 6 segments |
|---|---|---|---|---|
| `chmod -R` | original | original | **copy** | original |
| `cp -a` of an older copy | copy | copy | copy | copy |
| `cp -a --reflink=never`, or `tar --overwrite` | copy | copy | copy | **original** |

A full segment has no block beyond its end, and XFS preallocates behind a restored file by itself, which would then vote with an outdated log. The attempt was undone.

Looking only at the newest segment on ext4 was rejected from reading: 0.3.0 soon reuses full segments, so that would help only a nearly new node.
That release also records no mode, owner or clean stop in `raft/`. So the change time is the only evidence of a restore in place, and `chmod` leaves the same evidence.

**Closed in 0.6.0** by [confirming every start](../confirmed-starts.md), which reads no file attribute. An upgrade with a node down now waits with or
without `chmod`, as documented, and `lagbound resume` ends that wait. `TestUpgradeWithANodeDownIsResumed` checks it.
