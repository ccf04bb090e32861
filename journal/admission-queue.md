# One queue for admission, and reports on demand

Hardware: 8 virtual cores of a shared AMD EPYC, unless stated. Other jobs disturbed all runs, so only large differences mean much.

## Problem

The window of graph inserts is sized for the costliest embeddings ([B36](bugs/B36-costly-embeddings-exceed-lag-bound.md)), so it holds only 100 to 250 ms
of ordinary ones. Only a report released it, reports were polled every 100 ms and used at the following tick, and the window's second half was paced over 300 ms.
A load at 768 dimensions therefore ran at a lag of about 100 ms with idle processors, while up to half of its writes were refused, decoded again and refused again.
The same cause refused a light load under a short bound ([R85](bugs/R85-short-lag-bound-refuses-steady-load.md)), and made the fix of
[B41](bugs/B41-one-batch-exceeds-short-lag-bound.md) cause [H184](bugs/H184-repeated-batch-never-completes.md).

The window was also too large. `TestCostlyWritesAfterCheapOnes` once lagged by 6.8 s on a loaded machine.

## Options

| option | verdict |
|---|---|
| Poll every 20 ms, and pace over 60 ms | A prototype gained 25% to 40% in a load. It keeps every special case, and polls when nothing waits. |
| Push each builder turn's progress | Not built. The memory and disk limits are relative to the reported position, so a push must be a whole report, or add a second position. 0.5.0 would not send it. |
| Delay the acknowledgment instead of the log entry | Not built. Read barriers cover committed entries, so replicas would stop serving in a costly burst. |
| Let the leader recognize costly embeddings | Not built. The cost depends on each node's centers, and on the codes that an insert visits. |
| **A queue, whose waiting writes ask for reports** | Chosen. It needs no new message. |

## The queue

A write that meets any limit waits in order, and only the first of a queue is decided again. That replaced the pacing by the window, the delay between
admission and proposal, the wait for work windows, the wait of large writes for memory or disk, and the wait for the shared window.
With waiting instead of refusals, a write can be divided to fit a short bound: its parts no longer lose their progress to a refusal.

Three nodes on two cores each, 80,000 x 768, 32 writers of 250, two alternating pairs of runs:

| | before | queue |
|---|---|---|
| Load, changes/s | 6,382; 5,077 | 9,909; 8,286 |
| refused | 20%; 43% | 4%; 5% |
| Closed-loop `churn`, changes/s | 14,269; 11,112 | 18,835; 13,438 |

R85's script then had no refusal, B41's had a median lag of 15 ms instead of 390, and H184's batch completed in its first attempt.

The cost is latency in an overload: admitted writes have waited for up to 500 ms, and the queue takes a moment to drain after a burst.
Each part of a divided write waits anew, so with a bound of 100 ms an overload of large batches shows as latency, and only the request memory refuses it.

## The lag of 6.8 s

The first guess was a regression of the builder's scheduler. But the lag was at most 2.8 s beside 12 busy processes on 4 cores that ran from the start.
It took busy processes that start together with the burst. Every rate is measured in wall time, so one from a light load on idle processors is too high
by the burst's contention, times the cost ratio of its values. The whole window was admitted before the first slow batch had corrected any rate.

So a work window now opens like TCP's: a quarter at first, plus the work of that kind that the indexes have completed lately. Cheap work opens it within
a few rounds of reports. The graph window also shrank from 45% to 30% of the bound at the costliest rate, like the others.

Highest lag with 16 busy processes on 4 cores from the start of the burst, seeds 1 and 2, run at the same time:

| transition | before | after |
|---|---|---|
| Costly embeddings after a light load | 9.3 s, 7.0 s | 1.9 s, 0.8 s |
| New short keywords | 6.0 s, 4.0 s | 1.5 s, 0.8 s |

The queue alone did not fix it: new short keywords still lagged by 5.9 s.

Links between extended codes now use one float32 kernel. I expected 3x, but decoding dominates: a distance at 768 dimensions went from 470 to 385 ns,
and from 680 to 400 ns for `dot`, which the sample of distances had understated.

A slowdown of over three times that begins while a full window of the costliest work is waiting still exceeds the bound. Replicas then refuse bounded reads.

## Elastic writes

A large write waits before it is read while other writes hold a quarter of the request memory. Once elastic writes waited in the leader's queue, they held that
quarter all the time. So they now have a share of their own, and half of the proposal memory. A header names the class before the body is read. Without it,
the reservation moves after decoding. The Go client's shedding also no longer counts their refusals.

Three nodes of 512 MiB on two cores each took 3,000 puts a second of 768 dimensions, in batches of 100 without retries. Then 8 writers began to send
elastic batches of 1,000. One run each:

| | other writes refused | their slowest in the first second, and later | elastic puts a second |
|---|---|---|---|
| 0.5.0 | 0 | 139 ms, 105 ms | 0 to 2,000 |
| The queue alone | 56% at first, then 20% | 352 ms, 279 ms | 4,000 to 11,000 |
| Their own share | 0 | 191 ms, 47 ms | 4,000 to 11,000 |
| and the header | 0 | 60 ms, 66 ms | 2,000 to 10,000 |

## Result, and the next bottleneck

Three nodes of 8 cores on an idle 32-core AMD EPYC, 300,000 x 768, 32 writers of 250, with the default reads during `churn`. Three alternating runs:

| | 0.5.0 | queue and slow start |
|---|---|---|
| Load, changes/s | 20,624; 23,658; 22,278 | 38,145; 40,173; 38,174 |
| refused operations | 51,510; 33,065; 32,980 | 85; 0; 252 |
| Closed-loop `churn`, changes/s | 48,088; 53,487; 50,861 | 63,207; 62,326; 61,726 |
| CPU per change of `churn` | 336, 288, 300 µs | 292, 285, 291 µs |

That is 1.7 times the load rate, against a target of 2.5. The nodes still use only 15 of their 24 cores in a load, and 18 under `churn`, but admission is no longer the cause:
the builder is in a turn for 96% to 98% of the time. Single runs of a load of 400,000, on a host that withheld some CPU time, where the default made 35,100 to 35,900 changes/s:

| change | changes/s | highest lag |
|---|---|---|
| Half the graph window | 34,190 | 94 ms |
| Twice, and four times the window | 38,607; 40,272 | 323; 848 ms |
| Four times the window, and 96 writers | 36,814 | 823 ms |
| 8 index workers instead of 6, and 64 writers | 35,785 | 187 ms |
| A third of the batch size | 34,824 | 245 ms |

So a window that would break the bound gains 13%. By a profile on 8 shared cores, about 63% of the CPU time is the builder's, so its 6 workers are busy for about half of a turn.
The next step is the turn's serial parts. The profile is otherwise flat: under `churn`, graph inserts take 26%, delete repair 13%, and apply 11%.

Waiting 20 or 50 ms between turns instead of 4 did not lower the CPU time at 6,000 changes/s: 456-474 and 456-501 µs against 392-498, in two noisy runs each.

## The queue alone released writes in bursts

In closed-loop `churn` at 64 dimensions, the search p99 had risen from 21-22 to 33-39 ms. Key reads had slowed as much, so both were waiting for apply.
Wrong guess, above: that the queue replaces the pacing by the window. A report frees the window for a whole turn of the builder, which is thousands of changes.
The queue then logged all waiting writes at once, and every read barrier waited behind them.

So the second half of the window is paced again, in proportion to its free part. Unlike in 0.5.0, a paced write waits in the queue instead of being refused, and the pace follows the drain rate,
so it does not depend on the lag bound or on the size of a work window. One node on 5 busy cores, 200,000 x 64, 32 writers of 250, alternating runs:

| | search p50, ms | search p99, ms |
|---|---|---|
| 0.5.0, two runs of 8 s | 6.7, 6.0 | 76, 48 |
| the queue alone | 16.9, 16.2 | 128, 91 |
| the queue, and the free part over 300 ms | 7.2, 8.3 | 79, 107 |
| 0.5.0, two runs of 15 s | 8.1, 12.7 | 72, 122 |
| **the queue, and the pace of the drain rate** | 7.8, 8.4 | 74, 90 |
