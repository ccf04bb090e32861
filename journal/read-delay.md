# Limiting writes by the delay of reads

## Problem

In a write burst, search p99 rose 5.5 to 9 times. On 60 full nodes, a purge made 14% of the sorted queries fail.
The guess was that saturated nodes queue reads in the Go scheduler.

Unless stated, figures are from three 4-core AMD EPYC virtual machines over a tunnel, with 200,000 x 64 and `marketplace`. One of them was
slower than the others, and their closed-loop capacity drifted between 67,000 and 81,000 changes/s. A burst is 15 s at 3x, from 44,000 to 56,000/s.
Each figure is one run, so only large differences mean much.

## Where a search waited

Timers around each stage, as p99 in ms on the three nodes:

| | search | scan | read index round | barrier | one batch of apply | runnable goroutine | collections a second |
|---|---|---|---|---|---|---|---|
| before | 25-64 | 3-11 | 11-14 | 21-49 | 5-17 | 2-4 | 2 |
| burst | 208-339 | 8-24 | 28-32 | 142-263 | 34-178 | 7-17 | 6-11 |

So the scheduler was only the trigger. A search waits for its barrier, and that for apply. While the window of index lag was empty,
leaders admitted 400 ms of apply at once. Those requests filled the heap, collections ran back to back, and in a trace, which adds to the heap, the three
appliers were blocked in the collector for 2.3 s of 6. The node that suffered most was the slowest, as a follower, which no leader observed.

## Options

| option | search p99 before, during | goodput | verdict |
|---|---|---|---|
| At most 15 ms of apply pending at the leader | 84, 116 | 69,000 | It refused 0.8% before the burst. |
| Entries of at most 2 ms of apply, and 60 ms pending | 79, 210 | 58,700 | The slow follower still fell behind. |
| Pacing by the window alone | 53, 289 | 45,200 | With the next row's yields. |
| Read delay limit, and a builder that yields up to 8/9 of its time | 62, 102 | 51,200 | Lag rose to 1.9 s. Not kept. |
| Read delay limit, in proportion to the headroom | 44, 253 | 66,500 | It oscillated every 3 s: the delay is 1-3 ms until saturation, and then 70. |
| The same, rising slowly, with a target of 10 ms | 36, 120; 47, 138; 30, 106 | 56,100-67,900 | No measurable cost in a closed loop. |
| and a hedge of the barrier after 20 ms | 52, 161; 60, 96 | 62,900-77,900 | No clear gain. |
| A target of 6 ms (be5dd11) | 47, 73; 50, 93 | 49,300-54,900 | A closed loop lost 15-22%, since each stall cut the rate for seconds. |
| and entries of at most 2 ms | 50, 83; 60, 73 | 48,500-50,900 | Within the noise. |
| and a wait of 30 ms instead of 100 | 69, 89; 60, 77 | 48,200-58,700 | One run refused 2% before the burst. |
| 6 ms, with a cut that ends with the delay (c8929d6) | 52, 85; 42, 73 | 49,800-54,600 | A closed loop reached 69,200-72,900/s, against 76,200. |

The limit still cost a quarter of the capacity at 768 dimensions on 8 cores (40,000/s against 55,200),
where disk flushes stall apply beside idle processors. A node now reports no more than its scheduler's p99 wait.

## Only in an overload

Those versions were always in force, slightly above the admitted rate. That is how they met 2x with small records: a burst never got in.
A 10x burst of 4 KB records still had a p99 of 111-245 ms.

But they also refused bursts that fit. On six 8-core nodes of 20,000,000 records, 8-41% of a 3x burst was refused, which without the limit
passed whole at a search p99 of 69 ms. The bound by the scheduler's wait left 2%. Beforehand, neither the delay nor the drain rate tells such a burst from an overload.

| the limit applies | result |
|---|---|
| from when half of the window or of the apply backlog is used, while it refuses writes | Its own refusals could keep it in force after a burst. |
| the same, while it refuses over 30% | One shard stayed at its floor for 90 s, since the node's other shards were not limited, and kept the delay high. |
| **and while writes arrive faster than the drain rate** | No such period in three runs. |

That gives up the target of 2x: in twelve runs, search p99 rose 2.0 to 9.7 times, to 121-331 ms. A burst's first seconds are unprotected,
and later peaks may be the limit lapsing.

Earlier builds had 97-346 ms on other machines, so this form was compared with pacing alone: f2ef9b3, with and without that limit, alternately.
The three 4-core machines took 97,500 changes/s in a closed loop of 8 s. Each run had 8 s at 68,000/s, and then 30 s at 3x. Cells have one value per run.

| | with the limit | pacing alone |
|---|---|---|
| search p99 before the burst | 146, 47, 55 ms | 56, 46, 50 ms |
| search p99 during it | 346, 372, 823 ms | 1,127, 1,260, 1,144 ms |
| search p50 | 26, 25, 35 ms | 121, 50, 70 ms |
| searches refused | 0.1%, 0, 0.7% | 1.8%, 3.0%, 0.6% |
| write p99 | 509, 763, 1,170 ms | 1,417, 1,677, 1,145 ms |
| highest lag | 0.6, 0.9, 1.3 s | 2.8, 2.1, 1.4 s |
| goodput | 50,500, 60,200, 57,400/s | 53,900, 54,600, 62,600/s |

The limit stays: its worst search p50, p99 and lag are below the best without it, and the goodput differs by less than the noise.
With it, p99 still rose up to 15 times here.

With 4 KB records, from 20,900/s and for 20 s, only the median gains. Search p50 was 34, 35 and 38 ms with the limit, against 48 and 49 in two runs without.
Search p99 was 215, 186 and 275 ms against 221 and 274, and the goodput was lower: 17,000-21,600/s against 21,900-24,000.

Not built: a window on the slowest follower's applied index, which would react within a round trip but needs a new Raft message, and a barrier that waits only for
entries with the keys that it reads.

## One pacer

The window's pace, the minority's floor and the catch-up rate were two token buckets that refused. They and the read delay are now four limits on one
rate, and a write waits up to 100 ms for its turn. Closed-loop writers then slow down instead of repeating their requests. On an idle 32-core machine,
with three 8-core nodes, 500,000 x 64, 32 writers of 250 and three alternating runs of 15 s:

| | 2f54f7d | be5dd11 |
|---|---|---|
| `marketplace`: changes/s, refused | 162,400-176,400, 11-25% | 181,000-193,900, 0 |
| CPU per change, search p99 | 103-111 µs, 60-87 ms | 88-90 µs, 31-40 ms |
| `churn`: changes/s, refused | 90,700-108,900, 43-45% | 111,800-117,200, 0.3-0.7% |
| CPU per change, search p99 | 178-197 µs, 33-40 ms | 165-173 µs, 25-26 ms |
| creates a second, and their p99 with retries | 62,500-72,400, 0.3-0.4 s | 59,100-64,300, 1.1-1.4 s |

The cost is the wait: write p99 under `churn` rose from 43-55 to 106-108 ms.

The Go client sheds writes as a node does. Without that, a 3x burst had twice the median write latency, and no higher search p99. Its purpose is
a burst that the network cannot carry, which was not measured without it.

## Purges and sorted queries

A sorted query merged unindexed changes only while a scan slot was free, and within a CPU share. On a busy node it therefore waited for the index,
and the waiting queries filled the coordinators. Both rules are deleted. To make the merge cheaper, small chunks are joined, and a signature has 48 bits
instead of 32. Those two changes were not measured by themselves.

A purge was guaranteed a batch every 100 ms, which on full nodes was its whole rate, so it never yielded. The guarantee is now 500 ms. Its share
starts at half of the drain rate instead of a quarter, and falls to 0 as reads wait for apply or for a scan slot on any replica.

## Read overload

Each node lost a hedge against another, became its own suspect, and sent its reads to the others. A node that answers other calls is
no longer a suspect: goodput at 18,000 offered searches a second rose from 6,980 to 9,850, in one pair of runs.

Queued scans that yield in the network poller (22e2a76) took write p99 from 91 to 61 ms, but goodput to 7,420. That was removed.

## Catch-up

A node that resumed from a pause found itself slow, with the cause `network`, because its catch-up filled its queues. Admission ignored it for 13 s, and
it served after 40 s. That verdict is now disregarded until the replica's deadline. After a pause of 20 s, that node
then served in 24.9 s, and the others in 21.9 and 22.9.

A replica that had built its index got only 5 s for its backlog, and held writes at the floor. Its build now counts like a silence.

The threshold of 15% is deleted: every replica above the floor of 5% gains. Below it, "a lagging replica always gains" contradicts
"a slow minority never blocks writes", and the second wins.

## Removal

The limit was [deleted](minority-limits.md#the-read-delay-limit) in b50599a8, once barriers no longer waited for the apply of other keys.

## Its return, by the processors of a majority

Without the limit, [a burst got up to 24% of the reads refused](hard-traffic.md#the-breaks). The old limit could not simply return: it followed the slowest replica's wait for apply,
began only when writes exceeded the drain rate, and refused steady writes at copysets that scans had saturated.

Three nodes of 20,000 x 768, each on one core of a shared AMD EPYC, got 1,500 searches, 1,500 sorted queries and 300 key reads a second, and 1,000 changes of `churn` that rose to 10,000 for 8 s.
Timers showed where those reads waited:

| signal | before the burst | in it | verdict |
|---|---|---|---|
| A batch of apply | 0.1 ms | mostly under 3 ms | The old signal does not see this burst. |
| The wait for a scan slot | 0 | 0.3 to 52 ms | Used. It is where nodes of many cores queue, but small nodes often show none. |
| A barrier | under 1 ms | 3 to 10 ms | It includes the network and the peers. |
| The mean wait of a runnable goroutine | 0.1 to 0.2 ms | 0.9 to 2 ms | Used, times 48. A read took 35 times as long or more. With 24, search p99 stayed at 400 ms and 1.5% were refused (one run). |

A node with stalls but idle processors also had means of 0.3 to 0.5 ms, and no figure from real machines was available. So that wait counts only as the use of the processors rises from 80% to all.

The limit follows the delay that a majority of the replicas reach, so one slow replica causes none. Its floors are half of the drain rate, and 1.1 times the earlier rate, which followers track too.
The rate first rose more slowly than it fell, and stalls of 200 ms then caused refusals in the simulation.

The builder got no rule of its own. A paused builder delays counts and strong queries, and smaller shares [had gained nothing](burst-latency.md#result).
The limit keeps the lag under a fifth of the bound, where the builder already yields: it stayed under 0.3 s, and reached 1 s without the limit.

Six alternating pairs, with every answer checked. The driver had one core and used most of it, which adds to the latencies and refusals of both builds.

| in the burst | 75ba8be5 | with the limit |
|---|---|---|
| searches refused | 13.8, 16.3, 16.8, 23.2, 15.2, 18.4% | 0, 1.0, 2.6, 0.07, 0.4, 0.05% |
| search p50, ms | 186 to 277 | 30 to 83 |
| search p99, ms | 712 to 873 | 188 to 442 |
| changes accepted a second | 9,262; 7,355; 7,699; 7,742; 7,924; 7,881 | 8,261; 4,713; 3,519; 5,423; 6,272; 5,461 |

**The price is about 30% of the burst's goodput, and some reads are still refused (R889).** A burst that fitted, of 8,000 changes beside 2,300 reads a second, was still admitted whole,
but its write p50 rose from 18 to 149 ms (one run each). A burst that does not fit beside its reads fails the main job either way, now by its refused writes.

Closed-loop writers beside the default reads lose nothing. Three nodes with `GOMAXPROCS=4` on 13 cores took 61,100 to 66,400 changes of `churn` a second against 61,100 to 68,600,
and 121,700 to 134,500 of `marketplace` against 124,400 to 133,100, in three alternating runs.

The deleted simulations are back in `read_delay_test.go`, with a contended majority instead of one follower. These differ:

| former test | now |
|---|---|
| A burst within the drain rate is admitted whole despite any delay. | Only if the delay stays below its target. The former rule is what starved the reads. |
| The limit at most doubles the refusals of a slight overload. | Gone for the same reason. |
| No write is refused after a burst's end. | No write that arrives after it. One or two of the burst's own still time out in the queue. |
| Stalls cause no refusals. | The same, with stalls of 200 ms instead of `RecordOverload`. |
