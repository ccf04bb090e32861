# L7: a restore repeated after `recover` reported success with 6% of the records

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three nodes were lost during a restore. After `recover`, the repeated command sent nothing, exited with 0,
and opened a cluster with 3,840 of 60,000 records.

**Cause.** A restore ends by raising each shard's version to a limit, which refuses delayed records. `BeginRestore` took one shard
at that limit as proof that every record had been sent. A recovery adds 2^40 to the version.

**Fix.** The version is now only a fence. `FinishRestore` compares the count, records `compared` and the count in the metadata,
seals the shards, and compares the count that the sealed shards return. `BeginRestore` completes a restore only if `compared` is recorded
and the shards still hold that count. Otherwise it raises the version floor above any sealed shard, and the records are sent again.
The command calls `FinishRestore` on every path and checks its count, so it also fails against a node of 0.4.0.

**Test.** `TestRestoreLoadsTheMissingRecordsAfterARecovery` failed before the fix. `TestBeginRestoreCompletesAnInterruptedFinish` asserted the
wrong inference, and now interrupts a real `FinishRestore`. The tester's script counts records during the restore, which [W4](W4-reads-during-restore.md)
now refuses. With that one informational count taken from `status`, it passed three times with 60,000 records.

**Cost.** Metadata state version 3. Each batch of restored records reads the metadata linearizably. Until every node is upgraded,
`compared` is not recorded, so an interrupted `FinishRestore` needs all records again.
