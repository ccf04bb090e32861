# The whole job on 60 machines

## Problem

[The runs as processes](many-processes.md#what-only-many-machines-can-answer) left three questions: whether the tails of real links and disks let a run count,
whether recovery at full size stays within the spare capacity, and how much write capacity unequal machines cost.

All runs used `scripts/fleet` on AMD EPYC VMs of 8 vCPUs and 32 GiB, with AVX-512, over a user-space tunnel with a round trip of at least 2 ms. Listings had 64 dimensions in `float16`,
because a disk had 22 GiB. Each figure is from one run.

**The hosts were oversubscribed.** Of 76 machines, the six that were worst in a 10 s test of processors and disk were left out. In the first burst, the median node still lost 15% of its time to its host,
and 21 of the 60 lost over a quarter, up to 59%. Which ones changed from run to run. So the test predicted little, as [once before](large-runs.md#wrong-guess).

## A rehearsal on six nodes

Six nodes and three spares got 40,000,000 listings, and each node got the load that it has among 60 (0e06b183, `TIME_UNIT=6`). One node's disk served about 500 reads a second, so it was nearly useless.
The run does not count: 2.1% of the writes were refused, nearly all while that node was one of two survivors, and search p99 was 623 ms. There was no violation.

It found a fault of placement. The zone's spare was down with its zone, and returned 9 s before the others, because it had nothing to load. They had been down for longer than `--replace-after`,
so it took one's place. That node then returned as a new one, and got half a shard back. A spare that returns with its zone now restarts the downtime of the zone's nodes.

The kernel tests of all six packages with AVX-512 code passed on an idle spare.

## Run 1: 400,000,000 listings (c288c952)

The load took 585 s, at 319 µs of CPU time and 2,980 bytes of disk writes per create. One machine lost 54% of its time, and was still 280 s behind four minutes later, so I replaced it with an empty one first.
Its three snapshots took 90 s, and it served within 160 s.

| period | writes refused | write p99 | search p50, p99 | reads refused, of 17,500 a second | highest lag |
|---|---|---|---|---|---|
| steady, 40 s | 0.75% | 2,433 ms | 89, 483 ms | 0 | 4.4 s |
| 360,000 changes/s, 60 s | 6.1% | 1,376 | 121, 414 | 0 | 4.4 |
| the same with a lost machine, 60 s | 4.5% | 1,089 | 139, 422 | 0 | 4.4 |
| its repair, 160 s | 0.03% | 542 | 79, 552 | 4 | 4.4 |
| purge, 185 s | 0 | 456 | 81, 253 | 0 | 3.9 |
| purge and crash, 60 s | 0.005% | 383 | 79, 182 | 0 | 1.0 |
| purge and slow machine, 50 s | 0 | 414 | 88, 202 | 0 | 1.1 |
| purge and a silent zone, 90 s | 0.06% | 711 | 112, 556 | 66 | 2.5 |
| purge and the zone's reboot, 150 s | 0 | 296 | 79, 243 | 0 | 2.5 |
| **all, 867 s** | **1.8%** | 962 | 88, **411** | 70 | 4.4 |

**It does not count**, for its refusals and its search p99. There was no violation, every id was read back, `verify` passed, and recall was at least 0.996. RSS peaked at 7.5 GiB on a node.
The purge of 32,000,000 took 537 s, since each driver's job waits for its slowest shard. The second question has its answer: the repair, the lost zone and its return refused almost nothing.

In the burst, about nine refusals in ten were `read_delay`. One leader refused half of its writes for a minute while its machine was 70% busy.
That limit falls to half of the drain rate as long as reads wait 6 ms, which they always do on a machine that loses time to its host. Any stall turns it on, and its own refusals then keep it on.
In the admission simulation, an offer of 110% of the drain rate got 50%, and one of 90% with stalls had 11,749 refusals.

| option | verdict |
|---|---|
| Delete the limit | Not tried. [Without it](read-delay.md#only-in-an-overload), a real overload tripled search p99. |
| Count the host's share as a processor delay | Not built. Those machines were already found slow within 2 s, and their limits caused a sixteenth of the refusals. |
| **Once the queue is 250 ms long, refuse at most twice the excess over the drain rate** | Chosen. The simulation's cases get over 88% and no refusal. Closed-loop writers and large overloads are limited as before. |

## Run 2: the burst again (3d17737e)

The same cluster, refilled to 400,000,000, ran the first 96 s of the schedule with `TIME_UNIT=6`. I stopped it after the burst, so it has no verdict and no checks at rest.
The first driver's samples had 1.4 to 7.2% refused, and about 3% in the second half. But only three nodes refused anything, although six machines lost 45 to 60% of their time.

Those three were the drivers' `--endpoints`. The Go client sent writes to leaders and searches to the node whose turn it was, but all 12,500 key reads a second to its configured endpoints.
In run 1, two of them had used 6,000 CPU seconds, against a median of 4,700. A client of a large cluster now sends each key read to a random leader.

A further run on that cluster was abandoned before it began: the node that run 2 had lost came back after its spare had succeeded it, and the moves would have overlapped the run.

## Run 3: 100,000,000 listings (the code of 866fc754)

The budget left no time for another full load, so this run had a quarter of the listings, the same rates, and half of the durations. One node was again minutes behind after the load.
I stopped it 40 s before the run, in place of the scheduled loss, so its spare took over during the burst.

| period | writes refused | write p99 | search p50, p99 | reads not served | highest lag |
|---|---|---|---|---|---|
| steady, 20 s | 0 | 11,502 ms | 134, 5,587 ms | 6,975 | 0.7 s |
| 360,000 changes/s beside the repair, 30 s | 0.15% | 1,539 | 130, 595 | 1 | 1.9 |
| its next 30 s | 0 | 355 | 98, 257 | 0 | 0.9 |
| steady, 129 s | 0.002% | 548-737 | 64-78, 205-535 | 3 | 0.5 |
| purge, 46 s | 0 | 215 | 72, 171 | 0 | 0.5 |
| crash, 30 s | 0 | 270 | 76, 197 | 0 | 0.2 |
| slow machine, 25 s | 0 | 162 | 68, 160 | 0 | 0.2 |
| a silent zone, 45 s | 0.006% | 304 | 77, 231 | 4 | 0.4 |
| its reboot, 75 s | 0 | 233 | 73, 179 | 0 | 0.8 |
| **all, 431 s** | **0.025%** | 1,087 | 78, **409** | **0.12% of the key reads** | 1.9 |

**It does not count**, for its search p99 and for those key reads. There was no violation, a tenth of the ids were read back, `verify` passed, and recall was at least 0.997.
The burst refused 0.07% instead of 5.3%. The smaller index has a share in that, which these runs cannot separate from the two fixes.

Nearly all unserved reads fell in the first 20 s, when requests took up to 14 s. The first driver's samples show no such stall, and most of those reads were never sent, so I suspect the machine of another driver.
The short runs below had it too, with both releases. I did not find its cause.

## Write capacity per node (the code of 866fc754)

The same machines ran as ten clusters of 6, and then as one of 60, with 1,000,000 records on a node, for 14 s each.

| mix | each of the ten | their sum | one of 60 | ratio | ratio to ten times the slowest |
|---|---|---|---|---|---|
| `marketplace` | 171,000-273,000/s at 89-107 µs | 2,371,000/s | 1,082,000/s at 136 µs | **46%** | 63% |
| `churn` | 69,000-160,000/s at 171-245 µs | 1,204,000/s | 761,000/s at 235 µs | **63%** | 110% |

The target of 90% is missed. Every batch waits for the slowest of 60 shards, so `churn` runs at the pace of the slowest machines. `marketplace` also pays for [its smaller calls](many-processes.md#write-capacity-per-node).
Shares of the keys that follow each machine's speed would not help here, since the slow machines changed within minutes.

## Is the latency that of the machines?

Release 0.4.0 had a search p99 of 68 ms on other such machines. To separate the code from the machines, 0.5.0 and 3d17737e each held 12,000,000 listings on these 60, and ran alternately three times.

| | 0.5.0 | 3d17737e |
|---|---|---|
| the job's rates for 12 s: CPU per change, with the reads | 969-991 µs | 822-850 µs |
| its search p50 | 69-77 ms | 87-97 ms |
| the search mix alone, 364 at a time: CPU each | 12.1-13.8 ms | 9.2-9.5 ms |
| its p50; p99 | 51-64; 145-244 ms | 64-65; 175-212 ms |
| sorted queries alone: CPU each | 7.8-9.6 ms | 5.3-5.7 ms |

So 0.5.0 would not have counted here either. This release takes a quarter less CPU time, and has a median that is up to a quarter higher, as [batch messages](batch-messages.md#measurements) had shown on 30 nodes.
Both builds had a p99 of 3 to 9 s in the runs with writes, which consisted mostly of the start that run 3 shows.
