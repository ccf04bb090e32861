# B37: concurrent calls of `verify` exceeded the memory limit

**Found by** a model tester of the core.

**How it showed.** Eight calls took a 128 MiB node with 1,024 shards and 2,000 records to 213 to 230 MiB. 300 clients took a full node to 577 MiB.

**Cause.** Each attempt of each call made every replica begin a snapshot, with a goroutine and a buffer of 128 KiB. A snapshot also kept its version
of all shards' states and change indexes, which beside writes is quadratic in the shard count. Three more steps started a goroutine for each shard.

**Fix.**

- A coordinator runs one verification at a time. The calls that wait share the next one, so no result predates its call.
- A checksum's ID names its coordinator and attempt, and a replica closes the snapshot that the previous attempt abandoned.
- A snapshot keeps only its own shard's state and change indexes. Four workers write the tables, with buffers that grow on demand.
- 32 `StartChecksum` calls run at a time, and the barriers and the waits for the index need no goroutines.

The eight calls then peaked at 92 MiB. With 40,000 records and two writers, 300 clients peaked at 94 MiB; most got `OVERLOADED` for request memory.

**Elsewhere.** A node holds at most 16 snapshots for backups, two for transfers in each direction and one for digests. Exports open none. With 1,024 shards on two nodes of 128 MiB,
four backups, four exports and the first 86 transfers of a decommission took at most 44 descriptors, and 84 MiB at the endpoint.

**Tests.** `TestWaitingCallsOfVerifyShareTheNextVerification`, `TestSnapshotRetainsNothingOfOtherShards` and `TestTaskQueueRunsEveryTaskWithBoundedWorkers`.

**Cost.** A call may wait for one earlier verification. An error names only the first shard of a node that fails. On three nodes with 200 shards, two clients completed
19 calls in 8 s in two runs, against 11 and 15 before (four cores of a busy machine).

**Limit.** Calls at different nodes ran concurrently until the fix of [H138](H138-verify-at-many-nodes.md). No budget is charged for the snapshots.

With syncs of 200 ms on three nodes with 256 shards, one call took 10.7 s instead of 2.5 s.
