# The first milliseconds after a leader crashes

## Problem

During [a change of model](named-embeddings.md#a-change-of-model), the sellers' p99 rose from 8 or 9 ms to about 70 while a node was killed. The target is 2x.
The first guess was that the fill, or the returning node's catch-up, delayed them. A timeline without any fill showed otherwise: after each SIGKILL,
the writes of the dead node's shard waited about 125 ms, even on tmpfs. An election needs only a few messages and two syncs, so nearly all of that was timers.

| wait | length |
|---|---|
| The first voter noticed the closed stream, and campaigned at its next tick. | up to 50 ms |
| The coordinator asked the replicas for their leader once in 50 ms. | up to 50 ms |
| The write slept between attempts. | up to 32 ms |

## Changes

Three nodes on three busy cores and tmpfs took 500 writes a second, and one of them was killed repeatedly. Cells are the slowest write of the first 20 ms after each kill. These builds did not alternate,
the machine's load fell from one to the next, and a kill that found no leader on that node is omitted.

| build | ms |
|---|---|
| Before | 124, 127, 127, 133 |
| The first voter campaigns at once, and the router asks after 4, 8, 16, 32 and then 50 ms | 17, 20, 34, 41, 55, 59, 63, 77, 78, 89, 114 |
| **Also, the other voter answers a pre-vote that it has ignored in this tick** | 20, 20, 22, 22, 26, 29, 30 |

The second row has two groups of results. Both followers' streams close within a millisecond, so the pre-vote often reached the other voter while that one still had a leader, and Raft dropped it.
Handling it again later is the same as a delay in the network, which Raft tolerates.

| option that was not built | reason |
|---|---|
| Every voter campaigns at once | Both would win their pre-votes, and then split the vote. |
| A shorter tick | Every idle shard would pay for it. |
| Ask for the leader every few milliseconds | During a zone's outage, [such polls](many-processes.md) overload the survivors. Doubling adds three calls for each pair of nodes. |
| Wake the sleeping writes when the table changes | Their sleeps double from 1 ms too, so they add at most the time already spent. |

A machine that loses power closes no stream, so its shards still wait for the election timeout of 500 ms.

## The whole change of model

`TestChangeOfModelUnderLoad` ran with 100,000 records and pauses of 5 s, on 6 cores of a machine whose other cores built indexes. The machine's speed varied, and only three of six runs finished in the time available.

| build | p99 before | during the fill | while a node is killed and restarts | during the drop |
|---|---|---|---|---|
| Before | 28 ms | 49 ms | 83 ms | 42 ms |
| After | 19 ms | 45 ms | 65 ms | 56 ms |
| Before | 10 ms | 22 ms | 51 ms | 10 ms |

No write was refused. These runs show no gain, and the target of 2x is not met. The first two also failed the test's own checks, and the second was above 2x in the fill and the drop, without any kill.
