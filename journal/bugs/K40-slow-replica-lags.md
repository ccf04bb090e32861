# K40: a slow replica's index lags until it is replaced (open)

**Found by** model testers who read the documents. A model developer tried it on three node processes with one shard.

**Symptom.** A follower received 800 kbit/s from each peer, while a client wrote about 3.4 Mbit/s for 20 s. It had 139 of 429 records 10 s later, and a lag of 29 s.
`status` showed it as `recovering`, with a warning. A count at each of the three nodes gave 429. The follower caught up 0.25 s after the limit ended.

**Cause.** Admission ignores a slow machine outside the fastest majority.

**Why both promises cannot hold.** The design goal is to have every change in all of a shard's indexes within 5 s while a majority is healthy, and "without slowing writes".
If writes arrive at rate `w` and a replica receives at `c < w`, a write at time `t` reaches it `t(w/c - 1)` later. The bound therefore requires refusing the share `1 - c/w`.
As `c` approaches 0, as it does for a paused node, a minority would block writes, which the design forbids.

**Attempt.** A leader limited the write rate to the measured progress of any responsive replica that was more than 500 ms behind, less a share of its backlog, with no floor.
One client offered 25 puts of 20 KB a second for 22 s, and a follower's link was limited after 2 s. Each cell is one run on a busy machine:

| link, as a share of the writes | lag now | refused now | lag in the attempt | refused in the attempt |
|---|---|---|---|---|
| 80% | 8.4 s | 0 | 1.7 s | 0, but the writes took 29 s |
| 20% | above 26 s | 0 | 5.5 s | 80% |
| 5% | above 32 s | 0 | above 33 s | 94% |

The attempt gave up the write rate, and still missed the bound: what is acknowledged before the reports show the slowdown already takes the link longer than 5 s.
No client gained, because all 22 strong counts of every run were right, with or without it. One slow link would also cost more than a dead node. The attempt was undone.

**What holds.** A replica beyond the bound answers no index query, and catches up once it is faster than the writes.
Its backlog [is bounded on disk](B876-lagging-index-keeps-its-change-log.md).

**Partial fix.** A node that gains nothing after `--replace-after` [is replaced](../lagging-replicas.md), if other nodes have room. That ends its lag, though not within 5 s, which the proof above excludes.

**Tests.** `TestNodeThatCannotCatchUpIsReplacedUntilItRestarts` runs four node processes. `test/knownbugs/scripts/k40_slow_replica_lags_without_limit.py` has three nodes and so no room, and stays an expected failure.
