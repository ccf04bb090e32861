# The first seconds of a slow machine

## Problem

Writes in the first 10 s of a new slowness [had a p99 of 30 to 1,773 ms](slowness-by-time.md#measurements), against 12 ms with the node stopped.
That compared an onset with a node that had stopped earlier. A leader that stops silently also costs an election, and 1% of 10 s is only 100 ms of writes.

## Measurements

The simulation now gives one leader of three a fault, while the two others get 50 batches and 50 key reads a second. Links and syncs take about 1 ms.
Cells are the range of the p99 of writes over 6 seeds, or 36 for the congested link, in simulated ms:

| fault | first 10 s | next 6 s |
|---|---|---|
| Power loss | 433-534 | 15-17 |
| Stopped for 20 ms of every 27 | 41-50 | 14-16 |
| Stopped for 80 ms of every 100 | 84-91 | 14-18 |
| Stopped for 400 ms of every second | 368-394 | 14-16 |
| Stopped for 1 s of every 2 | 456-485 | 15-16 |
| Stopped for 5 s of every 7 | 456-485 | 14-18 |
| 100 ms more for each sync | 382-470 | 15-17 |
| 1 s more for each sync | 432-583 | 15-20 |
| 50 ms more each way | 232-252 | 15-17 |
| 50 kB/s each way, a third of the writes | **484-1,289** | 14-19 |
| Slow syncs, and that link 2 s later | 381-469 | 14-17 |

The first runs found two faults, which the table no longer has: [R877](bugs/R877-congested-node-moves-leaderships.md) in the last row, and [R878](bugs/R878-leadership-returns-between-pauses.md) in those of the long stalls.

Three node processes on 4 cores of an AMD EPYC, behind a tunnel with a round trip of 2.6 ms, took 1,000 changes a second from the Go client, in three alternating runs:

| one node | first 10 s | next 10 s |
|---|---|---|
| Stopped | 1,228, 1,229, 1,227 | 14, 12, 15 |
| Stopped for 5 s of every 7, in 75ba8be5 | 1,229, 1,229, 1,231 | 15, 14, 28 |
| The same after R878 | 1,229, 1,226, 1,034 | 17, 13, 20 |

So these runs show no gain from R878. Their onset is longer than an election, because the client sends to the leader itself, and hedges only after 750 ms.

## Options that were not built

| option | why not |
|---|---|
| Hand over at the first late commit | A leader cannot tell its own delay from that of both followers before their next probes. It would move leaderships at each stall of an ordinary machine, and the first stall would still set the p99. |
| Followers depose a leader whose messages are 500 ms late | They know that only from a probe's echo, about 800 ms after the onset, which is when the leader finds it too. |

## Left

- A congested link costs up to 2.5 times an election at its onset, because the probes and the handover wait in its queue.
- A process that is killed closes its connections, and costs far less than any of these.
