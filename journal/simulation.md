# Deterministic simulation

Four reviews in a row found durability faults that hundreds of random schedules of node processes had missed. Those tests keep the page
cache, take about half a minute per seed, and do not replay. [docs/testing.md](../docs/internals/testing.md) describes what was built.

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
| `select` visits its channels in order of creation, not of address | 0 of 2,395, with another heap layout too |

The last cause was found by recording the call stack of every random number in two runs. A `select` on two timers adds them to the timer heap in its
lock order, and adding one can remove the other, which then draws a number again.

The first change was a guess at the cause that the second row removed, and its own effect was not measured. It replaced a patch of `context`.

## Reverted fixes

`TestRevertedFixes` has the patches. Numbered faults are those of [library-contracts.md](library-contracts.md). Each revert ran alone from seed 1, on 47e4a84.
The first failed seed is one sample, and changes with the code. The last column is the rate with the first version's faults.

| reverted fix | seeds needed | found by | earlier rate |
|---|---|---|---|
| Files from different times | 501 | `verify` | 4 of 1,200 |
| A split's child without a leader | 1,458 | liveness while one node is down | 1 of 37,600 |
| A failed sync of the Raft log | 32 | damage without a cause | 14 of 1,200 |
| Reads during a split that excludes the node | 771 | an assertion | 0 of 10,700 |
| 1, leading before the term is stored | 1 | the outbox's assertion | 780 of 1,008 |
| 15, a stop during a membership entry | 706 | unequal memberships | 9 of 4,600 |
| 16, reading ahead to the commit index | 2 | an error without a cause | 7 of 1,200 |
| 17, applying before the term is stored | 2 | the outbox's assertion | 318 of 942 |
| 18, a discarded snapshot | 421 | an assertion | 1 of 1,200 |
| 23, the term of a snapshot's sender | 3,045 | a term below the committing one | 5 of 27,700 |
| 24, a snapshot after a fence | 206 | an assertion | 0 of 9,900 |

- No schedule names a fault. The generic faults, their bias and the assertions were written and tuned with these faults known, though, so an unknown fault will need more seeds.
- Two rows also revert a later change that hides the fault. A leader no longer logs a split that excludes a member, and a read beyond the log's end is no longer an error.
- For fault 24, the fenced replica acknowledges the snapshot. No seed showed it replacing its data, which also needs an applier that lags.
- Fault 17 passed 720 seeds when its revert also bypassed the outbox's assertion.

### What made the rare faults reachable

Each count is from one build with several reverts, so the steps were not measured alone.

| step | outcome |
|---|---|
| Slow steps, starved goroutines, one election after another, and splits of small shards | Neither fault of splits in 2,700 seeds. |
| A stall holds every goroutine at its event, and an event starts the next operation | None in 4,000. Before, the retry of a stalled split overtook it. |
| The operation after a join is mostly a change of members, some runs have few faults, and one node stays down while another returns | 2 and 1 in 4,800. Liveness had been checked only with all nodes up, when two had to skip the split. |
| A majority is rolled back, and its witnesses return | A fence in a third of those runs, but no fault 24 in 6,700 seeds. |
| The witnesses' return is repeated from volume snapshots | None in 700 such runs. When all nodes restart, the first probe fences the replica before any snapshot. |
| The whole rollback is repeated four times, with short logs | 5 in 200 such runs. |

The history check has no notion of a permitted loss. So that `recover` needs none, the clients get no response from before the last `verify` until the majority is lost,
or the nodes are lost in two steps with progress in between.

### Profiles

Later edits changed the draws, and seven of the reverts were not found within 50 seeds. A list of seeds would be outdated by the next edit.
So a profile narrows the draws to one operation or focus, and each of the seven has a regular test that `TestDirectedHazards` shows to fail with its patch.
Without profiles, one build with all seven reverts failed 14 of 499 seeds.

| revert | profile | seeds that failed |
|---|---|---|
| `mixed-files` | `mixed-copies` | 5 of 40 |
| `leaderless-child` | `skipped-split` | 8 of 8 |
| `abandoned-split-with-stale-members` | `splits` | 1 of 10 |
| `stop-in-membership-entry` | `membership-stops` | 2 of 10 |
| `sender-term` | `stalled-new-leader` | 4 of 12 |
| `install-after-fence` | `rollbacks` | 4 of 10, and 0 of 60 before it caused elections |
| `uncommitted-snapshot` | `overtaken-snapshot` | 5 of 20, and 0 of 50 with only frequent elections and snapshots |

- Choosing only faults and a focus found three of them in 0 of 39, 20 and 50 seeds. Each needed an operation that orders the steps.
- The regular test of `stop-in-membership-entry` passed with the revert, because it stopped the host one step too late. A second test stops it within the entry.
- Since starts are confirmed, the outdated node of a rolled-back majority waits for its witnesses, so that operation no longer left the fault model. The simulated operator now resumes it,
  and 4 of 6 seeds fence a replica. No seed fenced one while its snapshot was queued, also with a stall of up to 3 s before each install.
  A leader that sends a snapshot sends no append, so the fence needs another election. The profile now isolates the leader during that stall, and its first append in the next term causes the fence.
  Letting the other outdated node keep its log and win found nothing in 12 seeds: the rolled-back node sets its data aside as soon as a witness returns.
- `uncommitted-snapshot` needs a snapshot whose index lies between a follower's commit index and its last entry, which a steady workload leaves at once.
  The profile cuts the sender off from its successor just after an append, so that the successor does not learn of that commit. It stalls the install until the successor, which has kept its log, has sent the entry.
  With three shards, the syncs of the other groups ended the stall too early in all of 12 seeds.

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
| **`recover` overlooked a survivor's replica** while its Raft was stopped. | 2 in 3,500 | [The inspection fails.](review-of-fixes.md) |
| After a new store's first commit failed, the cleaner copied one segment in an endless loop. | 1 in 4,800 | A segment can be retired at the log's start. |

Wrong checks and models, which each failed a correct node:

- The first report of a commit index is not always from the earliest term. A deposed leader can learn late that its term had committed it.
- A crash can undo a forced commit, and the first leader after a recovery may not know the earlier commit index.
- An unconfirmed copy may pair newer metadata with an older Raft log. It takes no part in Raft.
- A write that found a reset left reads waiting, on which gRPC's transparent retry spins.
- A process could start twice in a millisecond, and retired directories are named by the millisecond.

The seeds 200,001 to 220,000 passed on 5e523b2, with the first version's faults. Of 300,001 to 320,000, 19,995 passed on 7568b39, in 15 minutes on about 53 AMD EPYC cores.
The other five were large runs whose garbage reached the simulation's limit of 2 GiB. They passed with a limit of 6 GiB, and at 2 GiB once such runs collected every 2 s.

## Left

- Goroutines do not switch inside a computation. A race between the workers of `verify` passed 48 seeds, and failed at once with node processes.
- Each failed first start of a new node leaves a small `retired-*` directory.
- One history needed more than 2 GiB to linearize. Hot ids now change every 2 s instead of 4.
