# Deterministic simulation

Four reviews in a row found durability faults that hundreds of random schedules of node processes had missed. Those tests keep the page
cache, take about half a minute per seed, and do not replay. [docs/testing.md](../docs/testing.md) describes what was built.

## Options

| question | option | outcome |
|---|---|---|
| Scheduling | Rewrite every component as a state machine on one event loop | Not built. It would cover neither gRPC nor Pebble. |
| | Stock `testing/synctest` | A prototype hung on 4 of 6 seeds, because a mutex wait stops the clock. |
| | **A build overlay for the runtime** | Chosen. It needs upkeep with each Go release. |
| Crashes | Close the node, and clone its disk | The prototype. Closing runs code that a crash does not. |
| | **Never schedule the process's goroutines again** | Chosen. The same mechanism gives pauses, wall clocks per node, and the node that reached a failpoint. A killed process keeps its memory. |
| Disk | Pebble's `MemFS` | It has no failed syncs, capacity or file identities. |
| | **Sectors and directory changes that await a sync** | Chosen. |
| Garbage collection | None | A seed in which gRPC looped without blocking took 110 GB. |
| | **At simulated times while all goroutines are blocked, and a limit of 2 GiB** | Chosen. |

## Replay

Each row ran seeds 1 to 2,400 twice, with different environments and outputs, and compared the last random number.

| change | seeds that differed |
|---|---|
| All heap addresses have one hash, so that maps with pointer keys have a seeded order | about 16% |
| Reports omit the real process's CPU time, memory and written bytes, which changed message sizes | 25 |
| No build tag `invariants`, under which Pebble skips optimizations by an iterator's address | 8 |

The first change was a guess at the cause that the second row removed, and its own effect was not measured. It replaced a patch of `context`.

## Reverted fixes

`TestRevertedFixes` has the patches. Numbered faults are those of [library-contracts.md](library-contracts.md). The first failed seed changes with the code, so the rate is
the lasting figure. Counts above 1,200 sum several ranges of seeds, on several commits.

| reverted fix | first failed seed | failed seeds | found by |
|---|---|---|---|
| Files from different times | 139 | 4 of 1,200 | unequal shard states; `verify` |
| A split's child without a leader | 43,964 | 1 of 37,600 | liveness |
| A failed sync of the Raft log | 3 | 14 of 1,200 | damage without a cause |
| Reads during a split that excludes the node | **not found** | 0 of 10,700 | |
| 1, leading before the term is stored | 1 | 780 of 1,008 | the outbox's assertion |
| 15, a stop during a membership entry | 703 | 9 of 4,600 | unequal memberships |
| 16, reading ahead to the commit index | 154 | 7 of 1,200 | an error without a cause |
| 17, applying before the term is stored | 4 | 318 of 942 | the outbox's assertion |
| 18, a discarded snapshot | 349 | 1 of 1,200 | an assertion |
| 23, the term of a snapshot's sender | 54,609 | 5 of 27,700 | a term below the committing one |
| 24, a snapshot after a fence | **not found** | 0 of 9,900 | |

- No schedule names a fault. The generic faults and the assertions were written with these faults known, though. Mixed copies and crash loops were added
  after the first two rows had passed 720 seeds each. Fault 17 passed 720 seeds when its revert also bypassed the outbox's assertion.
- A leader no longer logs a split that excludes a member. The row reverts that too, but then needs a membership change inside one proposal, and placement splits only settled shards.
- A fence needs a majority that has lost data, which no run causes.

## Faults found

| fault | rate | fix |
|---|---|---|
| After a wall clock step, a restart counted as a copy. With one emptied peer, **the cluster never recovered**. | 1 in 200 seeds; 1 in 13,000 after a first fix | File times that show a step are no evidence. |
| A damaged value of saved results started no repair, so **snapshots and `verify` failed for ever**. | 2 in 500 | The scan reports it. |
| Pebble panicked after a failed directory sync. | 5 in 500 | The node restarts. |
| A compaction that began inside a failed Pebble `Open` panicked. | 2 in 6,400 | Its slot is held until `Open` succeeds. A first fix blamed the scheduler's timer. |
| A snapshot started a split's child first, and the split then restarted the node. | 1 in 6,000 | The split accepts the running group. |
| **A shutdown never ended** if a request waited for a failed store. | 1 in 9,900 | Each step is abandoned after its timeout. |
| A copy without Pebble's format marker exited at each start. | 1 in 9,900 | It counts as damage. |

Wrong checks and models, which each failed a correct node:

- The first report of a commit index is not always from the earliest term. A deposed leader can learn late that its term had committed it.
- An unconfirmed copy may pair newer metadata with an older Raft log. It takes no part in Raft.
- A write that found a reset left reads waiting, on which gRPC's transparent retry spins.
- A process could start twice in a millisecond, and retired directories are named by the millisecond.

With these fixes, the seeds 200,001 to 220,000 passed on 5e523b2, in about 5 minutes on twelve 8-core AMD EPYC virtual machines.

## Left

- The last 8 seeds above. In three that were traced, one goroutine drew one more random number in one of the runs. The cause is unknown.
- Each failed first start of a new node leaves a small `retired-*` directory.
- One history needed more than 2 GiB to linearize. Hot ids now change every 2 s instead of 4.
