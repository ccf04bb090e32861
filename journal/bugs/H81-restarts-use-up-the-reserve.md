# H81: restarts on a full disk used up the reserve

**Found by** a model tester of full disks, from another's lead that deletes stopped early on ext4.

**Symptom.** Another program filled three ext4 disks of 4,000 MiB. After one restart, a node refused Raft entries. After three of each node,
no reserve was left and no delete succeeded.

**Cause.** Each start creates a Raft segment, and preallocated 20 MiB for it. That fails on a full disk, but ext4 keeps the blocks that it
has found, which were those of a released reserve file. The next write released another.

**Fix.** Below half of the headroom, a segment is allocated one frame at a time. The log then also stops retaining up to 320 MiB of entries that
no member needs. In the original case all 20,000 records were then deleted, also on XFS.

**Tests.** `TestStartOnAFullDiskPreallocatesNoWholeSegment`, `TestOnlyFramesArePreallocatedOnALowDisk`, `TestLowDiskExpiresTheRetainedSegments`.

**Cost.** One `fallocate` per commit on such a disk. Its time was not measured.

**Check.** Another model tester of full disks ran writes, deletes and reads on nearly full ext4 and XFS disks, with 64 power losses and 23 outages of one node.
None of 258,823 acknowledged operations was found lost, and no node set data aside. Disks of 64 to 500 MiB took as many records as before, within 4%.
