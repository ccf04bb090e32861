# Choosing replicas, and hedging early

## Problem

A search waits for the slowest of 20 nodes, and their hosts withhold CPU time in bursts of milliseconds to a second. A program that sends only a search's messages
was a quarter to a third faster with every call sent to two replicas.

Release 0.6.0 chose its nodes twice a second, hedged a straggler at three times the median but any other call after 80 ms, and had two budgets with four delays.
It canceled the loser, so it learned nothing about that node. The Go client needed 100 ms to leave a stalled coordinator, and sent it further reads meanwhile.

## Design

[The manual](../docs/internals/indexes.md#replicas-and-hedges) has the rules. `hedging.Pacer` replaces both budgets, and the client uses it too. A budget spends its hedges on the first calls
that are late. A delay that grows with each hedge spends them on the slowest.

| question | choice |
|---|---|
| How does a coordinator see that a stall has ended? | The node's first late call outlasts its hedge by up to 80 ms. That needs no probe, and gives the true latency. |
| Is the loser canceled? | After 5 ms. A cancellation costs a packet and a wake-up, about as much as a short scan. |
| What keeps 60 coordinators from choosing the same node? | Each draws at random, with weights of 1/latency². Old latencies fade, so an avoided node is tried again. |
| Does the cluster's verdict exclude a slow node? | It did at first. On 60 machines a quarter of the nodes had that verdict, and their peers took all scans. It now doubles the latency. |
| Does the client hedge a query as early as a node does a scan? | No. That doubles 20 scans, so it first probes the coordinator. A `Get` costs no more than a probe, and is hedged directly. |

## Measurements

Nodes were processes on 12 cores of an AMD EPYC VM, behind a user-space tunnel with a round trip of about 3 ms. Signals stopped each node in random bursts.
**Each row is one run of 8 s**, and the rows with equal settings differ by up to 10% at p50 and 30% at p99. The share of hedges was set by hand. A coordinator had only about five queries a second,
too few for its pacer to settle, so the low shares hedged more than they should.

With 18 nodes that were stopped for 12% of the time, in bursts of 4 ms, and before scans returned records. Cells are p50 and p99 in ms:

| | search | CPU s | search, with one node stopped for 73% in bursts of 50 ms | sorted query then |
|---|---|---|---|---|
| before | 21.9, 44 | 29.4 | 24.4, 83 | 32.1, 120 |
| share 2% | 22.4, 45 | 32.1 | 22.5, 66 | 29.3, 93 |
| share 15% | 21.3, 44 | 31.5 | 22.4, 61 | 28.3, 80 |
| share 30% | 23.9, 49 | 36.0 | 22.7, 95 | 29.4, 135 |
| share 60%, at the median | 21.4, 42 | 36.8 | 24.0, 76 | 31.5, 89 |

With 30 nodes, of which four in seven lost 12%, two lost 30% in bursts of 8 ms, and one lost 55% in bursts of 15 ms. The client hedged, and scans returned records:

| | search | sorted query | key read | the floor | CPU s |
|---|---|---|---|---|---|
| before | 25.9, 85 | 25.2, 82 | 12.2, 64 | 36, 110 | 27.4 |
| share 5%, two runs | 25.9, 86; 26.9, 77 | 26.1, 72; 28.7, 80 | 14.0, 55; 14.1, 49 | 42, 135; 40, 104 | 34.7; 33.9 |
| share 5%, equal weights | 25.6, 79 | 26.6, 69 | 13.3, 47 | 40, 97 | 31.7 |
| share 15% | 25.1, 71 | 25.8, 65 | 13.0, 49 | 36, 107 | 31.8 |
| share 15%, weights of 1/latency⁴ | 22.4, 74 | 23.1, 67 | 12.7, 44 | 36, 98 | 30.9 |
| share 30% | 23.9, 73 | 25.4, 58 | 13.7, 52 | 37, 125 | 35.3 |
| share 15%, and every scan sent twice at once | 18.6, 53 | 20.0, 55 | 14.1, 51 | 40, 94 | 39.8 |

So early hedges take 0 to 30% off p99 and almost nothing off p50, for 7 to 29% more CPU time at these low rates. A share above 15% gained nothing that exceeds the noise, so that is the maximum.
The client's preference for quick coordinators came after these runs, and was not measured by itself.

Nine nodes and their driver also saturated 4 cores with 2,000 searches a second. The nodes took 14.5 to 15.4 CPU seconds before and 14.4 to 15.4 after, in three pairs, but the full cores bound that figure.
Search p50 rose from 25-31 ms to 29-59 ms, with a share of 5%. On one cluster, shares of 5% and 0.5% then alternated, and gave 109 and 70, 77 and 40, and 27 and 16 ms.
So even a few hedges lengthen a saturated queue, and the minimum is 1%. That value was not measured itself. On three nodes, equal runs had medians of 4 to 47 ms, which hid any difference.

## Wrong guesses, and what was not kept

- I expected a hedge at the median to give most of the floor's gain at p50. It cannot while a stall is about as long as a round trip: the hedge returns when the stalled node would have.
- Only sending both calls at once gives that gain, here 28%, for 45% more CPU time. It was an uncommitted patch of ten lines. On the day of this work the 60 machines were 85% busy, so it would have been off.
- The higher power of the latency was better in its one run, which is within the noise. The square stays.
- A share of all calls is no bound for one copyset. [The weakest one got all the hedges](saturated-copyset.md).

## With all changes of that day

These runs include the changes to turns, barriers, attached records and slow nodes, whose shares they cannot separate. They had 18 nodes that lost 12% of their time, and three pairs of 8 s from the start of the load.

| one node is | search p50; p99, ms | sorted query p99 | key read p99 | the floor's p50; p99 |
|---|---|---|---|---|
| stopped for 73% of the time | 17; 41, 38, 36 | 40, 39, 41 | 28, 26, 25 | 19-20; 59, 60, 83 |
| killed | 16-17; 35, 36, 40 | 33, 35, 42 | 26, 28, 26 | 18; 39, 47, 41 |

Without other stalls, `SIGSTOP` of one zone refused no read, before or after. In the 4 s around it, search p99 was 552 ms before (one run), and 48 and 43 ms after. Key read p99 was 447 ms, and 14 and 17 ms.
A few reads still took 1.1 s. Their hedge probably went to another silent endpoint, which the client leaves only after 1 s.
