# The end of a batch, and the cost of a change

Hardware: AMD EPYC virtual machines with 32 vCPUs and AVX2 only. *Idle* figures are from one that ran nothing else, with three nodes of 8 cores, 400,000 to 500,000 records
of 768 dimensions, int8 codes, and 32 writers of 250 changes. `churn` includes a purge and the default reads.

## Problem

A load used 15 of 24 cores, and [the timers](repair-cost.md#the-builder-during-a-load) showed the workers waiting for 40% of each batch. The profile is flat.
CPU µs per change on all three nodes (idle, the range of three runs, before the changes below):

| stage | load | `churn` | at 6,000/s | `marketplace` |
|---|---|---|---|---|
| graph: search and hints | 111-121 | 59-60 | 119-128 | 22 |
| graph: selection, reverse edges, tree | 39-44 | 18 | 27-29 | 6 |
| graph: repair | 0 | 41-43 | 39-53 | 14-15 |
| cells | 51-56 | 16-17 | 19-20 | 10-13 |
| rows and field indexes | 28-31 | 19-21 | 29-35 | 13-15 |
| apply | 32-52 | 31-36 | 42-45 | 25-28 |
| cleaner and index checkpoint | 10-20 | 33-36 | 34-56 | 16-19 |
| reads, gRPC and peer transport | 34-38 | 41-49 | 170-179 | 19 |
| Go scheduler | 27-32 | 22-27 | 98-106 | 9-10 |
| all | 392-486 | 314-338 | 662-705 | 149-162 |

## Changes

| change | effect |
|---|---|
| Hints leave once the embeddings are linked, and come from the batch's slots instead of a lookup of its keys. The next batch is read beside the last rows. Cells are split beside the next batch's first `Prepare`. | Together: reading went from 7-8% of the builder's time to 0-3%, and `Prepare` from 61-63% to 69%. |
| A chunk has at most half of the remaining embeddings, down to 128, and the next batch is read beside the last two. | No gain was shown: 42,000-45,200 creates/s with 500,000 records, against 45,000 with 400,000 on another machine. |
| A light load gathers changes for 25 ms instead of 4, unless they amount to 8 ms of work. | None by itself: 707 µs against 642-705 at 6,000/s. |
| Hints need 4 embeddings per batch instead of 16. | With the previous change, on a busy machine with 40,000 records: searches and hints went from 86 to 63 µs per change at 6,000/s (one pair). |
| Distances are sampled after four times as many embeddings, and a turn computes no limits. | Sampling went from 5 to 2 µs per create in that pair. |

With the first and the third, one run made 45,000 creates/s and 68,100 changes/s of `churn`, at 357 and 270 µs. Without them it was 31,500 and 56,100, at 469 and 326 µs.
That was the first run on its machine, which is always slower, and earlier runs of similar code made 38,200-40,000 creates/s. So the gain is about 15%.

Wrong guess: that longer batches would bring back the hints at 6,000/s. A shard then has 25 embeddings per batch, and a leader that had stopped resumed only at 32.
The limit dated from when each message also caused a turn.

| failed (idle, one run each) | creates/s | `churn`/s |
|---|---|---|
| none | 45,000 | 68,100 |
| 8 index workers instead of 6 | 45,100 | 67,500 |
| that, and three times the graph window, which breaks the bound for the costliest embeddings | 48,000 | 71,100 |

During `Prepare` the processors are full, so only the end of a batch was left to gain from.

## Against 0.5.0

[main-job.md](main-job.md) has later runs. These medians of three alternating runs include the changes to the store:

| | 0.5.0 | now | target |
|---|---|---|---|
| Load, creates/s | 23,000 | 43,100, 1.9x | 2.5x |
| `churn`, changes/s | 40,000, with 11% to 15% repeated after a refusal | 61,500, 1.5x | 2x |
| `marketplace`, changes/s | 102,100 | 128,500, 1.3x | 2x |
| CPU µs per change: `churn`, `marketplace`, 6,000/s | 336, 165, 670 | 282, 146, 624: 16%, 12% and 7% less | 40% less |
| kB written per change of `churn` and replica, in 12 s and then at 6,000/s | 6.0, 7.7 | 3.2, 4.3 | 4.5 in the steady state |
| Single writes/s | 4,100 | 3,800, with overlapping ranges | no worse |

The targets for rates and CPU time are missed. `churn` and `marketplace` use 16 to 20 of the 24 cores, and a load 16. The slowest run of `churn` had a write p99 of 525 ms at a low lag,
which suggests stalls of the one disk. Even with a sixteenth of the links and repairs, the [sampled graph](sampled-graph.md) reached only 80,000 changes/s.

## Why followers do not reuse repairs

Graphs differ between replicas, so a leader could only name each replacement by its hash. A trial gave the follower that choice for free, by taking any candidate without reading a code,
and then added one lookup of a hash per edge. `BenchmarkChurn` with 300,000 rows, all three at the same time on a busy machine, twice:

| repair on layer 0 | sweep, CPU µs per change and node |
|---|---|
| as it is | 7.2, 8.3 |
| a free choice | 5.4, 4.1 |
| and its lookup | 6.2, 6.1 |

Two followers would save about 3 µs of a change's 100 in the indexes. That omits the leader's encoding, the messages, sweeps that must happen at the same time, and every edge that only one graph has.
It was not built. The rest of a sweep is the follower's own rows, tree and upper layers.

## What the graph computes

Distances per new embedding and node, of which two thirds have a hint (counted in `BenchmarkChurn`, 300,000 rows):

| purpose | whole codes | prefixes |
|---|---|---|
| descent above layer 1 | 57 | |
| search of layers 1 and 0 | 18 | 146 |
| ranking and selection of neighbors | 67 | |
| pruning full rows | 74 | |
| links on the upper layers | 39 | |
| repair after one delete | 32 | 111 |

No row is a fifth of the graph's time, and [each shortcut](prefix-links.md) that was tried costs recall. The same work takes 30 µs per change in one process,
and about 50 on each of three nodes that share a machine's caches and cores.

## Apply

A price edit takes 15.5 µs on one node (busy, 300,000 x 64, batches of 250): apply 47%, the builder 21%, decoding and the coordinator 15%, and the Raft log 3%.
The directory lookups are already prefetched for a whole entry, and take 4%. The read of the old record takes 17%, as one system call for each key, and no call reads scattered offsets.
A cache of the log's last 8 MiB would serve about half of those reads under Zipf keys, and so save about 8%. That is computed, and it was not built. No single stage can reach the 6.7 µs of Redis.

## Last attempts

A later profile of `churn` (busy, 200,000 records) was as flat. The kernels for whole codes took 11% of the time, at about 50 ns for 768 bytes, which is one core's memory bandwidth.
Counters showed that hints reach nearly all inserts of a follower: 87% need no search of layer 0, and 12% one of about 95 distances, where the leader computes 800.

| change | own gain | verdict |
|---|---|---|
| A sorted query reads only the fields of the unindexed changes. It had read every embedding too, under the cache's mutex. | That loading was 1.6% of the CPU time, and grows with the lag. | Kept. |
| The vote for a center normalizes with the SIMD kernel. | The scalar loop was 0.4%. | Kept. |
| A cache of the data log's last 8 MiB, for apply's reads and the builder's | A price edit took 18.8, 19.6 and 19.5 µs, against 19.4, 20.0 and 19.8 at the same time. | Dropped. |
| Profile-guided optimization, with `go build -pgo` and the profiles of five loads | 3-4% in a load, 2-7% in `churn`, and 6-8% for price edits. Two pairs, each at the same time on a starved machine. | Not adopted. |

Wrong guess: that the cache would save the 8% computed above. It saved 2%, probably because the reads of busy keys were already the cheap ones.

A `default.pgo` makes `go build ./...` compile every package twice, and the binary with it took 5 CPU minutes on a busy machine. The fault tests start nodes from their own
test binaries, which would not get the profile, so the released code would not be the tested code. An operator can still build with a profile from `/debug/pprof/profile`.
