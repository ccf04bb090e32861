# A builder that uses more cores

Hardware: an idle 32-core AMD EPYC (family 25) virtual machine with AVX2 only, and one disk for all nodes. Profiles marked *busy* are
from a shared family 26 machine. The commands are in [performance.md](../docs/reference/performance.md).

## Problem

At 768 dimensions the builder was 35% to 45% serial, and a rebuild used 2.9 cores. A batch of 1 MiB held less than one chunk of
embeddings, so row writes never overlapped linking.

## Changes

The first five were measured only together, with [prefix links](prefix-links.md). For the others, the figure is the cost that a profile showed before.

| change | before |
|---|---|
| Workers quantize, vote for centers and look up duplicates. Embeddings are not decoded into a copy. | |
| Batches grow with the workers and the memory, and chunks with the workers. | |
| The next batch is read during `Apply`. It is discarded if its feed has changed meanwhile. | |
| A rebuild compares its next slice during `Apply`, but keeps none across turns. | |
| Cells are assigned after each chunk, beside the linking. | |
| Sorted queries skip unindexed changes by a 32-bit signature. | 7% of the CPU time on 8 cores, 16% on 24 |
| Long codes store their hash, for hints, deletes and duplicates. | about 4% |
| The AVX2 kernel reads four rows at a time, and prefetches the next four. | 7% in bursts of prefetches |
| A parent in the spanning tree is sought among second neighbors before a search. | 3% (busy) |
| Workers yield only while every processor is busy, and the row writer not at all. | not measured |
| A checkpoint copies up to 16 MiB per turn, and writes it while the builder continues. | the builder paused for 18% of the time (busy) |
| The ordered indexes are updated in parallel, in slices of 384 rows. | 7.7 µs per change on one goroutine |
| Up to eight cells are replaced together, and their points are summed with SIMD. | up to 40% of a turn (busy) |

Wrong guess: that the signatures would pay at once. A closure made each entry escape to the heap, which cost most of what they saved.

## Result

Closed-loop `churn` on 1,000,000 x 768, as changes/s and CPU µs per change. Each entry is one run.

| commit | three nodes of 8 cores | one node of 8 | one node of 24 |
|---|---|---|---|
| 0.3.0, measured earlier | 25,200-31,300; 553-619 | | |
| 8651a93: the first five changes, 24 s | 39,200; 463 | 37,100; 192 | 54,600; 231 |
| d2ecb21: all, with that closure | 40,500; 375 | 48,400; 149 | 75,400; 194 |
| the same on tmpfs | | | 80,500; 185 |
| 7c49cf6 | 47,400; 374 and 49,100; 344 | 51,500; 140 | 87,900; 175 |

A third run of 7c49cf6 reached 9,000/s at 838 µs, while the host withheld 1,028 s of CPU time. The commits also differ in the base store and the checkpoint.

The three nodes take 67,000 to 78,000 changes in their best sampled seconds. In their worst, nothing is refused and the index has no backlog,
but writes take hundreds of milliseconds, probably waiting for the shared disk. On 24 cores the limit is the goroutine that writes rows, links and cells,
and each change costs a quarter more CPU time than on 8.

A rebuild of 1,000,000 x 768 on 24 cores took 19.7 s and 178 CPU-seconds, so it used 9 cores.

## Short embeddings

With 1,000,000 x 64 in 512 MiB and a purge, that goroutine limits six workers too. Cells take a quarter to a third of its time (busy), and 0.3.0 had none.

| | creates/s | `churn`/s; CPU µs |
|---|---|---|
| 0.3.0, three runs | 74,800-77,100 | 114,700-119,800; 162-169 |
| d2ecb21, alternating with it: serial ordered indexes | 58,800-61,600 | 91,600-94,400; 180-181 |
| 7c49cf6 on a contended host: serial, two runs | 50,500-54,000 | 81,400-86,800; 191-192 |
| the same, **parallel** | 68,000, and 14,800 while the host stalled | 83,100-86,500; 194-196 |

Parallel indexes help creates, but not `churn`, in which repair keeps the other processors busy.

## One pool of workers

That left one node at 1.7 times the rate on 24 cores as on 8, and 64 dimensions a quarter slower than in 0.3.0. The row writer's own work was
only about 3.3 µs per create (busy). It spent the rest in joins: the graph, the cells and the ordered indexes each started goroutines, up to twelve on
eight processors, and a worker yielded to requests after it had taken an item.

| design | outcome |
|---|---|
| A lock and a goroutine for the cells | Not built. Every search of cells would take two locks, and tags and links would still cross between them. |
| Choose a row's cell while it is linked | Not built. It needs a cell number per slot, or a phase in which no row is written. |
| **One pool, in which a loop's caller works too, workers yield only between items, and the row writer's loops come first** | Built. Readers are unchanged. |

Closed-loop `churn` as above, and with 1,000,000 x 64 and a purge in the last column. An entry without a range is one run, and each row had another machine.

| commit | three nodes of 8 cores | one node of 8 | one node of 24 | 64 dimensions |
|---|---|---|---|---|
| d411f2a: the pool, and the first six changes below | 55,200; 331 | 60,500; 120 | 112,000; 154 | 119,200; 175 |
| d2d7038: all, three runs | 60,300-64,200; 328-355 | 60,300-64,800; 110-119 | 107,300-109,900; 157-161 | 111,100-114,400; 174-179 |
| 0.3.0, alternating with it | | | | 107,600-113,100; 175-178 |

The commits also differ in admission and in the read path. The changes were not timed apart, so these figures are from profiles and timers:

| change | effect |
|---|---|
| A batch has up to 16,384 changes. | not measured |
| Workers store the new codes, and the duplicate table prefetches the chains that it splits. | was 1.4 µs per create on one goroutine (busy) |
| The cells prefetch what a removal or an append writes. | storing went from 1.5 to 1.0 µs per create (busy) |
| Every worker compares a key range of a rebuild, and a key without a row is not looked up. | with the pool, 19.7 to 12.6 s on 24 cores, of which it uses 13 |
| Floats are packed and unpacked with AVX2. | 1.8 to 0.26 µs, and 0.9 to 0.20 µs (busy) |
| The graph's checkpoint is copied without a turn. | the builder yields 0-2% of its time to checkpoints |
| Any running worker may take an item of the row writer. | before, the writer did about 70% of the ordered indexes' work itself (busy) |
| Deleted rows leave their cells beside the ordered indexes, and cells are stored 384 rows at a time. | on 24 cores, serial row writes went from 24% to 16% of the time, and waits for readers from 18% to 5% |
| Blobs are written before a commit takes the store's lock. | they were half of 4.5 µs per change under that lock (busy) |
| A growing ordered index adds a leaf from 116 entries each, and reads no values where the separators imply them. | 9.2% to 7.0% of a rebuild of 20,000,000 x 64 |
| A graph without tombstones tests no candidate's liveness. | was 5.8% of that rebuild |

That rebuild took 365 s before the last two changes and 280 s after them, on a family 26 machine of 8 cores whose speed varied.

### The limit

Three independent nodes on 8 cores each, at the same time, reached 131,300 changes/s together at 164 µs, where one alone reached 65,450 at 111 µs.
So this machine gives 2.0 times the rate for three times the cores, even without a shared lock, and 2.2 is out of its reach. One node of 24 cores
has 82-85% of that limit. Its three appliers are then 80% busy, and so is the row writer. Three replicas are limited by their one disk: each Raft log's
writer is busy for 94-97% of the time.

Linking is 47% of a load and 62% of a rebuild at 64 dimensions, and waits for memory. These variants alternated within one process, as CPU µs per
create at 4,000,000 x 64 and per change of `churn` (busy). They were trials of a few lines each, and are not in the history.

| variant | creates | `churn` |
|---|---|---|
| none, in two processes | 57.6; 51.6 | 40.0; 31.7 |
| the visited test by an AVX2 gather | 63.1 | 44.6 |
| the visited test in two passes | 55.3 | 41.6 |
| searches staggered instead of in lockstep | 57.9 | 39.2 |
| liveness loaded in a pass of its own | 51.8; 50.1 | 38.7; 32.2 |
| that and 16-bit visited keys, in the second process | 50.0 | 32.2 |

### Wrong guesses

- That three entries of 256 KiB in flight limit a shard. Entries of up to 1 MiB gave 98,400 against 111,900 changes/s on 24 cores, and 49,200 against 55,200
  on three nodes, with twice the search p99.
- That more workers help. With 21 instead of 18 on 24 cores, it was 96,800 against 95,500.
