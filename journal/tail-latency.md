# Where slow requests wait

## Problem

Search p99 rose 3.1-4.5x in an overload, write and search p99 rose 3-9x in a purge, and a sorted query's first page
took as long as the lag. All figures are from three nodes of 512 MiB with 1,000,000 x 64, on one 32-core AMD EPYC VM
with one ext4 disk mounted with `discard`. Nodes have 4 pinned cores unless stated. Each row is one run, and equal runs
differ by 10-20% in throughput.

Execution traces showed five causes:

| wait | seen |
|---|---|
| A runnable goroutine, while builder workers held every processor | p99 4-8 ms, at each of a request's many hand-offs |
| A read barrier, behind writes that were admitted in bursts or in bulk | p99 12 ms |
| The Raft log's sync, while a checkpoint was written and replaced its predecessor | up to 40 ms; the rename took 50-58 ms |
| A sorted query, for the builder | the lag |
| A search's own scan of a large category | 8-20 ms at any load |

Wrong guesses: garbage collection (pauses under 0.5 ms, assists under 0.6 ms) and the index lock (p99 1 ms in a purge,
4.5 ms in an overload, where its holder waits for a processor too).

## Overload

`churn` at 42,000 changes/s, then 180,000/s for 15 s. All rows merge unindexed changes.

| variant | goodput | search p99 before, during, ms | write p99 during | key read p99 during |
|---|---|---|---|---|
| no other change | 50,700 | 18, 77 | 138 | 48 |
| paced window | 52,800 | 19, 34 | 33 | 20 |
| paced, 4 more Ps than cores | 54,400 | 17, 26 | 34 | 15 |
| the same with `sched_yield` every 100 us (the host was busy) | 41,100 | 24, 49 | 152 | 27 |
| the same with 3 workers instead of 2, and the checkpoint changes | 50,000 | 19, 28 | 28 | 13 |
| **paced, workers wait in the poller every 300 us** | 50,700 | 16, 21 | 24 | 11 |

A report opened 100 ms of room at once, which the burst filled at its own rate. Once half of the window is used, the
rest is now released over 300 ms. That needs no estimate of the drain rate.

Waiting in the poller costs 3 us in a microbenchmark, and is portable. More Ps need Linux's scheduler to do the same work, and
would be throttled under a cgroup CPU quota. They were one call of `runtime.GOMAXPROCS`, and were never on main. Threads with a lower kernel
priority were not built: an unprivileged process cannot raise the priority again, so the lag bound would have no floor.

With everything on main, against commit 19d16eb, from 32,000 changes/s for a burst of 35 s:

| offered | version | goodput | search p99 before, during | write p99 during | sorted query p99 during | highest lag | refusals afterwards |
|---|---|---|---|---|---|---|---|
| 138,000/s | old | 49,700 | 17, 29 | 24 | 2,175 | 2.2 s | under 2 s |
| 138,000/s | new | 57,000 | 7.5, 15.5 | 20 | 23 | 2.2 s | under 2 s |
| 458,000/s | old | 47,700 | 16, 70 | 166 | 2,202 | 2.8 s | over 4 s |
| 458,000/s | new | 48,500 | 8.9, 23 | 64 | 30 | 1.9 s | under 2 s |

The ratio still exceeds 2, partly because parallel scans halved its denominator. The slowest searches of the larger burst
(169 ms) are in its first two seconds, before half of the window is used. On a machine that was busy with other work, a burst
of 150,000/s took search p99 from 10 to 35 ms. Its goodput swung between 21,000 and 98,000/s as the sweep was deferred and
then ran, and the slowest requests came with the peaks.

## Purges

Two 8% purges beside `marketplace` at 6,000/s. Clients deleted 160,000 records a second. Bulk deletes now get a quarter of
the drain rate while other requests arrive. They are delayed instead of refused, because refusals make a node shed other writes too.

| purge | seconds each | write p99 before, during, ms | search p99 before, during, ms |
|---|---|---|---|
| random, clients, unpaced | 0.5 | 8.4, 40 (754 changes refused) | 13, 53 |
| random, clients | 4.5-4.9 | 7.9, 9.4 | 7.0, 7.9 |
| nearest, clients | 4.7-5.3 | 7.5, 11.6 | 7.8, 10.2 |
| nearest, job, with only its own pauses (a busier machine) | 1.7 | 10.5, 10.1 | 8.7, 16.3 |
| nearest, job | 5.1-7.4 | 7.6, 7.9 | 7.4, 8.1 |

The first row has none of the changes in this entry but the merge, so pacing's gain alone is not known.

## Checkpoints and scans

`marketplace` at 84,000/s on 8-core nodes:

| variant | write p99, maximum, ms | search p99, ms |
|---|---|---|
| none | 12.4, 34 | 18.2 |
| the checkpoint overwrites its spare file, at 85 MB/s | 11.1, 21 | 19.0 |
| the same, with 8 more Ps and `sched_yield` | 9.3, 16 | 19.4 |
| spare file without a rate limit, poller, parallel scans, and that hour's faster kernels | 10.2, 14 | 8.5 |

The rate limit without the spare file still left writes of 61-88 ms. It was dropped, since a longer checkpoint lengthens a restart.

## Sorted queries

The first page must include every acknowledged change, or a record could later move behind the cursor. It now merges the
fields of unindexed changes from a cache that all queries share. At a lag of 2 s its p99 fell from 2,002 ms to 126 ms, and to
28 ms with the changes above. The merge is linear in the backlog, and took 7-14% of the CPU at 120,000/s of `churn`.
Beyond its share of CPU or its memory, a query waits for the builder instead.

## A stale live heap

A full node of 128 MiB refused reads for a minute. The governor withheld request memory by the live heap of the last collection,
and refused requests allocated too little to start another. It now starts one after 500 ms of withholding.

## Merges on a saturated node

On 60 four-core machines, a `churn` burst of 360,000/s took search p99 to 1.8 s. On the three slowest nodes, up to 100 calls waited for
the three scan slots. In a profile of one, merging took 1.6 of 3 s and the index's writer 0.4 s. The merge's share is counted in bytes at
an assumed speed, which a slow machine does not reach. A slower builder then leaves more to merge.

A query now merges only if a scan could start at once, and otherwise waits for the builder. One pair of 45 s runs on the same machines,
whose builds also differ in a few other commits, with ranges over six drivers:

| | before | after |
|---|---|---|
| search p99, ms | 1,100-1,163 | 141-148 |
| sorted query p50, p99, ms | 135-138, 2,040-2,101 | 170-177, 1,142-1,167 |
| refused writes | 1.8-2.5% | 1.2-1.4% |
| refused searches and queries | 0.2% and 1.7% | none |

## A suspected regression

One run of a 10x burst had a search p99 of 67 ms instead of 26. Three alternating pairs on an idle 32-core AMD EPYC VM, with `churn` from
33,800 changes/s and a burst of 40 s, show that the older commit has such runs too:

| during the burst | 68c5136 | d616c69 |
|---|---|---|
| goodput | 51,800-56,600 | 53,000-57,200 |
| search p99, ms | 82, 25, 28 | 26, 34, 34 |
| write p99, ms | 222, 110, 90 | 100, 106, 99 |
| sorted query p99, ms | 69, 33, 37 | 90, 77, 161 |

Sorted queries did get slower. The range includes the rule above that makes them wait for the builder, and was not bisected.
