# H49: small records filled a disk so that deletes stopped for good

**Found by** a model developer, from the suspicion that puts exhaust the reserve on disks of 400 MiB.

**How it showed.** 2,041,000 records with payloads of 20 bytes filled a disk of 400 MiB. The puts left as little as 10 MiB available. After
704,000 deletes the node refused all further ones with `UNAVAILABLE`, and 194 checkpoints had failed. The disk was still full when the run ended.

**Cause.** The cleaner cannot free the segments that a restart replays, so deletes free space only after the store's next checkpoint. That is a
second file of 16 bytes per record: 31 MiB, of a headroom of 40 MiB that the deletes' own log entries and results were using.

**Fix.** The disk budget keeps the size of the next checkpoint for maintenance alone, on top of the headroom and of the reserve files.

**Tests.** `TestOnlyMaintenanceUsesTheSpaceOfTheNextCheckpoint` and `TestStoreReservesSpaceForItsNextCheckpoint`. In the original case, all
1,870,000 records that now fit were deleted in 23 s, and at least 25 MiB stayed available.

**Cost.** 16 bytes of disk per record. That was 8% of the records in this case.

**Other sizes.** Before this fix, with payloads of 500 bytes, 16 KB and 60 KB, and with 64 dimensions, puts left at least 25 MiB on such disks, and every
record could then be deleted or purged. With 64 dimensions, the index checkpoint after the deletes took a node below half of its reserve for a moment.

The suspected fault in `editDirectoryAndPause` was already fixed with [R5](R5-pause-suspends-sweep.md).
