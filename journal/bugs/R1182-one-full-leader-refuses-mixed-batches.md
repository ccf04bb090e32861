# R1182: a leader on a disk that root has filled refuses large batches with a delete

**Found by** a model tester of the fix of [H1022](H1022-large-batch-stops-deletes-on-root-filled-disk.md), which caused it.

**Symptom.** Three unprivileged nodes ran on ext4, and root filled only the leader's disk. A batch of 100 puts of 3 KB and one delete got `UNAVAILABLE` for every operation, through 40 s of retries, in three of three runs.
The same batch without the delete succeeded. So did the whole batch with 7b463c64 in three runs, and with 0.6.0 in one.

**Cause.** `Replica.checkEntrySize` refuses by the leader's own disk. The leader hands over only when its reserve is low, and a refusal spends none of it, so no retry changes that.

**Fix.** It refuses only a command that does not fit the disks of the shard's majority either.

**Test.** `TestLeaderOnADiskThatRootHasFilledTakesLargeBatchesBesideAHealthyMajority`. The tester's script passed once.

**Cost (H1251).** The accepted entry can stop the full node's log, as it does in 0.6.0. If a healthy node then fails too, the shard's deletes stop, which the refusal had prevented.
A model tester showed that in three of three runs. It needs two faults, and R1182 needed one, so the fix stays. That state belongs to [H1009](H1009-root-program-leaves-no-space-for-deletes.md).
