# Keeping a batch together

## Problem

With [batches](query-batching.md), an unfiltered search still took 10.5 ms of CPU on 60 full nodes, of which the index had 5. The target is 6.

A batch needs 160 packets: 40 for the scans of 20 nodes, 80 for their barriers and 40 for the reads. For 20 searches that is 9 socket writes
each, with the response. The nodes made 33. The reads of a batch left in several packets, late searches formed a second batch, hedges
went alone, and barriers were taken more than once. Each of a search's 30 calls also had a goroutine, a context and a timer.

## Method

60 nodes with 200,000 records each, on eight 8-core AMD EPYC VMs, over a user-space tunnel. One driver runs 384 closed-loop callers for 3 s
per figure. One build switched between the variants. Equal runs differ by 3% for searches and by 10% for queries. Cells are single runs unless they have a range.

| each row adds to the one above | ms per unfiltered search | per sorted query | `write` calls per search |
|---|---|---|---|
| before | 7.2 | no valid run | 33 |
| one goroutine per fan-out, one cover computed per request, reads wait for each other, and a batch outlasts its turn | 5.8 | 5.4 | 19 |
| on other VMs: hedges at ln n times the median, and fewer spare reads | 5.2-5.3 | 5.1-5.2 | 15-16 |
| barriers only when candidates are read | 4.9 | 4.9 | 12 |
| on other VMs, with a narrower beam in the index | 4.0-4.2 | 4.5-4.7 | about 8 |

The index had about 2 ms of the first four rows. The rest is a flat profile of cache misses: a remote call costs 20 to 30 µs in each of the two processes.

| alone | effect on a search | outcome |
|---|---|---|
| reads wait for each other, and a batch outlasts its turn by 2 ms | 5.5 to 5.2 ms; a query 5.6 to 4.5 | kept |
| no early hedges at all | 5.8 to 5.3 ms | Not kept: they bound the latency when a machine stalls. At ln n times the median, they cost 0.2 ms. |
| barriers only at the read | 5.2-5.3 to 4.9 ms, in two sets of VMs | kept for a node with under a quarter of the keys |
| spare candidates only if they are near ties | 5.2 to 4.8 ms, and on other VMs no gain | kept, because it removes a condition and each spare can be a disk read |
| a fan-out wakes only at half and at all of its responses | none | removed in 79e608e |
| a packet's calls share two goroutines, which double every 2 ms | none | removed in 79e608e |
| responses wait 16 ms for each other instead of 4 | 3% | not kept: one long scan would delay its whole packet |
| turns of 8 ms, or batches of 10 ms | 4% and 1% | not kept |
| telling each index its expected share of the results | not measured | Removed in 51b5b96. A traversal's cost follows its beam's margin, and not the result count. |
| a distance bound from the coordinator's own scan | rejected on paper | One node's kth distance is no tighter than the bound that every other node finds by itself. |

A wrong guess: `perf` gave Go's monitor thread 9%, so its timer slack was raised to 500 µs. That changed nothing.
Probably the profiler itself makes each context switch expensive in a VM. The two removed mechanisms aimed at the same part of the profile.

## 200 nodes

200 processes of 2 processors on the same VMs, with 9,000 records of 768 dimensions each, and 192 callers.

| grows with the node count | finding |
|---|---|
| connections | One node had 438 descriptors, 4.5 MB of read buffers and a peak RSS of 145 MiB. |
| covers | A node's turn comes after its covers have expired, so each batch computed 16, under the batcher's mutex. It now computes one. |
| turns | They were at most 4 ms. At 12 ms a sorted query takes 17-18 ms of CPU instead of 22-23, in two pairs. A search takes 32-36 ms with either. |
| the query's embedding | It is 200 KB per search over 67 nodes. Decoding requests and responses took 4% of the CPU time. Not changed. |
| probes | Every coordinator probes each suspect twice a second, which took 2% while many nodes called themselves slow. Not changed. |

## Small writes

A batch of 1,000 gives each of 60 leaders 17 changes. With `price-edit` at 50,000/s on three nodes, such calls cost 105 µs per change, and calls of 167
cost 49. About 40 µs of the difference followed the number of log entries: syncs, Raft frames, commits and wake-ups. gRPC had 12, and saved results 3.

So a shard with at most a sixteenth of the keys now waits 4 ms after an entry of three commands, and 8 ms after one of five, instead of 2.
Six 4-core VMs with that rule forced on, `marketplace` in batches of 100, alternating runs:

| | 2 ms | up to 8 ms |
|---|---|---|
| CPU per change at 90,000/s, three runs | 137-141 µs | 128-129 µs |
| write p50 and p99 there | 19-23 and 44 ms | 19-22 and 36-67 ms |
| closed loop, four runs | 163,000-176,000/s | 175,000-178,000/s |

Batches of 1,000 reached 189,000-216,000/s. The gain is small at saturation, where entries grow by themselves, and there was none with 60 nodes on 64 cores.
Small clusters keep 2 ms, because a few closed-loop writers of single records would lose most of their rate.

## One node

At 5,000,000 x 768 on 8 idle cores with AVX2, the index has 70% of a search of the mix, the base reads 13%, and gRPC and the coordinator the rest.
Only 7.1 cores were busy, because a scan slot is idle while its next reader is woken. With seven slots instead of six, the node
did 8,790-9,060 searches a second instead of 7,350-8,260, in three alternating runs.
