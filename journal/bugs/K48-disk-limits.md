# K48: three promises end at a limit of the disk

**Found by** a model reviewer of the documents, as CON-3, CON-15 and CON-18. Each was then reproduced on nodes with disks of 400 MiB.

## Deletes on a disk that another program keeps full

**How it showed.** A program took every free byte each 5 ms. After 16,000 deletes of 256-byte ids, the next ones were `UNAVAILABLE` for the 20 s that they were retried.

**Cause.** A delete must be logged before it frees anything, and the program takes most of each reserve file that the node releases.
The belief was that a fix needs logs that reuse their files without freeing them.

**Fix.** Two changes were needed, of which the second was found only after the first.

| change | deletes that succeeded, of 100,000, on tmpfs |
|---|---|
| none | 16,000 |
| Reserve files have a 64th of the reserve, from 256 KiB to 4 MiB. After a release, a removal or a rename, all free blocks return to the reserve at once, in a smaller file if need be. | 40,000 to 67,000 in 4 runs |
| While the disk uses its reserve, an index checkpoint is due after a tenth of the interval. The cleaner had waited up to a minute for it, because it keeps the segments of unsaved changes. | all, in 5 of 5 runs |

On ext4 and XFS, 18,000 and 1,000 deletes succeeded before, and all did afterwards (one run each). With a disk that was filled only once, they took 6 s before and after.

**Limit.** Freed blocks are exposed for the duration of one write. A program that retries without a pause wins some of them. Only files that are never freed would prevent that,
and they would hold stale data beyond their end, which the store's formats do not allow.
`k48_program_without_a_pause_takes_the_reserve.py` shows it: deletes stopped after 14,000 of 100,000 in one run. Treating such a program like [root](H380-root-program-defeats-disk-reserve.md) was considered,
and not built: a node that only spends its reserve stops its deletes too, and would do so beside programs that it outlasts today.
A later attempt moved the logs into reserve files whenever the disk used its reserve, and kept the cleaner and the checkpoints. Deletes stopped after 19,500, 30,000 and 32,000,
against 9,500, 34,000 and 42,500 without it (four busy cores). It was undone: the program still takes the segments that the node frees.

The programs that had reproduced H11, H12, H13 and L1 no longer exhaust the reserve. With reserve files truncated from outside, each reached its state again, and passed.

**Tests.** `TestReserveFollowsUsedBytes` now expects the target of 50 MiB, which files of 4 MiB had rounded to 48. New are `TestProgramThatTakesEveryFreedByteGetsNoneOfTheReserve` and `TestChangesAreFreedSoonWhileTheDiskUsesItsReserve`.

## Large HTTP responses on a full disk

**How it showed.** A read of 30 MB from a 128 MiB node was `UNAVAILABLE`.

**Cause.** A response is complete before its status is sent, and this one fits neither in memory nor on disk. Letting it use the headroom would take the space
of deletes and the cleaner.

**Fix.** The replicas still have the records. A record that cannot be spilled, beyond half of the request's memory, leaves only a checksum, and is read again when it is sent.
If it has changed, the connection closes, as it already did for a damaged temporary file. So a response never holds a version that was not validated.
That also replaces the `OVERLOADED` for the time when other responses hold all 512 MiB of temporary files.

**Cost.** One read for each such record. On a full disk, a response of between half and all of that memory can now fail through a concurrent edit.

**Tests.** `TestResponseAboveTheRequestMemoryNeedsNoDiskSpace` and `TestDeferredRecordIsLoadedOnlyIfUnchanged`.

## A snapshot after a short outage

**How it showed.** A node missed 150 MB of writes, and then installed three snapshots, although its peers' disks were always 68% free. It became ready.

**Cause.** The log for absent members was limited to a quarter of the disk, and by the 12 bytes of memory for each entry's position.

**Fix.** The log may exceed its quarter while 2.5 times the headroom is available. Removing the limit altogether would have let the log expire the change feed's cursors,
whose retention ends at twice the headroom, and that costs users more than a snapshot does. The same outage now needs no snapshot, and the peers' disks were at least 57% free (one run).
The limit of memory remains, because lifting it needs the positions on disk.

**Test.** `TestMemberLogExceedsItsShareOnlyWhileTheChangeFeedHasSpace`.
