# H110: `verify` failed on a healthy small node with 1,024 shards

**Found by** a model tester of the core.

**How it showed.** On a 128 MiB node with two processors and 5,000 records, one call beside two writers was `UNAVAILABLE` after about 20 s in three of four runs.
With 1 GiB it passed in 1 s.

**Cause.** All shards began their snapshots at once, and the collector took over half of the processor time. One `StartChecksum` call that timed out
ended the attempt, and the next attempt added another snapshot of every shard.

**Fix.** That of [B37](B37-concurrent-verify-memory.md). The call then took 2 s.

**Tests.** `TestVerifyBoundsItsChecksumCalls`, `TestChecksumReplacesOnlyAnEarlierAttemptOfItsCoordinator` and `TestAbandonedSnapshotWritesNoTable`.

**Cost.** See B37.
