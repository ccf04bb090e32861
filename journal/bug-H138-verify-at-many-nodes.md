# H138: calls of `verify` at many nodes evict each other's snapshots (open)

**Found by** a model tester of the fix of [B37](bug-B37-concurrent-verify-memory.md).

**How it showed.** Healthy clusters of 16 or 20 nodes with 512 MiB had 256 or 128 shards, 2,000 records and no writes. Each node got one call at the same time.
57 of 72 calls were `UNAVAILABLE` after 15 to 20 s, as in `the replica of shard 41 has no snapshot for checksum`. Before that fix, all 72 succeeded (four cores of a busy machine).
With 12 nodes and 64 shards, all calls succeeded, in about twice their earlier time.

**Cause.** Inferred from the code. A replica keeps `maxChecksumCount` (8) unclaimed snapshots. `addSnapshot` now closes the oldest at once, which only the next probe did before.
Each coordinator also visits the shards 32 at a time, in its own random order. So nearly every attempt is the oldest on some replica, and the retries overlap again.

**Test.** `h138_verify_at_many_nodes_fails.py` is expected to fail.

**Attempt.** With the eviction left to the next probe again, 0 and 15 of 20 calls failed in two runs, so that was undone. Undoing the fix of B37 would let `verify` end nodes again.
