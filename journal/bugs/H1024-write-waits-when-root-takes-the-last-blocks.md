# H1024: a small write waited forever if root took the last blocks at that moment

**Found by** a model developer, in 1 of 11 runs of `TestRemediesWorkOnADiskThatAnotherProgramKeepsFull` on busy cores. [H701](H701-replay-waits-on-root-filled-disk.md) had named the limit.

**How it showed.** A write to a segment of the store or the Raft log waited for space, so all deletes were `UNAVAILABLE`, although the reserve was nearly complete.

**Cause.** A segment is too large to move into a reserve file, so a log must know before each frame whether to start another. It allocated a frame's blocks ahead only while the disk used its reserve.
A complete reserve reaches that threshold by itself, so the allocation began only with the last free blocks. Root could take those between the measurement and the write.

**Fix.** An unprivileged node on a file system with a share for root allocates ahead from twice the headroom on. The last frame of a segment gets its estimated size too.

**Measurement.** Root filled the last 25 MiB of an ext4 and freed them again, while two clients sent single deletes. A write waited in 8 of 270 such cycles before, and in 0 of 480 afterwards.

**Limits.** The race remains for a frame above a reserve file, and if root takes more than twice the headroom at once.

**Test.** `TestFrameHasItsBlocksBeforeRootFillsTheDisk`.

**Cost.** One `fallocate` for each frame of the store on such a disk. Its time was not measured.
