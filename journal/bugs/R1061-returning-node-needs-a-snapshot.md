# R1061: a node that returns after many log entries needs snapshots

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** One of three 128 MiB nodes with 256 shards was down for 512,000 entries of one put each. It then installed 256 snapshots, and after 51,200 entries none. `verify` succeeded in both cases.

**Cause.** Each entry of the Raft log has a position of 12 bytes in memory. A log whose positions exceed a quarter of the Raft budget, or 4 MiB if that is more, is truncated whoever needs it.

**Why it is open.** The entries of 15 minutes have no bound, so no index with an item for each fits a fixed memory limit. Smaller positions would only move the count. A fix needs positions on disk, which was not built.

**Test.** `r1061_returning_node_needs_a_snapshot.py`.

**Also seen.** With an idempotency key on each batch, the same writes slowed from 40 to about 300 ms a batch after some 260,000 saved results. That is [R16](R16-saved-results-slow-single-writes.md).
