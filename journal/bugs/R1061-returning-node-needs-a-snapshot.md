# R1061: a node that returns after many log entries needs snapshots

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** One of three 128 MiB nodes with 256 shards was down for 512,000 entries of one put each. It then installed 256 snapshots, and after 51,200 entries none. `verify` succeeded in both cases.

**Cause.** Each entry of the Raft log has a position of 12 bytes in memory. A log whose positions exceed a quarter of the Raft budget, or 4 MiB if that is more, is truncated whoever needs it.

**Attempt.** Beyond the 16 retained segments, a group kept one item of 16 bytes for each segment: its last index and its mean entry size. To read such an entry, it scanned the segment, and cached its own positions in it.
That took about 130 lines, and changed no format. The nodes shared three cores of an overloaded AMD EPYC with other work, so the times are rough.

| build | snapshots | seconds from the return until `verify` succeeded | peak MiB of the two peers, of 128 |
|---|---|---|---|
| Unchanged, two timed runs | 256 | 19, 21 | 80 to 82 |
| The attempt, one timed run | 0 | 57 | **129 and 178** |
| The same with one scan at a time, one run | not counted | not ready after 180 | not measured |

**Why it is open.** The attempt passed the script in both of its runs, but was not kept. It exceeded the memory limit, and was slower than the snapshots that it avoids. Each of the 256 groups scans every segment, with its own buffer of 256 KiB and outside any budget.
The entries of 15 minutes have no bound, so smaller positions would only move the count. A fix needs a file of positions for each segment, sorted by group, which was not built.
Even then, a replay of 512,000 entries may be slower than snapshots of shards that are as small as the script's.

**Test.** `r1061_returning_node_needs_a_snapshot.py`.

**Also seen.** With an idempotency key on each batch, the same writes slowed from 40 to about 300 ms a batch after some 260,000 saved results. That is [R16](R16-saved-results-slow-single-writes.md).
