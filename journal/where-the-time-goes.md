# Where the time of the main job goes

## Question

No run on 60 machines has counted, and processes of one machine show neither its latency nor its refusals.
At full size, how far is each phase from the hardware's limit, what do the machines wait for, and why are the last ones last?

## Method

`scripts/fleet` ran with `TIME_UNIT=6`, so its schedule took 516 s. Sixty nodes held 400,000,000 listings of 64 dimensions in `float16`. **Their disks of 22 GiB do not hold that many at 768 dimensions.**
They got 120,000 changes, 2,500 searches, 2,500 sorted queries and 12,500 key reads a second. No machine was left out.

The nodes, three spares and seven drivers were AMD EPYC VMs of 8 vCPUs and 32 GiB, with AVX-512, behind a user-space tunnel with a round trip of at least 2 ms.
Their hosts were more oversubscribed than [in the earlier runs](sixty-machines.md): eight machines lost over half of their time in the burst. Each figure is from one run.

`tools/fleet/sample_machine.py` sampled each machine every 2 s, and `tools/fleet/tabulate.py` computed the tables.
Beside the product ran the floor program of [the latency study](study-search-latency.md), which sends only the messages of a search in two rounds.

## Run 1: before any change (ad30df81)

### Phases

| phase | limit, and how it was counted | half of the machines | 90% | last | why the last were last |
|---|---|---|---|---|---|
| load | About 65 s: 78 µs a create on 480 cores. That is twice the [floor of `churn`](study-write-path.md#profile-and-floor), of which half the changes insert a vector. | 440 s | 628 s | over 1,300 s | Slower machines with an equal share of the keys. The last copysets lost a quarter of their time. Three single nodes lost 38-44%, and finished after 776-950 s. One lost 66%, and never did. |
| repair of the lost machine | 80 s: 36 s of `--replace-after`, and 12 GB at the 256 MiB/s that a sender allows | | | 223 s | One spare does all of it, beside the burst. It was 60% idle. |
| purge of 31,800,000 | 3 s at that floor of 39 µs, and about 20 s at the measured cost of a change | 375 s | 375 s | 379 s | Waiting for others. The seven drivers' jobs run one at a time, and each waits for its slowest shard, which refused the deletes for minutes. |
| return of the zone | Not counted | 25 s | 67 s | 103 s | A slower machine, which lost 51% of its time. |

The load used 331 µs of CPU time per create, which 480 cores would provide in 276 s. So a factor of 4 is work, and a further 2.3 is idle cores and the tail.

### What the machines did

Cells are the mean and the highest of the 60 nodes. Times are in percent of a machine's 8 vCPUs. The tunnel's work is the time spent sending, and its packets count too.

| phase | node | node, in the kernel | tunnel and others | withheld by the host | idle, disk pending | idle | packets sent/s | disk reads/s |
|---|---|---|---|---|---|---|---|---|
| load, its first 400 s | 49, 60 | 6, 11 | 3, 5 | 12, 67 | 1, 2 | 28, 45 | 11,540, 19,257 | 45, 265 |
| load, up to the 90% | 38, 47 | 5, 8 | 3, 4 | 11, 65 | 1, 1 | 44, 57 | 8,858, 15,054 | 77, 248 |
| steady | 33, 48 | 8, 12 | 8, 15 | 24, 67 | 2, 6 | 25, 39 | 30,068, 62,440 | 2,561, 5,097 |
| burst | 41, 57 | 9, 10 | 9, 17 | 22, 62 | 2, 6 | 17, 36 | 35,322, 76,849 | 2,542, 4,568 |
| repair | 31, 57 | 7, 10 | 9, 17 | 17, 55 | 2, 3 | 34, 67 | 27,713, 79,873 | 1,213, 3,354 |
| purge | 27, 45 | 6, 9 | 7, 9 | 17, 54 | 2, 3 | 42, 81 | 16,766, 60,995 | 1,067, 2,787 |
| silent zone | 28, 57 | 5, 10 | 10, 18 | 9, 46 | 1, 2 | 48, 98 | 31,193, 64,753 | 412, 1,175 |
| its return | 34, 53 | 7, 10 | 8, 12 | 12, 54 | 2, 3 | 38, 86 | 22,250, 45,684 | 927, 1,822 |

In the load, healthy machines were over a quarter idle while they refused writes for `index_lag`, because the builder's stages wait for each other.

### Requests

Cells are p50 and p99 in ms. Three round trips and a scan would take about 7 ms, a key read 4 ms, and a write 5 ms. Beside idle nodes, the floor program took 28 to 30 ms at p50.

| period | write | search | the floor | sorted query | key read | writes refused or failed | reads unserved |
|---|---|---|---|---|---|---|---|
| steady, 24 s | 582, 60,031 | 1,707, 6,844 | 98, 255 | 2,277, 10,011 | 60, 1,126 | 12.6% | 87,510 |
| burst, 36 s | 740, 60,162 | 1,932, 5,280 | 95, 320 | 3,037, 10,002 | 80, 1,222 | 47.3% | 155,830 |
| burst with a lost machine, 36 s | 676, 60,031 | 1,789, 4,772 | 77, 236 | 2,830, 6,775 | 55, 2,107 | 41.9% | 146,676 |
| repair, 96 s | 224, 2,002 | 1,104, 2,509 | 56, 166 | 1,328, 3,576 | 27, 302 | 8.8% | 172,311 |
| purge, 145 s | 111, 434 | 100, 288 | 41, 113 | 145, 386 | 20, 122 | 0 | 9 |
| with a crash, 36 s | 150, 337 | 117, 281 | 47, 115 | 169, 387 | 24, 121 | 0 | 0 |
| with a slow machine, 30 s | 94, 246 | 96, 216 | 42, 105 | 135, 289 | 19, 93 | 0 | 0 |
| with a silent zone, 54 s | 631, 5,276 | 3,828, 10,011 | 49, 146 | 5,624, 10,011 | 37, 340 | 3.6% | 202,676 |
| with its return, 90 s | 130, 1,029 | 86, 4,145 | 33, 96 | 125, 4,583 | 21, 163 | 0.4% | 79,748 |
| **all, 574 s** | 498, 60,031 | 122, 10,002 | | 163, 10,002 | 28, 486 | **16.8%** | **844,760** |

The floor's cell is one window of 20 s within the period. **The run does not count.** There was no violation, the lag stayed under 4.5 s, and recall was at least 0.983.
The outcome of 111,667 changes stayed unknown for 60 s. A hundredth of the ids were read back, and `verify` did not run.
Alone, a search of the mix took 21.7 ms of CPU time over its 20 nodes, and a sorted query 10.4 ms.

### What they waited for

**The job fails by a congestion collapse at the weakest copyset.** Every query needs every copyset, and all three machines of one or two lost 30-55% of their time.
Their scans then queued for 500 ms, the coordinators' calls filled up, and clients and nodes retried. The other copysets scanned for queries that failed anyway.
A silent zone had the same effect, while the mean machine that still ran was a quarter idle.

Outside the collapse, an unfiltered search over HTTP took 99 ms at the median. Of that, 15 ms lay between client and node, 24 ms were the slowest node's scan (the median node's took 4.6), and 20 ms the read of the candidates.
The remaining 40 ms were the scan's network time, forwarding, and the wait for the turn.

So the earlier study's finding, that the machines mostly wait, holds only for the mean machine. The weakest three are busy, and they decide the result.

### Flaws of this run

The run [missed its start](bugs/H850-fleet-run-misses-its-start.md), and I lost the drivers' models when I stopped them. A patched driver rebuilt them, so it did not check the version of a listing that the run had not changed.
The nodes had been idle for ten minutes by then, and most had lost their page cache. The scheduled loss hit the node that had never caught up.

## A first comparison on the same cluster (92cfb997)

The nodes restarted with quorum reads, attached records, early hedges and turns by load, and got the steady load for 100 s, at 366,000,000 listings.
With the turns that they chose themselves, 3 to 6 ms, searches took 78 ms at p50 and 174 at p99, sorted queries 98 and 211, and key reads 17 and 70. The floor was 44 and 114. That lasted 14 s.

I then forced them to use no batches, and the same collapse began within seconds. Retries raised the rate of coordinated queries from 5,000 to 13,800 a second, and 55% were served.
Turns of 3 and of 12 ms did not end it. **A wrong guess:** that these machines had CPU time to spare, so that batches could go.

## Against 0.6.0, alternately on 30 machines

Do the changes gain on real machines, over the floor and beside a very slow machine, and what do they cost when the nodes are saturated?

Thirty such machines ran a cluster of 0.6.0 and one of 3b46332a, each with 30,000,000 listings, or 3,000,000 on a node, and its own `bench`, on four drivers. One cluster at a time got the load that a node has among 60, for 15 s.
Every answer was checked, and there was no violation. Recall was not measured. Cells are p50 and p99 in ms, in the order of the runs.

| steady load | 0.6.0 | 3b46332a |
|---|---|---|
| search | 34, 71; 44, 2,947; 44, 7,402 | 14, 33; 19, 1,998; 15, 75 |
| the floor beside it | 12, 32; 20, 75; 17, 65 | 13, 45; 22, 66; 13, 33 |
| search over the floor, at p50 | 2.9; 2.2; 2.6 | **1.04; 0.85; 1.20** |
| the same at p99 | 2.2; 40; 114 | **0.74; 30; 2.3** |
| sorted query | 38, 82; 55, 3,672; 55, 4,862 | 17, 42; 22, 1,974; 18, 79 |
| sorted query over the floor, at p50 | 3.2; 2.7; 3.3 | **1.24; 1.01; 1.43** |
| key read | 7.4, 28; 12, 2,947; 9.6, 6,808 | 5.1, 18; 6.2, 2,001; 6.0, 59 |
| write | 22, 64; 45, 4,891; 41, 11,674 | 27, 119; 43, 2,568; 27, 104 |
| CPU µs per change, with the reads | 814; 840; 801 | 978; 964; 947 |

In three runs, all kinds of request stalled for seconds, and up to 10% were unserved. In the one that I examined, a driver lost 63% of its time to its host while the nodes were 60% idle.
Only the first pair shows the tail of the product. **The lower latency costs 15% to 20% more CPU time at this load**, which the machines had to spare, and writes took longer.

| other loads, one run each unless two are shown | 0.6.0 | 3b46332a | the floor's p50 |
|---|---|---|---|
| One node stopped for 73% of the time: search | 35, 80; 45, 151 | 18, 66; 35, 140 | 11, 23; 19, 39 |
| its writes | 25, 93; 48, 186 | 33, 118; 84, 363 | |
| That node stopped entirely: search | 70, 298 | 38, 117 | 44; 33 |
| its writes | 224, 653 | 62, 136 | |
| Three times the writes: search | 84, 1,233, and 2.6% unserved | 46, 128 | 44; 36 |
| writes refused | 14.2% | 2.5% | |
| Twice the searches and queries: search | 77, 337 | 50, 150 | 45; 38 |
| writes refused | 14.3% | 0 | |
| A zone goes silent: search | 109, 6,259, and 19.5% unserved | 47, 161 | 40; 26 |
| writes refused | 10.1% | 0 | |
| 208 closed-loop callers, three runs: searches of the mix a second | 5,549-5,845 | 10,019-12,354 | |
| CPU ms for each | 5.0-5.2 | 5.8-6.7 | |

The hosts grew busier during these runs, as the floor shows. So the rows of the slow and the stopped node cannot be compared with each other, and 0.6.0 did not show its tenfold tail here.
Those callers did not saturate the nodes. A run with more failed, because my script gave the machines different start times.

## Run 2: after the changes (ebfa5647)

Does the whole job now count at full size, how far does the search rate go, and what is the write capacity per node on 60 machines against 6?

These were 70 other machines of the same kind. They lost less to their hosts than those of run 1, 16% against 22% in the burst, and the page caches had no idle time before the run.
So the two runs are no alternating comparison, as the one above is.

### Phases

| phase | limit, as in run 1 | half of the machines | 90% | last | why the last were last |
|---|---|---|---|---|---|
| load | about 65 s | 482 s | 596 s | 690 s | A slower machine, which lost 40% of its time |
| repair of the lost machine | 80 s | | | 201 s | One spare does all of it. It was 63% idle. |
| purge of 32,000,000 | 3 s, or 20 s at the measured cost | 275 s | 289 s | 299 s | Waiting for others: the seven jobs run one at a time, at the pace of the slowest shard. |
| return of the zone | not counted | 27 s | 43 s | 65 s | A slower machine, which lost 49% of its time |

The load gained nothing: a create took 323 µs of CPU time.

### What the machines did

| phase | node | node, in the kernel | tunnel and others | withheld by the host | idle, disk pending | idle | packets sent/s | disk reads/s |
|---|---|---|---|---|---|---|---|---|
| load, up to the 90% | 40, 48 | 5, 8 | 3, 5 | 11, 46 | 1, 1 | 40, 57 | 10,087, 19,768 | 62, 236 |
| steady | 26, 50 | 8, 10 | 8, 12 | 19, 57 | 4, 27 | 36, 57 | 22,198, 37,059 | 3,121, 7,780 |
| burst | 34, 50 | 8, 10 | 7, 10 | 16, 54 | 4, 41 | 30, 58 | 19,741, 29,801 | 2,379, 4,331 |
| repair | 23, 46 | 6, 12 | 7, 9 | 17, 57 | 3, 25 | 44, 86 | 14,888, 78,750 | 1,133, 3,161 |
| purge | 31, 47 | 7, 9 | 7, 10 | 16, 48 | 2, 11 | 37, 92 | 17,171, 58,821 | 1,111, 2,274 |
| silent zone | 24, 50 | 5, 9 | 5, 9 | 10, 45 | 2, 14 | 54, 97 | 12,494, 28,197 | 662, 2,656 |
| its return | 31, 48 | 7, 9 | 6, 9 | 16, 48 | 2, 8 | 37, 94 | 14,929, 26,747 | 1,020, 2,292 |

### Requests

| period | write | search | the floor | sorted query | key read | writes refused | reads unserved |
|---|---|---|---|---|---|---|---|
| steady, 24 s | 84, 589 | 50, 218 | 37, 110 | 76, 271 | 12, 55 | 0 | 0 |
| burst, 36 s | 99, 672 | 77, 555 | 32, 78 | 121, 650 | 12, 52 | 0.083% | 10,637 |
| burst with a lost machine, 36 s | 154, 633 | 87, 505 | 37, 105 | 152, 711 | 12, 75 | 0.176% | 10,965 |
| repair, 96 s | 73, 281 | 73, 159 | 35, 83 | 103, 263 | 10, 49 | 0.001% | 1,303 |
| purge, 105 s | 65, 259 | 52, 163 | 36, 111 | 78, 258 | 10, 41 | 0 | 0 |
| with a crash, 36 s | 57, 192 | 55, 192 | 32, 74 | 87, 323 | 10, 41 | 0 | 0 |
| with a slow machine, 30 s | 84, 351 | 67, 316 | 30, 72 | 126, 871 | 10, 50 | 0 | 0 |
| with a silent zone, 54 s | 146, 2,400 | 77, 263 | 32, 78 | 117, 385 | 13, 69 | 0.173% | 0 |
| with its return, 69 s | 97, 1,226 | 67, 259 | 44, 114 | 107, 388 | 13, 70 | 0 | 1,185 |
| **all, 516 s** | 89, 1,095 | 64, **303** | | 97, 459 | 11, 56 | 0.057% | **24,090** |

**It does not count**, for its search p99, and because 0.74% of the searches and 1.1% of the sorted queries were refused, nearly all in the burst. Nothing collapsed.
There was no violation and no unresolved write, and the lag stayed under 4.4 s. Recall under load was at least 0.995 in each class.
I stopped the drivers before the recall at rest and the read-back, to save machine time, and `verify` did not run.

In the purge, an unfiltered search over HTTP took 77 ms at the median. Of that, 16 ms lay between client and node, 20 ms were the slowest node's scan (the median node's took 3.9), and 14 ms its slowest read of records.

### Beyond the job

| load, for 12 s after the run, beside the job's other requests | search p50, p99 | searches unserved | busy cores, of 480 |
|---|---|---|---|
| 5,000 searches a second | 57, 181 | 0 | 198 |
| 10,000 | 194, 1,102 | 29% | 231 |

No write was refused in either. So no rate has counted, and the limit of these machines is about 7,000 searches a second.
With 364 closed-loop callers and no writes, a search of the mix took 24.1 ms of CPU time at 7,489 a second, and a sorted query 14.7 ms at 7,181. In run 1 they took 21.7 ms at 4,720, and 10.4 ms at 4,545.

Before the load, the machines held 500,000 listings for each node, first as ten clusters of 6 and then as one of 60. For `marketplace`, the ten took 235,000 to 365,000 changes a second at 84-107 µs each, and 2,804,000 together.
The one took 1,518,000 at 108 µs. **That is 54%, against a target of 80%**, and 65% of ten times the slowest. The CPU time per change is now nearly equal, so the rest is the wait for the slowest shard.
The figure for `churn` is missing, because my script's timeout ended that phase.

## Run 3: before the release (7b463c64)

Writes now yield to reads, and several rules for slow nodes and outages are new. All were tuned on processes of one machine.
At full size, do they lower the burst's refusals, and what do they cost? Does the cluster serve again by itself after all machines lose power at peak traffic?

These were 70 further machines of that kind, and none was left out. Their hosts withheld 18% in the burst, and seven machines also waited for their disks for over a fifth of the time.

**This run is much worse than run 2, and it found a regression.** In the load, [H1070](bugs/H1070-bulk-load-replaces-slower-nodes.md) had five slower machines replaced for good, and a sixth in the burst.
So the job began on 58 nodes without a spare. Zone 1 had 18 nodes for 20 copysets, and the shards of two copysets were split and scattered over it.
H1070 is fixed, but no machines were left for a further run at this size. **The release's figures at full size are therefore unknown**, and this run cannot separate H1070 from the other changes or from its machines.

### Phases

| phase | limit, as in run 1 | half of the machines | 90% | last | why the last were last |
|---|---|---|---|---|---|
| load | about 65 s | 526 s | 644 s | 752 s | A slower machine, which lost 43% of its time. Another, with a slow disk too, was still 700 s behind in the burst. |
| repair of the lost machine | 80 s with a spare | | | not comparable | There was no spare. Its shards were split among its zone, beside the moves of the sixth slow node. |
| purge of 32,000,000 | 3 s, or 20 s at the measured cost | 349 s | 361 s | over 361 s | Waiting for others. Four of the seven jobs ran in about 175 s. The fifth yielded to the writes from the zone's loss until the traffic ended, and the rest then took 25 s. |
| return of the zone | not counted | 25 s | 35 s | 71 s | A slower machine, which lost 45% of its time |

A create took 337 µs of CPU time, against 323 in run 2.

### What the machines did

| phase | node | node, in the kernel | tunnel and others | withheld by the host | idle, disk pending | idle | packets sent/s | disk reads/s |
|---|---|---|---|---|---|---|---|---|
| load | 32, 43 | 4, 8 | 2, 5 | 12, 43 | 1, 2 | 49, 83 | 8,670, 21,772 | 92, 415 |
| steady | 24, 46 | 7, 10 | 6, 15 | 23, 53 | 7, 55 | 32, 89 | 19,548, 59,974 | 3,658, 8,717 |
| burst | 30, 51 | 8, 13 | 6, 17 | 18, 60 | 7, 48 | 31, 96 | 19,552, 74,699 | 2,848, 6,887 |
| repair | 29, 50 | 7, 11 | 7, 16 | 14, 50 | 4, 26 | 40, 98 | 18,846, 81,932 | 1,450, 3,081 |
| purge | 32, 52 | 7, 11 | 7, 15 | 13, 47 | 3, 35 | 39, 96 | 18,749, 58,865 | 1,273, 2,773 |
| silent zone | 21, 60 | 4, 11 | 6, 13 | 8, 53 | 3, 41 | 58, 99 | 14,590, 49,056 | 650, 1,995 |
| its return | 29, 56 | 7, 12 | 7, 12 | 14, 54 | 4, 39 | 40, 97 | 17,830, 54,260 | 1,261, 2,542 |

The means include the five replaced machines, which were idle.

### Requests

| period | write | search | the floor | sorted query | key read | writes refused | reads unserved |
|---|---|---|---|---|---|---|---|
| steady, 24 s | 571, 2,247 | 202, 1,103 | 74, 162 | 312, 1,624 | 23, 528 | 6.5% | 6,349 |
| burst, 36 s | 568, 2,015 | 127, 1,587 | 45, 115 | 229, 1,961 | 15, 86 | 6.6% | 67,723 |
| burst with a lost machine, 36 s | 566, 4,497 | 145, 1,150 | 54, 129 | 277, 2,910 | 14, 77 | 3.1% | 109,969 |
| repair, 96 s | 87, 885 | 68, 338 | 36, 98 | 106, 517 | 10, 62 | 0.03% | 6,272 |
| purge, 133 s | 77, 404 | 69, 248 | 39, 101 | 114, 448 | 11, 54 | 0 | 176 |
| with a crash, 36 s | 100, 777 | 72, 438 | 54, 138 | 118, 1,212 | 12, 73 | 0.005% | 5,748 |
| with a slow machine, 30 s | 87, 564 | 53, 165 | 31, 77 | 90, 300 | 9, 41 | 0.11% | 0 |
| with a silent zone, 54 s | 1,722, 7,664 | 192, 3,052 | 31, 138 | 568, 4,395 | 15, 120 | 8.2% | 189,181 |
| with its return, 90 s | 285, 13,959 | 99, 2,994 | 48, 134 | 199, 1,809 | 11, 86 | 3.2% | 106,888 |
| **all, 546 s** | 490, 6,967 | 82, **1,145** | | 133, 1,666 | 12, 82 | **2.9%** | **492,306** |

**It does not count.** It refused 15% of the searches and 23% of the sorted queries. There was no violation and no unresolved write, the lag stayed under 4.4 s, and recall was at least 0.988 under load and 0.995 at rest.
The tombstones had not returned to 0 within the 15 s that the run waited. Alone, and while replicas still moved, a search of the mix took 41 ms of CPU time, and a sorted query 30 ms.

**One node caused most of the burst's refusals.** Its copyset had lost one member to H1070, and the other was slow. So it led nine shards, sent 75,000 packets a second,
and refused 62% of all refused write calls. Nearly half of those were for `read_delay`, which did not keep its queries served. In the silent zone, the busiest nodes were of the two scattered copysets and of zone 1.

### The power loss of all machines

The same cluster then got the burst again, and all 63 machines lost power 15 s into it. They started 2 to 5 s later, without their page caches and run directories. One node was still lost, and replicas were still moving.
The data was on a disk whose unsynced writes survive that fault, because the one that loses them holds only 8 GiB.

| after the start | |
|---|---|
| Half of the nodes were ready. | 38 s |
| The slowest needed node had opened its storage. | 52 s |
| 90% of the nodes were ready. | 56 s |
| Searches and whole batches of writes succeeded again, without any command. | about 57 s |

Of the key reads that were sent from 27 to 42 s after the start, 82% were served. No write was unresolved, and 2,159,435 ids, or 0.5%, were read back as expected. `verify` could not finish, because a replica was still being built.
Two nodes advised `resume` without the node that was really lost, and none without a running one.

## Twelve machines: 768 dimensions, results pages, and lost writes

No run of this release on separate machines has had large embeddings or text, or lost unsynced writes, and the Raft log has changed since the last that did.
How many whole pages do twelve machines serve beside the writes? Is every acknowledged write there after a zone, and then every machine, has lost power in a burst?

Twelve nodes of 088d0b9b, on machines of 4 vCPUs in three zones, held 4,000,000 listings of 768 dimensions in `float16` with text, which filled half of the disks that can lose power. The load took 105 s.
They got 12,000 changes of the mix `pages` and 1,250 key reads a second, with Zipf-distributed keys and sellers. Each row is one run of 12 s.

| pages a second | page p50, p99 in ms | pages refused | write p99 in ms |
|---|---|---|---|
| 250 | 16, 53 | 0 | 96 |
| 500 | 47, 174 | 0 | 180 |
| 1,000 | 36, 167 | 0 | 120 |
| 2,000 | 107, 1,521 | 54% | 223 |

So the limit is near 1,000 pages a second, and twice that load still got 918 served and no write refused.

In a burst of three times the writes, a zone then lost power for about 20 s, and later all machines did. Half were ready 4 s after their start, and the last after 10 s. Afterwards one machine had 50 disk operations a second and 100 ms of delay for 15 s.
That raised write p99 from about 90 to 878 ms, and left search p99 under 60 ms. The run refused 7% of the writes, all in the burst, some for `read_delay` before any fault.
**There was no violation and no unresolved write. All 4,188,366 ids were read back as expected, `verify` passed, and recall was at least 0.99.**

## What stands in the way

| gap | the measurement that shows it | what would close it |
|---|---|---|
| Every request waits for the weakest copyset, which has an equal share of the keys. | At 10,000 searches a second, 29% were refused while the nodes used under half of the cores. The slowest scan takes five times the median one. | Shares that follow the machines' speeds, which changed within minutes here; or less CPU time per scan |
| A scan costs about 1.2 ms at 20,000,000 rows, and a sorted one 0.7 ms, mostly outside the index. | 24.1 and 14.7 ms over 20 nodes. On 30 nodes of 3,000,000, search p50 is within 1.2x of the floor, and here it is 1.4 to 2.4x. | Fewer barrier packets, and fewer attached records that miss the page cache |
| A sorted query passes its barrier before its scan, and waits for the whole apply queue. | Its p50 is 1.4 to 1.9 times a search's. | A barrier beside the scan, as searches have |
| The machines' own floor | Its p99 was 70 to 115 ms in most windows, so the limit of 150 ms leaves the product 1.3 to 2 times the bare messages. The physical limit of 7 ms is a fifth of the floor's p50. | Dedicated cores |
| The same copyset decides whether the job counts, and its luck differs between runs. | Runs 2 and 3 refused 0.9% and 19% of the queries, while the mean machine was a third idle in both. | The same |
| The builder's chunks wait for their slowest worker. | In the load, the nodes were 40% idle while half of the writes were refused. | [One loop per batch](text-beside-the-graph.md) |
| A purge job advances at the pace of its slowest shard, and jobs do not overlap. | 295 s, with every machine done within 24 s of the others | Jobs that overlap |

Not tried on 60 machines: 768 dimensions, text and results pages, hot keys, near-duplicates, and the loss of unsynced writes. [hard-traffic.md](hard-traffic.md) has some of those as processes of one machine.
