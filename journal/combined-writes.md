# Combining the calls of concurrent writes

## Problem

Write capacity per node on 60 machines was 46% (`marketplace`) and 63% (`churn`) of that on 6 ([sixty-machines.md](sixty-machines.md)). A batch of 1,000 gives each of 60 leaders a call of 17 changes.
At 1,082,000 changes a second, the nodes used 147 of their 480 cores, and each of the 7 drivers made 9,300 calls a second through a user-space tunnel. So the calls cost the drivers more than the nodes.
A call costs as much as 19 operations in the client, and a request, a response and their wake-ups in the node.

## Design

A write's request for one leader is a *part*. The parts of concurrent writes share a call, and each keeps its idempotency key, its deadline, its results and its retries.
The package `combining` decides when. The Go client uses it with `WriteRequest.parts`, and a coordinator with the peer call, which already carried several commands.

| when a part waits | outcome |
|---|---|
| While a call to the leader is in flight | Rejected on paper. It adds half a call's latency to moderate loads, halves the rate of a few closed-loop writers, and lets one held call block the rest. |
| For a fixed interval | Rejected. An interval that combines at saturation is several times the latency of an idle cluster. [Sends at multiples of 8 ms](query-batching.md#write-capacity) had gained 8%. |
| Until an eighth of the writes in progress have a part waiting | Rejected on paper. All writes can wait in different queues, so it needs a timer anyway. |
| **Until an eighth of the latest write's latency has passed since the previous call, at most 32 ms** | Chosen. By Little's law, a call then has an eighth of the writes in progress, and the wait adds at most an eighth to the latency. Eight writes or fewer never wait. |

The latency is that of the whole write, which waits for its slowest leader. So the calls to the fast leaders become as rare as they can be for free.
At the job's rate, a driver's batches are 19 to 58 ms apart, and rarely wait.

A call has one response, so only parts with the same shards share one. An unavailable shard then delays no other.
Requests of only deletes stay apart, because nodes refuse them last, and so do those that a leader paces ([R924](bugs/R924-combined-writes-wait-for-bulk-deletes.md)). Elastic writes, retries, requests of 128 operations or 64 KiB, and calls with metadata go alone.

A node of release 0.4.0 ignores unknown fields, and would apply the parts without their keys. So the client waits for the trailer `lagbound-write-parts`.
Releases 0.5.0 and 0.6.0 refuse the field. After any final failure of a whole call, each part is sent again alone, and its queue stops combining for 10 s.
A call states the earliest start and the earliest log deadline of its parts, so the bounds on a write's age hold for each.

With one node of this release and two of 0.6.0, the new node got 833 calls and each other one 7,585, of which it refused 2. Every id was read back.

A leader used to propose an entry after the first command of a call. It now admits all of them first.

## Measurements

All ran on AMD EPYC VMs as local processes, in a closed loop with every answer checked. CPU times are µs per change.

**The client's combining alone.** Six nodes and a driver shared 12 cores, with data on tmpfs. The driver had 64 batches of 100 changes of `marketplace` in flight, so a part had 17. The drivers alternated, for 5 s each.

| | changes/s | nodes' CPU | driver's CPU | TCP segments per change | p99, ms |
|---|---|---|---|---|---|
| before | 146,000; 141,000; 141,000 | 65, 68, 67 | 15.6, 15.5, 15.3 | 0.16 | 90, 90, 97 |
| combined | 180,000; 151,000; 163,000 | 54, 64, 59 | 9.8, 11.5, 10.9 | 0.08 | 66, 86, 70 |
| batches of 1,000, one run | 175,000 | 56 | 11.6 | 0.07 | |

So parts of 17 now cost about what calls of 167 do. In a profile of 18 nodes, gRPC and the coordinator had 7% of the nodes' time, Raft, its log and the peer connections 6%, and the lookups of saved results 2%.

**The coordinator's combining alone.** Twelve nodes shared 12 cores with a driver that sent everything to three of them. Two clusters alternated, for 4 s each. The third pair was cut short.

| load | | changes/s | nodes' CPU | TCP segments per change |
|---|---|---|---|---|
| 96 batches of 200 | before | 145,000; 125,000 | 73, 83 | 0.34, 0.36 |
| | combined | 156,000; 157,000 | 67, 68 | 0.20, 0.20 |
| 384 single writes | before | 21,400; 15,600 | 410, 544 | 4.9, 5.3 |
| | combined | 17,400; 20,300 | 496, 433 | 5.0, 4.8 |

Single writes show no difference. Six nodes on four busy cores, with batches of 100, saved a third of the segments and no CPU time: 79 and 70 µs before, and 83 and 80 after.
Behind a balancer over all 60 nodes, a coordinator has too few concurrent writes to combine any.

**The encoder alone.** Sizing and marshaling by reflection took a quarter of the driver's time. The client now encodes the frequent members itself, and allocates a write's groups together.
`BenchmarkWrite/1000`, which includes a trivial server, went from 4.7 to 2.8 ms in one pair.

**Sixty nodes.** They shared 26 cores and one disk, as ten clusters of 6 and as one of 60, with 20,000 records each. The drivers had 6 other cores, and two batches of 1,000 in flight per node.
The builds alternated: ad30df81, and the same with the client's combining and encoder. The host withheld a tenth of the CPU time from the first pair.

| mix | build | 10 x 6, thousands/s | 1 x 60 | ratio | nodes' CPU at 60 | drivers' CPU at 60 |
|---|---|---|---|---|---|---|
| `marketplace` | before | 210, 379, 289 | 215, 239, 226 | 102%, 63%, 78% | 120, 107, 112 | 22, 20, 21 |
| | after | 209, 320, 327 | 226, 249, 252 | 108%, 78%, 77% | 112, 100, 99 | 15, 14, 13 |
| `churn` | before | 138, 173, 185 | 79, 132, 124 | 57%, 76%, 67% | 297, 211, 225 | 44, 32, 35 |
| | after | 128, 153, 157 | 91, 123, 129 | 71%, 80%, 82% | 290, 217, 220 | 38, 26, 25 |

`marketplace` on 60 nodes gained 4 to 11%, and its drivers need a third less. `churn` on 60 gained nothing certain: its ratio rose mostly because the small clusters were 7 to 15% slower in all three pairs.
Their calls have 167 changes and are never combined, and one cluster of six on 12 idle cores did not show it: 94,000 to 103,000 a second after, and 93,000 to 96,000 before, in three runs each.
Both builds refused a fifth to a third of `churn` on 60 nodes.
These drivers sent only 80 batches a second each, so the limit of 32 ms allowed three parts in a call. A driver of the real cluster sends 150 to 330.

## What remains

- Every shard gets an equal share of each batch, so the slowest copyset sets the rate. On the machines of the earlier run, ten times the slowest small cluster was only 72% and 57% of their sum.
- At the job's rate on 60 machines, a batch took 88 ms at the median and 220 ms at p99. A key read took 17 and 70 ms, and the bare messages of a search 44 to 52 and 114 to 210.
  A batch waits for the slowest of 60 leaders, whose hosts withheld up to half of their time. The proposer's own waits are at most 8 ms of that, and I left them.
- A leader applies only what its own disk has, so one slow sync among 60 delays the batch although both followers have it. Changing that would break the rule that an apply waits for its log write.

## The stall at the start of a run

The earlier runs had requests of up to 14 s in their first 20 s. The samples of a run of ad30df81 show three causes, of which two are the driver's.

| cause | evidence | change |
|---|---|---|
| The driver's heap doubled | Its model of 57,000,000 listings takes 1.4 GB, so the first 20 s touched as much new memory. The drivers mostly spent 1.2 to 2.0 cores in the kernel then, and 0.8 to 1.3 later at three times the write rate. | `bench` lets garbage reach only 256 MiB. In the next run they spent 0.8 to 1.3 cores from the start. That is one run, with other changes too. |
| The measured client had no routes | By reading: it made its first call when the measurement began, so the first requests went to three nodes. In a closed loop those were all batches in flight. | `bench` makes one read before its phases, as an application has before its peak. This was not measured by itself. |
| Slow machines are found only under load | In that next run, writes still took up to 4.6 s in the first 5 s, while leaderships left the slow machines, and 0.1 to 0.2 s from the tenth second on. | None here. |

A wrong guess: that the connections to 60 nodes, or the first write that each node refuses for a clock reading, were the cause. Eighteen nodes behind a delaying tunnel had no stall from a cold client.
