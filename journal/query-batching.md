# Batching index queries in a large cluster

## Problem

An unfiltered search took 18 ms of CPU on 60 nodes of 20,000,000 x 64. The target was 6 ms.

A search there is about 90 frames: 40 for the scans of 20 nodes, 21 to read 14 candidates from 10 of them, and about 32 for
the barriers of 13 shards. A sorted query passes a barrier on every shard, and is about 145. In a profile of 60 small nodes on
one machine, the index had 15%. Context switches and wake-ups in the kernel had 34%, and Go's monitor thread, which every
system call of an idle process wakes, was behind 15%.

The roofline on the full cluster, from a profile of one node:

| part | ms per search |
|---|---|
| 20 graph searches of 245 µs, over 40% of which waits for memory | 4.9 |
| 14 reads, of a store that exceeds the page cache | 0.7 |
| floor, with free messages | 5.6 |

So 6 ms needs less index work as well. Messages can only go from about 8 ms towards 0.

## Options

| option | outcome |
|---|---|
| Batch the calls of each coordinator | On paper, 3,500 searches a second over 60 coordinators are one call per pair of nodes every 50 ms. There is nothing to batch. |
| Clients take turns among coordinators, which batch | Kept. One coordinator gets the whole cluster's queries for 4 ms, and asks the same nodes for all of them. |
| Nodes forward queries to that coordinator | It would serve every client, at the cost of a hop and of another node whose failure delays the query. Not built. |
| Return the best records with the candidates | On paper it saves 13 frames, doubles the disk reads, and needs a barrier on every shard. Not built. |
| Let a follower's term in the scan's response confirm the leader that is read | On paper 65 frames instead of 90, and no help for sorted queries. Batches share barriers without a new safety argument. Not built. |
| Less effort per node | `ef` 16 took 8.9 ms instead of 10.5, and recall for shifted queries fell from 0.995 to 0.928. The cluster had lost a node and 8% of its records in between. Not kept. |

A batched call reuses any barrier that its node sent after the call's bytes arrived. The request began before that, so this is no lease.

## Measurements

60 four-core AMD EPYC virtual machines and six drivers, closed-loop, 5 s per figure, over a user-space tunnel. One build switched between
the variants. Cells are ms of CPU per unfiltered search and per sorted query, each from one run unless it has a range.

| variant | 750,000 records per node, 192 callers, by the clients' clocks | 20,000,000, 192 callers | 20,000,000, 384 callers |
|---|---|---|---|
| no batches | 9.0, 11.5 | 14.1 | 13.4, 14.6 |
| turns of 4 ms | 7.6, 9.4 | 11.6-11.8 | 10.5, 9.5 |
| the same, with barriers only when candidates are read | 7.3, 9.3 | | 9.7, 9.8 |
| the same as the second, with raw socket calls that leave the monitor thread asleep | 7.6, 9.1 | | |
| turns of 8 ms | 7.5, 8.5 | 11.1 | |
| turns of 8 ms, barrier rounds 4 ms apart | 7.5, 8.5 | | |

With 384 callers, batches raised searches from 5,750 to 7,300 a second, and queries from 4,440 to 6,070. With 192 they added 1-2 ms to p50,
and lowered the rate by 2-6%. Turns of 8 ms added 4-7 ms more. Late barriers saved 4-7% of a search's CPU time and lost 2-3% of the rate, so barriers still
overlap the scan. The last column also caches the proof that no row is outside a request's ranges, which had 4.7% of the first column's profile.

A wrong guess: that wall clocks would do. The machines' clocks differed by up to 70 ms, so clients cannot have agreed on a turn of 4 ms.
They now follow the clock of the first shard's leader. That change was not measured by itself.

## Write capacity

`marketplace`, closed-loop, 750,000 records per node, 12 s per run. At 60 nodes a batch of 1,000 gives each leader 17 changes, as a batch of 100 does at 6.

| changes/s per node | 6 nodes, batches of 1,000 | 6 nodes, batches of 100 | 60 nodes, batches of 1,000 |
|---|---|---|---|
| entries 2 ms apart, as they are | 27,800-35,200 | 22,800-30,500 | 20,100 |
| entries 8 ms apart | 31,500 | 27,000-28,100 | 23,000 |
| 8 ms only while half of the admission window is used | 35,100 | 21,000-28,500 | |
| clients send at multiples of 8 ms | | | 21,700 |
| writes go through the batching coordinator | | | 19,900 |

Small calls explain about half of the loss. The rest is probably the slowest machines, since each shard gets an equal share of the keys.
Entries 8 ms apart won each of three pairs with small calls by 14-18%, but would delay the writes of an idle cluster too. Applied only at saturation they
lost each of three pairs by 1-9%, and equal runs differed by 30%. None of the variants was kept.

## What remains

- The Python client and HTTP callers do not take turns, so their batches are small. Nodes now [forward their queries](query-forwarding.md).
- Log entries and periodic tasks align to the wall clock, which shares nothing between machines whose clocks differ this much.
- On the slowest machine of a load, gRPC handlers took 18% of the CPU time, while most batches were refused.
- While a node indexes a replica that it has received, its other replicas fall behind, and sorted queries time out. On the slowest destination, 1,600,000
  records took 7.6 minutes, the last 2.6 of them without writes but with millions of tombstones to repair.
- A `verify` stops each replica's apply for about 1.3 s, while it copies the directory entries of 6,000,000 records. With machines down, its retries
  left 30 such copies of 98 MB on a node, which ran out of disk and gave up a replica. A copy now needs room above the reserve, and a node runs one
  verification at a time. That fix was tested only on small data.

[batch-steps.md](batch-steps.md) continues with the packets that batches did not share, and with the entry interval.
