# R13: on XFS the Raft log took over twice its documented bound

**Found by** a model tester of storage.

**Symptom.** 19 segments with a total length of 381 MiB took 989 MiB.

**Cause.** A segment's last frame passes its preallocation. XFS allocates speculatively for such a write, and keeps those blocks
because the file was preallocated.

**Fix.** The writer preallocates that frame's range first. Segments of earlier releases are deleted instead of recycled, so that
their excess goes too.

No segment is recycled since [L61](L61-restore-taken-for-chown.md).

**Tests.** `TestEveryFrameIsWrittenToPreallocatedSpace`, `TestSegmentOfAnEarlierReleaseIsNotRecycled`, and the tester's script on XFS.

**Cost.** One more `fallocate` per segment.
