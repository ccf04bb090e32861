# Incremental index checkpoints

Hardware: AMD EPYC virtual machines. Figures for the index alone are from a busy one with 32 cores, with files in memory:
`go test ./internal/index -run x^ -bench Checkpoints -benchtime 1x -workload-dimensions 768 -workload-workers 6
-churn-sweep-share 0.05 -checkpoint-batches 4`, and the stated `-workload-rows`, `-churn-mix` and `-churn-changes`.
A figure without a range is from one run.

## Problem

Release 0.3.0 wrote the whole index for any change. At 5,000,000 x 768, 101 price edits wrote 8.9 GB, and checkpoints took
24,758 bytes per change of `marketplace` and 12,489 of `churn`. Their period grew with the index, so a restart took 65 s.

## Where a change goes

These options were compared by calculation.

| option | cost |
|---|---|
| Overwrite pages of one file | Reused slots are sparse, so a code of 772 bytes or a row of 50 writes 4-8 KiB. Torn pages need a second copy. |
| A base file and deltas, merged by size | Two copies on disk during each merge, which takes as long as a whole checkpoint. |
| A log with a cleaner that picks segments | A location per item in memory. |
| **A log, and a cursor that rewrites items from memory** | With r refreshes per obsolete item, 1 + r writes and 1 + 1/r copies. Two bits per item. |

Codes have r = 2. Rows and the cells' codes, which are smaller, have r = 1. Creates make no garbage, so a load writes each code once.
Under steady churn a code is written three times on average. At 1,000,000 rows, with 2,500,000 changes of `churn` or 5,000,000
of `marketplace`, checkpoints write 1,439 and 425 bytes per change. The files peak at 1.68 and 1.60 copies, tombstones included.

## Edges: log them, or repair them at load

An insert or a repair changes the rows of many other slots. Commit c30abab logs every row that was locked, with r = 1, and
1eca109 removes that. The design that stayed saves a slot's rows at its insert, and refreshes five slots for each one that is allocated
or freed. A load drops each edge whose target is newer than its row, and adds the reverse edges of new slots.
Neither variant saved the cells' codes yet.

| | log | repair |
|---|---|---|
| 1,000,000 changes of `churn` on 2,000,000 rows: bytes per change | 2,043 | **1,268** |
| CPU µs per change to save | 9.0 | **3.8** |
| CPU seconds to load | 15.0 | 15.8 |
| recall@10 after the load, 0.9862 before | 0.9862 | 0.9866 |
| 1,000,000 of `marketplace` on 500,000 rows, 4 workers, three alternating runs: bytes | 492 | **349** |
| CPU µs per change to save | 2.1-2.3 | **1.4-1.6** |
| CPU seconds to load | 2.7-3.7 | 3.1-4.0 |
| recall@10 after the load, 0.9587 before | 0.9587 | 0.9587 |

Repair also needs no hook where edges are written. Deletes are not saved either: a slot without a row is a tombstone.

## Other changes, each by itself

| change | effect |
|---|---|
| Save the cells' codes instead of computing them at load | 2,000,000 rows: 15.8 to 10.6 CPU seconds per load, for 109 more bytes per change of `churn`. |
| Workers defer new keywords, and take the dictionary's lock once per 4,096 | 5,000,000 rows: 3.4 s on 6 workers, with a lock per 512 rows, to 1.3 s on 8. |
| Copy each slice on all workers | 1,000,000 x 64, 4 workers: 2.2 to 1.3 µs of wall time per change, beside 9-10 to apply it. |
| A checkpoint after 1 s of work instead of 4; a saved position for a rebuild | Not measured by themselves. |

## Mistakes

- A segment was first deleted a whole cycle after its last write. A load does not move the cursor, so all of its segments
  stayed for a cycle. Tracking each segment's last item was not enough: a few deletes during the load put one refreshed
  slot in every segment, and 1.9 GB still grew to 4.06. Items that extend an array now have their own segments.
- A slot that was reused during a checkpoint could be refreshed with its new code beside its old edges. The replay would have found
  the code and never linked it. Such a slot is now left to the next checkpoint.
- A cell's label had a 12-bit hash of its centroid. That is enough to choose a cell, but not to trust a saved code. It has 44 bits.

## At 5,000,000 x 768

At 5d5ee6c, one node on 8 pinned cores of an idle machine was killed under `churn` at 18,000/s. It was ready after 6.3 and 7.5 s, and after 8.2 s with
its files evicted from the page cache. The load took 5.4-7.4 s and the replay 0.5-0.8 s. With one replica, no backlog grows meanwhile.
That build still took a lock per 512 rows. [Performance](../docs/reference/performance.md#disk-writes-and-disk-use) has the figures of a later one, which are no better.
The goal of 5 s is missed: a load takes about 28 CPU seconds.

## At 1,000,000 x 64 and 512 MiB

One node on 4 pinned cores of an 8-core machine, three alternating runs of `bench --nodes 1 --replicas 1 --cpus-per-node 4`. Both builds are
the parent of 52b6306, one with only this entry's changes. The machines' speed varied, so the capacities differ by less than the noise.

| | whole | incremental |
|---|---|---|
| creates/s, nine runs | 25,000-33,200 | 24,800-35,400 |
| closed-loop `churn`/s | 26,000-35,100 | 29,500-34,900 |
| closed-loop `marketplace`/s (search p99 in ms) | 64,500 (67), 74,300 (58), 85,100 (109) | 58,900 (69), 111,200 (226), 101,900 (298) |
| `churn` at 18,000/s with a SIGKILL: CPU µs per change | 141-155 | 117-130 |
| bytes per change, all files | 2,140-2,610 | 1,258-1,291 |
| write p99 before the kill, ms | 5.9-11.0 | 6.4-14.9 |
| seconds to load; until ready | 1.4-1.7; 2.6-3.4 | 1.3-1.8; 1.5-2.1 |
| peak RSS, MiB | 389-393 | 383-385 |

The search p99 rose in the fastest `marketplace` runs of both builds. The cause was not investigated.

With one node on each of three machines, two lost power under `churn`. Both loaded their checkpoints, and the benchmark's checks and `verify` passed.

## At 20,000,000 x 64

One node on an 8-core machine, killed after a load and 20 s of `churn`. The disk was not the limit: the processors were busy for two thirds of the start.

| | warm cache | cold cache | CPU seconds |
|---|---|---|---|
| with sorts on all workers | 20.4, 24.5, 26.0 s | 25.1 s | 131-163 |
| with the first two changes below | 17.1 s | 19.2 s | 97-110 |

| change | CPU seconds |
|---|---|
| Edges are validated against one bitset instead of two, and those of 64 slots are prefetched together. | 45 to 13, and 28 to 15 for the reverse edges |
| The directory appends an entry above its last without a search. | 4.9 to about 1.2 |
| The store reads the next segment during a replay. | not measured alone |

After a rebuild, whose checkpoint has no garbage, the same node started in 10.9 s from a cold cache.

## Not built

- Saving the ordered indexes. A load sorts them again, on all workers: about 10 CPU seconds at 20,000,000 rows.
- Shipping an index to a new replica. A node has one graph for all its shards, so it only suits a node that takes the same ranges.
