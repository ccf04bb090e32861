# A builder that uses more cores

Hardware: an idle 32-core AMD EPYC (family 25) virtual machine with AVX2 only, and one disk for all nodes. Profiles marked *busy* are
from a shared family 26 machine. The commands are in [performance.md](../docs/performance.md).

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

Parallel indexes help creates, but not `churn`, in which repair keeps the other processors busy. The next step is to take the cells off that
goroutine, which needs a lock of their own.
