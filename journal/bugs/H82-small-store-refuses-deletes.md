# H82: on a full disk, a small store refused deletes before it could free a segment

**Found by** a model tester of full disks.

**Symptom.** Another program filled three ext4 disks of 4,000 MiB, each with a store of 38 MiB. After 137,000 of 300,000 deletes, the rest got `UNAVAILABLE`.

**Cause.** Deletes first add to the store. The cleaner frees nothing before a checkpoint, which is due after two segments of up to 32 MiB.
The reserve grew with a quarter of the store, and deletes could use half of it, which was 14 MiB.

**Fix.** The reserve files also hold the size of the store, up to 128 MiB, and deletes may use all of that. In the original case all records were then deleted.

**Tests.** `TestSpaceForDeletesRaisesNoThreshold`, and `TestReserveFollowsUsedBytes`, which has the new sizes.

**Cost.** Up to 128 MiB more is preallocated, within the same 5% of the disk. It counts as available, so the capacity is unchanged.

**Check.** Another model tester of full disks found `TestReserveFollowsUsedBytes` less strict after the change: it passed with a third of the store instead of a quarter,
because its step of 64 MiB now reached the limit of 5%. No test noticed another limit than 128 MiB. `TestReserveFollowsUsedBytesOnALargeDisk` fails for both.
