# Search latency in a write burst

## Problem

In a 3x burst from half of the write capacity, search p99 should stay within twice its earlier value. Six nodes on one core each of an idle
32-core AMD EPYC took 12,000 changes/s of `marketplace` at 768 dimensions and 420 searches/s, and then 10 s at 3x. With 0.5.0, the median search
went from 5 to 103 ms, and the p99 from 25-51 to 216-266 ms.

## Limiting writes did not help

My guess was that the [read delay limit](read-delay.md) starts too late. With the [admission queue](admission-queue.md), one run each:

| variant | changes/s in the burst | search p50, p99 in ms |
|---|---|---|
| no change | 36,003 | 87, 184 |
| the limit always applies | 36,018 | 81, 179 |
| it applies once any write waits | 33,395 | 92, 188 |
| and its floor is 20% of the drain rate | 34,524 | 91, 192 |
| 30 ms of apply pending, instead of 400 | 36,000 | 88, 185 |
| all of that, and a queue of 100 ms | 27,892 | 96, 203 |

The reads were not waiting for apply. They waited about 10 ms at each hop.

## Cause

The builder [yields to requests](tail-latency.md) for at most half of its time: after a wait, it runs for as long without yielding. While requests need less than half of
the processors, each such slice is shorter than the last. Above half, each queues more requests than the last, until the slices reach their cap of 10 ms.
A burst's decoding, replication and apply take more than half.

## Options

Three nodes on one core each of a busy machine, 6,000 or 8,000 changes/s and then 3x. Cells are search p50 and p99 in the burst, in ms, one run each.

| the builder's least share | from 6,000/s | from 6,000/s, later | from 8,000/s | write p99 and refusals at 6,000/s beside three times the search capacity |
|---|---|---|---|---|
| 1/2, as before | 26, 98 | 60, 148 | 58, 165 | 214 ms, 0 |
| 1/4 | | 52, 141 | 11, 65 | 247 ms, 0 |
| 1/8 | | 14, 65 | 14, 72 | 722 ms, 1.7% |
| none | 9, 39 | | | |

Without a least share, a read overload would stop the index and so the writes. The builder now takes a sixth while its lag is below a fifth of the bound,
and half as before once it is above that, or while a replica recovers. The lag that a burst may use thus buys short slices.

## Result

The six nodes of the first section, on a machine whose host withheld some CPU time. The three variants ran side by side, three times. Cells have one value per run.

| the builder's least share | search p99 before | in the burst's first 2 s | in its other 8 s | changes/s in those | write p99 in those |
|---|---|---|---|---|---|
| 1/2 | 41, 43, 43 ms | 227, 162, 162 | 291, 227, 208 | 28,403; 31,094; 35,871 | 7.2, 4.2, 1.8 s |
| **1/6** | 31, 43, 42 ms | 126, 76, 75 | 126, 100, 90 | 23,220; 25,321; 28,019 | 0.6 s in each |
| 1/16 | 30, 42, 42 ms | 101, 92, 75 | 124, 113, 87 | 20,360; 22,947; 26,480 | 0.6 s in each |

The target is missed: the ratio is 2.1 to 4.1, against 4.8 to 7.1. The gain costs a fifth of the goodput while the processors are saturated, so a burst that barely fitted is now refused in part.
[The next section](#the-lost-goodput) has the cause. At 4x the order was reversed, in one run: 20,674 changes/s against 17,537.
Beside 8,000 searches/s, which saturate these nodes, 13,200 changes/s had no refusal with 1/2, 2% with 1/6, and over half with 1/16.

A sixth stays, because it keeps the search p99 below 150 ms and the writes that are admitted fast. A smaller share gains nothing more.

## The lost goodput

Three nodes on one core each of a busy machine were offered 30,000 to 36,000 changes/s of `marketplace` at 768 dimensions, with the default reads. In a profile, the builder cost
the same with both shares: 47 and 49 µs per change. The rest went from 77 to 113 µs, of which a third is the reads' fixed cost over fewer changes.

Slices of 10 ms had been the node's only batching. With slices of 0.3 ms, each frame and response got its own system call: socket writes went from 2.7% to 5.4% of the time,
the receipt of Raft frames from 2.1% to 4.3%, and reports from 1.6% to 3.1%. Refusals then amplify the loss, because each is decoded, forwarded and repeated.
At 20,000 changes/s, which fitted, both shares cost the same: 135 and 139 µs.

Thousands of changes/s, and search p99 in ms, at 30,000 offered. The variants alternated, in two series:

| variant | first series | second series |
|---|---|---|
| A share of 1/2 | 28.5, 22.8, 22.1; 105-131 | 27.7, 27.5, 22.0; 122-208 |
| A share of 1/6 | 17.9, 20.0, 19.0; 54-75 | |
| and reports at a pace that follows the batches | 17.3, 21.3, 19.5; 47-66 | 17.2, 18.8, 20.6; 60-108 |
| that, and shedding at 1.2 times the accepted writes instead of 1.5 | 15.8, 19.2, 21.2; 48-75 | |
| **that pace, and slices as long as the wait, up to 1.5 ms** | | 19.7, 23.2, 21.2; 63-72 |
| the same, up to 3 ms | | 21.1, 23.3, 21.4; 73-87 |

Slices of 1.5 ms gain 13% at the same search p99, which is over a third of the loss. The rest is the price of short waits. The pace of reports is within the noise here,
and stays because it can only save work. The lower shedding factor was not kept.

A node of 7,000,000 records, whose searches took most of its 8 cores, showed a second cause. In a 3x burst its goodput fell from 6,000 to between 1,100 and 4,200 changes/s.
Its reads waited for processors, so the [read delay limit](read-delay.md) fell to its floor, which is half of a drain rate that the builder's small share had lowered.
The limit now stays above the rate that preceded the overload. In a simulated shard that takes 70,000 of weight a second, a burst gets 76,000 instead of 50,000.
With that and the longer slices, the large node took 4,500 to 8,000 changes/s in the burst, in one run. Its refusals were then mostly for the window, at a lag of only 70 to 200 ms.

The builder still takes half of the time only from a lag of a fifth of the bound, which the window of graph inserts seldom allows. Taking it whenever a write waits
would bring back the first row's search latency, so that was not built.

## A later due time

With the wider window for plain embeddings, a burst's lag passes a fifth of the bound, and the builder takes half of the time again. In a trace of such a burst, it had
128 slices above 3 ms in 10 s, and a runnable goroutine waited 19 ms at the 99th percentile.

Two clusters of three one-core nodes ran side by side on a busy machine, at 8,000 changes/s and 300 searches/s, and then 12 s at 3x. Search p99 before it was 15 to 61 ms.
Cells have the burst's search p99 in ms and its unserved share, for each run beside the unchanged build.

| variant | its runs | the unchanged build |
|---|---|---|
| Due at a lag of 2 s | 379, 28%; 113, 23%; 93, 20% | 482, 17%; 188, 12%; 119, 8% |
| that, and slices of 0.3 ms instead of 1.5 | 100, 24% | 177, 11% |
| that, and no slice above 1 ms | 78, 9% | 113, 1% |
| Only no slice above 2 ms | 99, 23% | 134, 6% |

Each variant lowers the p99 by a fifth to two fifths, and refuses 8 to 17 points more of the writes. The lowest ratio in any run was 2.5x, with the third variant.
**So the target stays missed, and none was kept.** Even with slices of 1 ms the median search takes 5 times as long, because it queues behind the writes' own decoding and apply.
