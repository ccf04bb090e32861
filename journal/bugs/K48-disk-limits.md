# K48: three promises end at a limit of the disk (open)

**Found by** a model reviewer of the documents, as CON-3, CON-15 and CON-18. Each was then reproduced on nodes with disks of 400 MiB. The third is fixed for the disk.

## Deletes on a disk that another program keeps full

**How it showed.** A program took every free byte each 5 ms. After 16,000 deletes of 256-byte ids, the next ones were `UNAVAILABLE` for the 20 s that they were retried.

**Cause.** A delete must be logged before it frees anything, and the program takes most of each reserve file that the node releases.
A fix needs logs that reuse their files without freeing them.

**Test.** `k48_filled_disk_refuses_deletes.py` is expected to fail.

## Large HTTP responses on a full disk

**How it showed.** A read of 30 MB from a 128 MiB node was `UNAVAILABLE`.

**Cause.** A response is complete before its status is sent, and this one fits neither in memory nor on disk. Letting it use the headroom would take the space
of deletes and the cleaner. A fix needs responses that are streamed, and so may fail after their status.
The retryable `OVERLOADED` while other responses hold all 512 MiB of temporary files was not reproduced.

**Test.** `k48_full_disk_refuses_large_response.py` is expected to fail.

## A snapshot after a short outage

**How it showed.** A node missed 150 MB of writes, and then installed three snapshots, although its peers' disks were always 68% free. It became ready.

**Cause.** The log for absent members was limited to a quarter of the disk, and by the 12 bytes of memory for each entry's position.

**Fix.** The log may exceed its quarter while 2.5 times the headroom is available. Removing the limit altogether would have let the log expire the change feed's cursors,
whose retention ends at twice the headroom, and that costs users more than a snapshot does. The same outage now needs no snapshot, and the peers' disks were at least 57% free (one run).
The limit of memory remains, because lifting it needs the positions on disk.

**Test.** `TestMemberLogExceedsItsShareOnlyWhileTheChangeFeedHasSpace`.
