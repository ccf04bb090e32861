# One saturated copyset

## Problem

On 60 machines, all three of one copyset lost 30 to 55% of their time to their hosts, and served 80 to 90% of the 5,000 scans a second that every copyset gets.
The whole cluster then fell to 55% of that rate, with searches of 1 to 2 s, and stayed there. With a silent zone, 65% of the queries were not served.

The queue at that copyset stood at its timeout of 500 ms. The other 19 scanned for queries that then failed, and the coordinated rate rose to 13,800 a second. Reading the code showed three sources of that rise:

- The calls to that copyset were the slowest of every query, so it got all hedges. With 20 copysets, a share of 5% doubles its load. The [early hedges](hedging.md) of the same day had made this worse.
- If two replicas were overloaded and the third was silent, the last error counted. That was `UNAVAILABLE`, which a coordinator retries every 32 ms for 3 s.
- The Go client hedged every read after 750 ms, and repeated a refused hedge every 100 ms.

## Options

[The manual](../docs/internals/indexes.md#saturation) has the chosen rules. The others were rejected by reasoning.

| option | why not |
|---|---|
| CoDel's short timeout once the queue has not been empty for 100 ms | A stall of the host, or a modest closed-loop client, would cause refusals. And three timeouts in turn take longer than three immediate refusals. |
| Newest first | A closed-loop client, which has no refusals today, would have some requests starve. |
| A window of concurrent calls for each copyset | With turns, a coordinator sends a burst and then nothing, so its concurrency says little. |
| A flag on hedges, which a replica runs only in a free slot | The refused call still costs its messages, which are half of a scan. |
| A limit on the queue of long scans too | A few callers of exact searches make it stand. |

A limit of 40 ms times the last second's throughput was the first version. At a low load it shrinks until every burst is refused, so the rate is now measured only while reads wait.

## Measurements

Fifteen nodes held 600,000 listings on 12 cores of an AMD EPYC VM, and the three of one copyset shared one core. The load was open-loop, with answers checked, and cells cover seconds 4 to 10.
Four pairs alternated, at 3,500 searches a second. The old build had the early hedges.

| | served a second | p50, ms | p99, ms |
|---|---|---|---|
| before | 2,595; 1,875; 2,143; 2,221 | 370; 490; 447; 427 | 674; 1,146; 1,041; 1,047 |
| after | 2,370; 2,214; 2,761; 3,368 | 61; 56; 56; 87 | 287; 291; 267; 480 |

At 3,000 a second, one pair without the limit on the coordinator's queue served 1,243 at a p50 of 667 ms before, and 2,991 at 39 ms after. The rules were not measured separately.

Six nodes, with one copyset on one core, lost a zone to `SIGSTOP` at 1,200 searches a second (one run each). Before, 631 were served at a p50 of 1,059 ms. With the limit on scans it was 1,067 at 278 ms,
and the rest of the wait seemed to be in the coordinators' queues. With those limited too, all were served at 36 ms.

## Left

- Three of the four runs served less at an offer of 3,500 than the run at 3,000 did. Either the machine was slower then, or coordinators refuse too much. The idle time of the weak core would tell.
- A node that is starved so badly that its goroutines wait for seconds has its queue in the scheduler, where no limit sees it. With a sixth of a core for each node, 39 of 700 searches a second were served.
- A closed-loop client whose scans all wait over 100 ms now gets refusals, and must retry them.
