# H6: a failed restore left the cluster refusing all writes

**Found by** a model tester of the known issues.

**How it showed.** A restore failed because one node was down. The empty cluster then refused writes and other backups until its directories were emptied.

**Cause.** The reservation was committed before the nodes confirmed it, and only a finished restore ended it.

**Fix.** Each phase now has a way out.

- A restore checks that every node answers before it reserves the cluster.
- A failed confirmation releases the reservation. If the coordinator fails too, the metadata leader does so after 10 s.
  No record is accepted before every node has stored the confirmation, so this is safe even after a recovery of the metadata.
- `AbortRestore` (`restore --abort`) records `aborting`, seals the shards, purges their records, and ends the restore once it counts none.
  `BeginRestore` continues an interrupted abort.
- A command that fails aborts its restore if no record is stored. It sets the expiry schedule after the load, so an aborted load leaves none.

**Test.** `TestRestoreThatLoadsNothingLeavesTheClusterOpen`, `TestAbandonedReservationIsReleased` and
`TestAbortedRestoreLeavesAnEmptyOpenCluster` failed before the fix. An abort after `CAPACITY_EXCEEDED` deleted 45,433 records in 2.2 s.

**Cost.** A new call and flag, and metadata state version 3. An abort after the confirmation needs every node to be upgraded.
If it deletes records, a later restore raises the backup's versions, as in any emptied cluster.
