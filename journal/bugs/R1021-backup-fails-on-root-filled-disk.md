# R1021: no backup was possible on an ext4 that root had filled

**Found by** a model tester, as one `NOT_FOUND` from a backup read, in the fix of [H380](H380-root-program-defeats-disk-reserve.md). A model developer reproduced it.

**How it showed.** `backup` copied 0 of 50 records, and failed after its retries.

**Cause.** A snapshot writes its shard's keys to a file. While freed space is lost, the node creates no such file, because it would not get the blocks back.
The coordinator reports an unreadable snapshot as `NOT_FOUND`, so that the client opens another. Snapshots for other replicas use the same file.

**Fix.** If the file cannot be created, the table is in memory. It reserves 32 bytes per record from the request memory, of which it leaves half to requests.

**Rejected.** A reserve file could hold a table of 16,000 to 260,000 records, but each snapshot would spend one.

**Limits.** A shard whose table exceeds that memory still fails. `verify` refuses every disk that uses its reserve, with a message that says so. Its retries explain the tester's 8 s without a response.

**Tests.** `TestBackupWorksOnADiskThatRootHasFilled` uses a real ext4, and fails without the fix. `TestSnapshotKeepsItsTableInMemoryIfNoFileCanBeCreated` covers the reservation.

**Cost.** None unless the file is refused.
