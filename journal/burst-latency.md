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
