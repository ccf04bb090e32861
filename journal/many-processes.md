# 60 and 200 nodes as processes of one machine

## Problem

No run on 60 machines had counted, write capacity per node there was 70-80% of that on 6, and a minute of such a cluster costs nine core-hours.
`scripts/fleet` therefore runs the same schedule on machines or as local processes. This entry has what the processes showed.
Unless stated, they shared 8 vCPUs of an AMD EPYC (AVX2) with their driver, on a machine whose other cores were busy. Each figure is from one run.

## The cost of a request

`scripts/fleet ... local start load costs`, with 500 listings of 64 dimensions per node, so the index costs almost nothing. The rates were so low that few requests
shared a packet, a log entry or a wake-up: 1,000 batched changes, 200 single changes, 1,000 key reads, or 20 searches or queries a second. These are upper bounds.
Cells have the CPU time of all nodes in ms, and the TCP segments with data between nodes, both without those of an idle cluster.

| | 6 nodes | 60 nodes | 200 nodes |
|---|---|---|---|
| an idle node, per second | 19.0, 72 | 14.5, 61 | 13.4, 64 |
| a change in a batch of 1,000 | 0.24, 0.2 | 0.71, 1.5 | 2.7, 5.9 |
| a single change | 5.0, 6.7 | 8.6, 17 | 15, 24 |
| a key read | 1.0, 3.8 | 1.0, 4.7 | 1.4, 4.6 |
| a search | 3.8, 12 | 20, 112 | 79, 343 |
| a sorted query | 4.0, 13 | 24, 162 | 104, 574 |

- The idle cost of a node, and that of a key read, do not depend on the cluster's size. The idle figures include a status request each second.
- A search takes 5 to 6 segments for each node that it asks, and a sorted query 6 to 9, at every size. So both are linear in the nodes, and nothing is quadratic.
- A single change goes to one shard at every size. Its cost probably rises because each shard gets fewer of them, so each one ends an idle period of three nodes.
- A batch costs one call and one log entry for each shard, about 12 ms and 25 to 30 segments when nothing is shared. Under load the calls of many batches share an entry.

## Two kinds of polling were quadratic

**Slow writes.** A call to a leader that took over 200 ms made its coordinator ask the shard's replicas for their reports every 50 ms, in order to notice an election.
At saturation every call takes that long, and every coordinator has a call at every leader. So each node answered 20 reports a second for each other node: 1,200 among 60, and 120 among 6.
The earlier capacity run on 60 machines was in that state, since 480,000 changes in flight at 1,381,000 a second take 350 ms.

A coordinator now polls only while the leader has answered neither a write nor a probe for 200 ms. A dead leader is polled as before. A leader that is cut off from its followers but still answers
probes is noticed up to 200 ms later. Its gain in throughput was [not measurable](#write-capacity-per-node). In the unit test, a call of 800 ms causes no request instead of 16 while other calls complete, and 6 while none does.
A call that blocks until the term changes would need no polling at all, but it is a new peer message, which the previous release would not answer.

**Suspects.** A node probed each suspect every 500 ms. With 200 processes, a moment without CPU time made each node suspect all others. The 80,000 probes a second then took all processors, so no probe
arrived in time, and the cluster had not recovered when I stopped it after four minutes. Goroutine dumps showed up to 900 `GetReport` calls in one node. A node now sends at most 40 such probes a second,
which changes nothing up to 20 suspects. On real machines the old rate would have cost about 5% of a core (computed), so this matters only where processors are very scarce.

## Write capacity per node

Sixty processes with `GOMAXPROCS=1` shared 24 cores of an otherwise idle 32-core machine, once as ten clusters of 6 and once as one of 60. So the processors, the disk and each node's share of them were equal.
Each node had 18,000 records of 64 dimensions, and one batch of 1,000 in flight for 8 s. The builds alternated. Cells have thousands of changes a second and µs of CPU time per change, for three runs.
The host withheld 172, 65 and 16 CPU seconds from the runs of 0.5.0, and 154, 15 and 250 from the others, so compare the ratios and not the builds.

| build | mix | 10 x 6 | 1 x 60 | ratio |
|---|---|---|---|---|
| 0.5.0 | `marketplace` | 215, 300, 324 at 100, 77, 71 | 165, 162, 215 at 124, 129, 103 | 77%, 54%, 66% |
| b64fd303 | `marketplace` | 240, 281, 265 at 89, 82, 85 | 190, 218, 147 at 114, 101, 134 | 79%, 77%, 56% |
| the same with the old polling | `marketplace` | | 194, 224, 159 at 112, 99, 128 | 81%, 80%, 60% |
| 0.5.0 | `churn` | 98, 118, 165 at 216, 188, 143 | 77, 89, 89 at 253, 239, 245 | 79%, 75%, 54% |
| b64fd303 | `churn` | 100, 139, 118 at 221, 169, 198 | 98, 119, 81 at 229, 191, 257 | 98%, 86%, 69% |
| the same with the old polling | `churn` | | 104, 110, 82 at 221, 207, 260 | 104%, 79%, 70% |

**The target of 90% is missed.** I expected the polling to be a large part, because reports were about 7% of an earlier profile. Its removal gained nothing here, at a median latency of 250 to 600 ms. It stays, since it bounds the work of an overload.
I also expected machines of unequal speed to explain the rest, but equal processes lose as much.

The loss is the fixed cost of a shard's part of a batch, which has 17 changes among 60 shards and 167 among 6. In the quiet run a change costs 19 to 22 µs more, or about 380 µs for each call.
By reading, that pays for a request and a response with their wake-ups, a command with its idempotency key on three replicas, and a share of more entries, syncs and builder turns.
In profiles of a tenth of a core per node, the builder had 32% of the time among 6 nodes and 20% among 60, and socket writes had 3% and 5%.

| option | finding |
|---|---|
| Longer intervals between entries | Small shards already wait up to 8 ms. The calls remain. |
| Batches for one shard, formed by the writer | The load does that. Its ratio was 99%, 110% and 89% in these runs. A bulk writer can do the same, and a client with few changes at a time cannot. |
| Turns among coordinators, as for searches | Not built. At 120 batches a second, a turn of 4 ms holds half a batch. It would help only at saturation, and add latency everywhere. |
| One leader for all shards of a copyset | Not built. It needs a third of the calls, but gives a third of the nodes all of the leaders' work. |

At the job's 120,000 changes a second, 7,200 such calls take about 3 of the cluster's 1,920 cores (computed).

## The events

| nodes | load | result |
|---|---|---|
| 12 and 3 spares, two drivers | 1,000 changes, 50 searches and 50 queries a second | The whole schedule, five times as fast. The run counts: nothing refused, search p99 23 ms. The silent loss of a node or zone delayed writes by up to 1.2 s, and searches by 0.6 s. |
| 60 | 2,000 changes, 30 searches and 20 queries a second | A 3x burst, a purge, and a zone killed for 25 s. No violation, nothing refused, recall 1.0, lag up to 457 ms. It does not count: the burst saturated the 8 cores, so search p99 was 794 ms. |
| 200, before the second fix | 500 changes a second, and the 1,200 that `bench --kill` adds | The killed zone caused an outage of 100 s. No violation. |
| 198 and 3 spares, before the second fix | 166 changes a second, two drivers, and a sampler of the machine for each node | The collapse above, from the first seconds. |
| 198 and 3 spares, after it | 100 changes and 4 searches a second, one driver, no samplers | Nothing was refused through the burst, the lost node, the purge, the crash, the slow machine and the lost zone. When 67 processes then started at once on the same 8 cores, service stopped for 46 s, and returned by itself. No violation, and `verify` passed. It does not count. |

The last two rows differ in load as well, so they do not measure that fix by itself. A node of those runs has 0.04 cores, of which idling takes a third.

That stop was most likely a lack of processors. A start takes about 0.6 s of CPU time, and the idle cluster had left little. When 50 of 150 processes on 6 cores restarted,
they were ready after 4.7 s, nothing was refused, and write p99 was 5.4 s meanwhile. With the returning zone on 3 other cores, 0.4% of one window's writes were refused, and latency was normal
after 15 s. Neither run, one each on a busy machine, had an overload that sustained itself.

## Changes to the driver

`bench` hedged reads only in runs with its own faults, so a run with `--period` was harsher than any client with the default settings. It now hedges in both. The conditions are unchanged.
The script allows 8,192 requests of each type in flight instead of 1,024, because one driver schedules 1,786 key reads a second, and a silent machine takes about a second to notice.

A lost machine or zone is SIGSTOP, because SIGKILL closes connections, which a power loss does not. The kernel of a stopped process still acknowledges packets, so only the nodes' own timeouts notice it.

## What only many machines can answer

1. **Do the tails of real links and separate disks let a run count?** A search waits for the slowest of 20 machines, and a batch for the slowest of 60. Here all processes share one scheduler, one disk and no network,
   and have a twentieth of the load that the job gives a node.
2. **Does recovery at full size stay within the spare capacity?** A spare must receive 20,000,000 records and their index, and a returning zone must load 20 such indexes and catch up, beside the traffic. Here each takes under a second.
3. **How much write capacity is lost to machines of unequal speed?** Every shard gets an equal share of the writes, so the slowest copyset sets the rate. Ten clusters of 6 and one of 60 on the same machines separate that from the fan-out.
