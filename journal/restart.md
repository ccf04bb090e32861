# Restart time

Hardware: a 32-vCPU AMD EPYC virtual machine. Three nodes of 512 MiB and 1,000,000 x 64 have 4 pinned cores each. Other
jobs ran on the remaining cores, and equal phases differ by up to 1.4x between runs. "Cold" means that the node's files
were synced and evicted from the page cache while it was down. The host may still have cached them.

## Problem

A restarted node must serve index queries within 5 s. Under `churn` at 18,000 changes/s it took 7.4 s: about 1.4 s to open
the store and the Raft log, then 2.7 s to load the index checkpoint on 2 workers, then 3.3 s to replay on 2 workers.

## Roofline

| part | work | limit on 4 cores |
|---|---|---|
| read and checksum | 200 MB of checkpoint, 16 MB of directory, up to 128 MB of data log, 380 MB of Raft log | 0.1 s warm; 0.7 s at 1 GB/s cold |
| rebuild what the checkpoint omits: dictionaries, ordered indexes, edge checks | 2.4 CPU s | 0.6 s |
| replay | (checkpoint age + downtime + load time) x rate / 2 inserts, at 35 us | 0.08 s per second of backlog at 18,000/s |

So the bytes are not the limit. The replay is, and it grows with the age of the checkpoint.

## Changes

| change | effect |
|---|---|
| Load the checkpoint while the store and the Raft log open | Hides 0.45-0.6 s warm, and 1.0-1.6 s cold. |
| Every processor for the load and the replay, with sweeps deferred | Load 2.2-2.7 s to 1.2-1.5 s. Replay of a 12 s old checkpoint took 1.8 s. With the row above, 7.4 s became 3.1-3.2 s. |
| Rows and graph from two readers of the file; no reverse edges for tombstones | Alone on 4 cores, a median of 1.23 s (1.13-1.49) to 1.09 s (0.87-1.21), nine alternating loads each. The rows' single keyword goroutine is now the longest path. |
| A checkpoint once a restart would repeat 4 s of work | After a bulk load, a 12 s old checkpoint had taken 6.1 s to replay. A saturated builder now starts one every 5-6 s instead of every 11-12 s. |
| Open the store and the Raft log concurrently, and read their segments ahead | Cold, one node: 1.8 s to 0.7-0.9 s. Cold, all three: 2.3 s to 1.3-1.9 s. |
| Read the change log ahead; leave leadership to peers; limit writes for a recovering replica after 5 s instead of 15 | Not measured by themselves. |

A checkpoint takes 0.27 s of the builder's turns and writes 200 MB. The shorter period therefore takes about 5% of a
saturated builder instead of 2.4%, and doubles those writes. That cost is computed, not measured as throughput.

Wrong guess: that a catch-up can end when the index reaches the store. The Raft backlog arrives after that, and was indexed
on two workers: one node reached its store after 2.2 s and served after 5.1 s. It now ends when the replicas serve.

## Result

`--mix churn --rate 18000 --kill n2@3s --kill all@17s --kill n3@31s`, with 2 s of downtime. Seconds from the process's start
until it is ready, in alternating runs. The third kill is cold, and in the third pair the second too. The new build also has
other changes to the builder.

| | `19d16eb` | now |
|---|---|---|
| one node | 5.8, 5.8, 3.6 | 2.8, 2.6, 2.3 |
| all three | 8.6, 9.4, 9.9 | 2.7, 3.7, 3.6 |
| one node, cold | 13.2, 14.1, 7.7 | 3.3, 4.4, 3.5 |
| longest write, with the downtime | 7.6, 7.6, 9.1 | 4.8, 5.2, 5.6 |
| an emptied node, one run | 45 | 32 |

An earlier cold restart, beside a peer that was rebuilding, took 5.1 s.

An emptied node has its snapshots after 3-5 s, and spends the rest on 1,000,000 inserts and the changes meanwhile. A pass
now starts its replay from its own beginning, and uses slices of 4,096 keys, so that row writes overlap the graph's work.

## Missed: a restart at peak load

With `--closed-loop --concurrency 32`, which offers all that the nodes take (45,000-70,000 changes/s), one node was ready after
11.2 s in one run, and not within 20 s in another. After a crash of all three, the last was ready after 9.7 and 10.9 s. Before the
shorter checkpoint period and the earlier write limit, those figures were over 20 s and 13.7 s, so the two help little here.
Ten seconds of such a backlog is 250,000 inserts, on cores that also apply the continuing writes. The limit never goes below
half of the majority's drain rate, which leaves the node little to gain with.

## Larger batches in a catch-up

With `marketplace` at 80,000 changes/s, a restarted node had 650,000-870,000 changes to replay, and indexed 140,000 a second.
The host withheld up to 25% of the CPU time in this section's runs, so the first comparison switched variants every 300 ms within
three catch-ups. Cells are thousands of changes a second, the mean of 11-14 intervals.

| | batches of 4,096 | of 16,384 |
|---|---|---|
| no other change | 127 | 161 |
| no sweep beside the row writes | 120 | 155 |
| workers never wait in the poller | 135 | 175 |
| both | 157 | 201 |

Only the larger batch was kept. It grows with the index budget, so a node of 128 MiB keeps the small one. The last row is worth
trying again, but what it costs the requests that the node coordinates was not measured.

Seconds until ready, for two kills in each of three alternating rounds of `--batch-size 250 --rate 110000 --kill n2@9s,n3@26s` or close to it.
The first round had `--rate 100000` and was overloaded. In parentheses is the run's CPU time per change in us, which shows how much the host's speed varied.

| variant | 1 | 2 | 3 |
|---|---|---|---|
| before | 17.5, 11.9 (118) | 9.9, 3.3 (80) | 9.1, 7.9 (84) |
| **larger batches** | 11.5, 15.9 (118) | 2.4, 3.1 (62) | 4.8, 4.3 (80) |
| those, and a checkpoint after 2 s of work instead of 4 | 6.5, 5.9 (93) | 3.0, 2.8 (64) | 9.8, 7.5 (92) |
| those, and writes limited after 2 s to 40% of the node's rate | 15.4, 12.2 (110) | | |

Neither of the last two showed a gain beyond that variation. The target is still missed when the two other nodes are saturated.
With 1,480,000 records and an overload of `churn`, the restarted node took 16.5 s. Its peak RSS was 481 MiB, and that of the others 482-483 MiB.

## The load at 768 dimensions

The target is a load that is 3x faster than that of `c303037`, or within 1.5x of reading its files.
`BenchmarkLoad` measures it. The checkpoints here follow only creates, so they have one version of each item, which is the cheap case.

A profile of 2,000,000 rows had 3.2 µs of CPU time a row. Copying the codes into fresh pages took 24%, the rows' fields 14%, validating the edges 13%, storing them 9%,
and the read calls 4%. On 32 cores the CPU time matters less than the steps that use few of them.

The first changes restore the cells' positions and tags in parallel, store loaded edges without atomics, and remove redundant work from the keyword indexes and the row links.
They were not measured one by one. Seconds for 10,000,000 x 768 (9.3 GiB, written by `c303037`) on an idle 32-core AMD EPYC, in alternating runs:

| | `c303037` | with those changes | `cat` of the files, 32 at a time |
|---|---|---|---|
| evicted from the page cache | 5.8, 5.5, 5.9 | 4.9, 4.8, 5.4 | 2.2, 2.4, 2.4 |
| in the page cache | 3.8, 3.6, 4.4 | 2.9, 3.7, 3.6 | 0.2 |

The warm gain is within the variation. The phases of the cold load showed why it takes twice the read: the rows shared the disk with the codes, and ended with them after 2.8-3.1 s.
The ordered indexes (0.8-0.9 s), the links (0.3 s) and the cells (0.8 s, or 0.5 s warm) then followed one after the other. The duplicate index took 0.55 s on one goroutine.
So the rows now get the disk first, the duplicate index is filled beside the edges, and the cells' log is prefetched during the links.

Wrong guess: that the rows' workers lose time to a lock convoy beside the codes' workers. A `runtime.Gosched` after each frame gained nothing on 8 busy cores (1.54-1.96 s against 1.54-1.89 s), and was removed.

## Parallel steps instead of an image

The plan was an image of the arrays, with the logs as its tail. It was not built. Four fifths of the bytes are codes, whose items are already copied nearly as they are.
An image would be a second format with its own writes, and the tail would still need every step that it saves. The steps were made parallel instead, so older checkpoints gain too.

| step | before | now |
|---|---|---|
| Ordered indexes | An in-place radix sort whose first level was serial, and a serial counting sort for keywords | One stable, parallel radix sort of the key index's entries by value, in the same 20 bytes a row. Lists keep the counting sort. |
| Row links, duplicate index | One goroutine each | Atomic swaps into an unpacked array of list heads |
| The cells' positions | Eight parts that each read all rows | The same radix sort, by cell |
| Edges | Decoded, filtered and encoded | One loop |
| Text | After every embedding | Beside the embeddings' reads |

Seconds for `index.Load` of 20,000,000 x 768 with int8 codes and four fields, on an idle 32-core AMD EPYC, in alternating runs of the same files.
"Churned" adds 1,000,000 deletes and as many creates over four checkpoints. "Cold" files were evicted from the page cache.

| | `c303037` | before these changes | now | `cat`, 32 files at a time |
|---|---|---|---|---|
| after creates (18.7 GiB), cold | 10.3, 8.8, 8.8 | | 6.7, 5.7, 5.7 | 4.9, 4.2, 4.1 |
| churned (19.6 GiB), cold | 11.1, 9.6, 9.3 | 7.9 | 7.1, 6.6, 6.5 | 4.7, 4.3, 4.4 |
| after creates, warm | 8.1, 6.6, 6.9 | | 3.8, 3.1, 3.1 | |
| churned, warm | 8.5, 7.2, 6.9 | 5.9, 5.6, 5.3 | 4.1, 3.8, 3.6 | |

A cold load takes 1.35-1.37 times the read after creates, which meets the target, and 1.48-1.53 times after churn, which is at its limit.
**The 3x is missed:** the gain is 1.4-1.6x cold, and 1.9-2.2x warm. The changes were not measured one by one.

A warm load takes 74-101 CPU seconds, or 2.3-3.2 s on all cores, so only less work can reach 3x. Validating the edges is the largest part, with 16 s.
In a cold, churned load the disk idled for 1.0 s during that validation and the relinking, before the cells' log was read. Prefetching that log there is the next step.

Not measured: a [whole node's](#a-whole-node) restart at this size, which adds the store's serial load of its directory (beside the index's) and the replay;
a checkpoint with text; and one with 4-bit codes, whose smaller files leave less time to hide the other steps.

## A whole node

The store opens beside the index's load, but on one goroutine. With 19,000,000 x 64 on a machine of 8 cores, it took 9 s and the index 13 s, so with more cores the store would be the longer path.

A profile of a whole start with 5,000,000 x 64 had 28 CPU seconds, of which the index's load took nine tenths, in no step above an eighth. Of the store's 1.6 s, a quarter was `madvise`:
the directory's arena grew by single pages, so the kernel collapsed each huge page by a copy. It is now reserved from the checkpoint's size.
Five alternating opens of that store, on a VM from which the host withheld half of the CPU time:

| | before | reserved |
|---|---|---|
| CPU time of the opening thread, s | 2.0, 2.8, 2.6, 2.6, 2.5 | 1.1, 1.0, 1.1, 1.5, 1.2 |
| wall time, s | 10.7, 15.8, 13.2, 16.5, 14.7 | 4.2, 2.6, 5.3, 4.8, 5.0 |

The replay of the store's log is the rest of its open, and can reach eight times the checkpoint's size. Checkpoints twice as often would halve it, but add an eighth to the bytes of the main stream.

The whole restart was measured last, on an idle 32-core AMD EPYC VM whose disk held two nodes of 6,188,000 x 768 with four fields. Each release loaded its own node, with one replica of three shards.
Each of three alternating runs had 5 s of `churn` at 6,000 changes/s, a SIGKILL, a cold start, another SIGKILL and a warm start. Cells are seconds, and the new build has the reservation.

| | `c303037`, cold | now, cold | `c303037`, warm | now, warm |
|---|---|---|---|---|
| until `/readyz` passes | 4.0, 4.3, 4.4 | 4.3, 4.8, 6.0 | 2.7, 2.9, 3.0 | 2.7, 3.0, 4.3 |
| the index's load | 3.5, 3.6, 3.8 | 2.6, 2.8, 3.5 | 2.5, 2.6, 2.8 | 1.8, 1.9, 2.5 |
| the store's open | 3.3, 3.6, 3.6 | 4.1, 4.5, 5.8 | 2.4, 2.5, 2.8 | 2.5, 2.7, 4.1 |

**The target is missed, and a restart is no faster than before.** The host withheld 7 s from the new build's third run. The store hides the index's gain, so my guess that the index is the longest path
was wrong for 32 cores. The length of each store's replay was not recorded, and may explain their difference. The time of reading the files was not measured here.
The next step is to divide the store's checkpoint and replay by hash range among the processors.

## Not built

- **Serving before the replayed embeddings are linked,** with a scan of the unlinked slots in each search. It is the only
  option whose replay is short at peak load. But lag is defined to end when a change is linked.
- **A table of entry positions for each Raft segment.** It would save reading 380 MB, but a start would no longer find damage
  in those segments before the node votes. That read now overlaps the index's load.
