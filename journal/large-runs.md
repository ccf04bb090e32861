# Runs on 60 and 200 machines

All machines are AMD EPYC VMs on shared hosts, which take up to 35% of a VM's CPU time for minutes at a time. The network is a
user-space tunnel with a round trip of 2-3 ms. Their page cache also loses about 20 MB/s of idle pages, so cold records come from disk.
Each figure is from one run. [performance.md](../docs/reference/performance.md) has the final results.

## Problem

The first run with 400,000,000 x 64, on 60 four-core machines, did not count. Its load took 24 minutes. With a purge and a lost node, 0.8% of
writes, 2.7% of searches and 14% of sorted queries failed. Two destinations of the repair vanished, and `verify` never finished. A minute
of the full run costs nine core-hours, so the causes had to be found on fewer machines.

| rehearsal | what it has of the full run | what it lacks |
|---|---|---|
| 6 x 8 cores, 40,000,000 x 64 | each node's records, writes and searches | the fan-out. A lost node sends 3.7 times as much to each destination, and all nodes of a copyset are destinations. |
| 60 x 2 cores, 6,000,000 x 768 | the fan-out, and several drivers | the size of a node |
| 6 x 2 cores, 3,000,000 x 768 | a node of the run on 200 | the fan-out |

## Repair

A node was stopped on the first rehearsal cluster, under 12,000 changes, 2,500 searches and 2,500 sorted queries a second.

- **Memory.** A destination's RSS rose from 6.7 to 8.4 GiB, as its records did from 18,400,000 to 24,500,000. Dirty pages stayed below 131 MB.
  So nothing suggests that a node exceeded its limit in the first run. Why its machines vanished is still unknown. They had 16 GiB for
  7 GiB of RSS and 18 GiB of files, so their page cache was full, which it never was here.
- **The install starved the other replicas.** For some seconds after each, their lag reached 2.1 s, the node called itself slow, and 5,100 writes were refused.
  The install enters 2,048 keys into the directory per lock, and took the lock again at once. A reader locks for each key, so it read one key per slice. The install now
  pauses for as long as it held the lock. I found this cause by reading the code, and did not repeat that rehearsal.
- **The end of a rebuild throttled its shard.** The replica had 5 s to clear 270 s of changes, so 8,000 writes were refused. Its build time now extends that deadline.
- **Reads kept returning to a destination.** It refused the new range, became a suspect, and stopped being one at the next probe. It now stays one until its report shows every replica serving.
  Repair makes at most one node of a copyset a destination, so a large cluster reads from none.
- **The rebuild itself needed no new priority.** It indexed 23,000 records a second while the same nodes answered all searches of their copyset, at a p99 of 77 ms against 52.

## `verify`

Six idle nodes with 18,400,000 records each:

| version | time |
|---|---|
| checksums and the comparison each read all records in key order | 124 s |
| one pass in log order, with a checksum that ignores order | 138 s, of which the pass takes 40 |
| also the index's structure on all workers | about 55 s per node, from its CPU samples; over 85 s with 24,500,000 records |

I expected the reads to be the limit, but with most data in the page cache, it was one goroutine checking the structure. The sequential pass is for data that
exceeds the cache, where each of 40,000,000 reads went to the disk. It compares a snapshot with the current index, so a difference only marks a key for a second look.
Rows without a record are found from the directory's hashes, with no read. The graph's reachability still takes one core for 15-20 s.

The snapshot's entries were copied to a file inside apply, which took 1.3 s per replica. Apply now only pins the version.
The first parallel check shared the cells' scratch memory among its workers, and reported nearly every row as stale. A second fault, a stale worker pool
after a catch-up, was found in review.

## `bench`

- **Load.** Writers that took their next batch from any shard gathered at whichever was slowest at the moment. With writers for each shard, 60 two-core nodes loaded
  7,300 records a second each, as 6 did. The rest of the time belongs to the slowest copyset.
- **Refusals in the load.** A refused batch is sent again, and 63-66% were. A pause that aimed at one refusal in eight halved the driver's CPU time, but loaded 91,000 and
  121,000 records a second, alternating with 132,000 and 118,000 without it. It now aims at one in three, and gets 43%.
- **Ground truth.** 38% of its time tested each listing's price against 2,000 searches. They are now indexed by price, which took a listing from 8.1 to 6.4 µs on a busy machine.
- **Purges.** Each driver purged its listings with its own job, so three drivers finished in 4 s and caused refusals. Their jobs now run in turn.
- **Verdict.** Drivers exchange their histograms, because percentiles cannot be averaged.

## A limit that the rehearsal caught

[Limiting writes by the delay of reads](read-delay.md) was tuned on small nodes, whose records are in the page cache. On the first rehearsal cluster, in the 3x burst:

| limit | writes refused | search p99 |
|---|---|---|
| none, beside a purge | 0 | 69 ms |
| always, on other machines | 8-41% of each sampled second | |
| while processors are scarce | about 2% | |
| only once the shard is near one of its bounds (chosen) | 0 | 115 ms |

## The full runs

The first run passed until the decision to replace the lost node. Its three shards then split into twelve within 1.3 s, and the two survivors stayed
saturated for 15 s, with 6,144 calls in progress each. No rehearsal had split a shard: six nodes have too few copysets, and the small nodes too few records.

| cause | change |
|---|---|
| A child had no read barrier yet, so it refused every search. Coordinators retried its range every 4-32 ms, at both survivors. | It inherits its parent's barriers. |
| Only a new group's first voter campaigned early. For a third of the children that was the lost node, so they waited 0.5-0.8 s. | The other voters follow 150 ms apart, as after a restart. |
| Snapshots were encoded at the priority of requests. | The sender yields. |

I made all three at once, so their separate gains are unknown. The second run's repair refused nothing, at a search p99 of 68 ms.

That run reused the loaded cluster, and I put the loss first in order to learn its outcome early. Its burst therefore met two copysets with two
survivors each. The four survivors were 75-90% busy, against a median of 56% in the first burst.
Nearly all refusals were `read_delay`, by the survivors and the destinations. A survivor answers half instead of a third of all searches and sorted
queries, and needs twelve barriers for a query instead of three. A third run, in the first one's order on fresh machines, was beyond the budget.

Untried: merging the shards again, or giving the lost node's range to a spare machine. Until a successor joins, such a copyset limits the cluster.

## Two hundred nodes

200 machines of 2 cores with a 4 GiB limit held 100,000,000 x 768. The load took 334 s. Six 8-core drivers offered 120,000 changes,
300 searches, 200 sorted queries and 1,000 key reads a second:

```sh
lagbound bench --partition I/6 --model-file model --records 0 --rate 20000 --batch-size 1000 --duration 150s --concurrency 64 \
  --search-rate 50 --query-rate 34 --read-rate 167 --purge-fraction 0.08 --purge-start 45s --search-steps 100,150 --step-duration 15s
```

**The run does not count**, because search p99 was 161 ms. Nothing was refused, no answer was wrong, and recall was at least 0.998.
I stopped the read-back unfinished after 260 s, so `verify` did not run. No lower search rate was tried.

| period | write p99 | search p50, p99 | sorted query p99 | highest lag |
|---|---|---|---|---|
| before, 48 s | 230 ms | 78, 162 ms | 239 ms | 220 ms |
| purge of 8,000,000, 47 s | 246 ms | 85, 171 ms | 281 ms | 778 ms |
| after, 56 s | 173 ms | 73, 151 ms | 206 ms | 120 ms |
| 600 searches/s, 15 s | 314 ms | 103, 231 ms | | 116 ms |

Alone, the search mix reached 2,360/s at 41 ms of CPU each, with a p99 of 504 ms.

The limit appears to be the fan-out. A search waits for the slowest of about 67 machines, and a batch for nearly all 200 leaders, with five changes per call.
The median machine was 58-61% busy, and the busiest 84%. Of the median's 1.2 busy cores, the node had 0.75; the rest went to the tunnel, the kernel and steal.
Six such nodes, with the same records and requests each, had a search p99 of 83 ms, and 95 ms at 600 searches/s.

The metadata group is not the limit. Its state takes 13 KB. Without requests, its leader used 59 ms/s of CPU and the median node 39 ms/s,
which includes answering about seven status requests a second. One of those took 75-89 ms during the load. `init` took 0.5 s.

## A purge's progress

Each job stored its count in the metadata every second, and each update sends the whole metadata to every node, so the bytes grow with the square of the cluster.
The interval is now a second for each 20 nodes and active job, up to 30 s. I changed this before the run on 200 nodes, and did not measure the old interval.
I had guessed 100 KB of metadata, and it is 13 KB, so the change saves the leader about 2.4 MB/s per job.

## Wrong guess

I meant to replace machines with heavy steal before the load. Five seconds of work on all cores showed no steal on any of 72, and showed none on a machine that then lost
a third of its time under the real load. Only their speed could be screened: it differed by 2.3x, apart from two much faster machines.
