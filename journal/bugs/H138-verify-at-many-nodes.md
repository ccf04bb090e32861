# H138: calls of `verify` at many nodes evict each other's snapshots

**Found by** a model tester of the fix of [B37](B37-concurrent-verify-memory.md).

**How it showed.** Healthy clusters of 16 or 20 nodes with 512 MiB had 256 or 128 shards, 2,000 records and no writes. Each node got one call at the same time.
57 of 72 calls were `UNAVAILABLE` after 15 to 20 s, as in `the replica of shard 41 has no snapshot for checksum`. Before that fix, all 72 succeeded (four cores of a busy machine).
With 12 nodes and 64 shards, all calls succeeded, in about twice their earlier time.

**Cause.** Inferred from the code. A replica keeps `maxChecksumCount` (8) unclaimed snapshots. `addSnapshot` now closes the oldest at once, which only the next probe did before.
Each coordinator also visits the shards 32 at a time, in its own random order. So nearly every attempt is the oldest on some replica, and the retries overlap again.

**Fix.** A coordinator forwards the call to the first voter of the first shard, with the new peer call `VerifyCluster`. That node runs one verification at a time, which the waiting calls share.
No verification succeeds without that voter anyway. If it does not answer or runs an earlier release, the coordinator tries the next voter, and finally itself.

**Tests.** `TestCallsOfVerifyAtManyNodesShareVerifications` failed without the fix. The other tests of `verify_forwarding_test.go` cover the fallbacks.
In the script, 16 of 20 calls failed before the fix, and 0 of 20 in two runs after it.

**Cost.** Not measured. A call may wait for three earlier verifications instead of one. If the chosen voter is paused, the error comes three probes later.

**Earlier attempt.** With the eviction left to the next probe again, 0 and 15 of 20 calls failed in two runs, so that was undone.
