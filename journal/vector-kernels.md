# Vector codes and kernels

Hardware: AMD EPYC (family 26) virtual machine, 32 vCPUs, AVX-512 VNNI, shared with other jobs.
Identical runs differed by up to 1.6x in time, and most figures are single runs. Only settings that
alternated within one process are comparable to within a few percent.

## Problem

A node cannot hold float32 vectors in memory, and cannot train a quantizer: data arrives one record at a
time and drifts. Linking one embedding computes about 900 distances to random slots, which makes it the
largest CPU cost of a change.

## Codes

Each embedding is scaled so that its largest component is 127, rounded to int8 and padded to 64 bytes.
Cosine stores the code's inverse norm. L2 and dot store the largest magnitude and the code's squared
norm, and finish in float64, so every finite float32 works.

Lower bounds use the worst-case error of half a step per component. A stored error norm would be 1.7
times tighter (computed, not measured), but embeddings that share a code could no longer share a slot.

Limit: the step is 1/127 of the largest component. In one cluster whose deviation was 0.05 around a
center with unit deviation (16 dimensions, L2), recall@10 after a rerank of 16 was 0.906 even when
every slot was searched. With deviation 0.2 it was 0.997. Near-duplicates need a deeper rerank.

## Kernels

`go test -bench Kernels ./internal/base/vector`, ns per cached code in batches of 16, on a loaded machine:

| | 64 dimensions | 768 dimensions |
|---|---|---|
| portable product | 65.5 | 791 |
| AVX2 product | 2.8 | 20.0 |
| VNNI product | 3.2 | 13.6 |
| cosine distance | 4.8 | 12.3 |
| cosine lower bound | 16.1 | 26.6 |

There is no NEON kernel, so arm64 runs the portable one, without prefetch.

## Search speed

CPU µs per insert at 1,000,000 x 64, cosine, one worker. Each row is one process, with its settings
alternating eight times. Rows are not comparable with each other.

| experiment | result |
|---|---|
| candidates expanded per step: 1, 2, 4 | 70.5, 57.3, 51.6 |
| software pipeline in one search, 1 or 2 per step | 52.7, 51.9 (same process as above) |
| searches interleaved in turns: 1, 4, 8 | 65.9, 48.1, 48.4 |
| searches interleaved in lockstep: 1, 4, 8 | 64.0, 56.7, 53.4 |
| lockstep with the three changes below: 1, 4, 8 | 31.7, 27.1, 24.3 |

Wrong guess: that memory latency dominated. With eight searches overlapping their cache misses, an
insert still took about 50 µs. The profile showed branch mispredictions and small loops. Three changes
went in together; their shares come from the profiles before and after, and the second run had a quieter
machine (a later run under load took 36 µs).

| change | µs per insert, before and after |
|---|---|
| The beam (up to 64 items) stays in eight AVX-512 registers, where an insertion is a min and a max. | 6.5, 1.5 |
| The visited set is direct-mapped and lossy. The beam drops repeats, and an exact set guards rejected slots. | 9.1, 5.0 |
| For cosine at up to 64 dimensions, the kernel derives each scale from the code and loads no second cache line. | prefetch 10.1, 3.2; distances 8.2, 5.4 |

Another wrong guess: that stores to data-dependent addresses were slow on this machine. Compacting 64
items took 72 ns with them and 88 ns through a bit mask.

A query runs alone, so it expands three candidates per step and prefetches the row of each candidate that
passes the threshold. That prefetch saved between nothing and 20% in eight pairs of runs, more under load.

## Linking for the dot product

The dot product is not a metric: a few long vectors occlude every other edge. Recall@10 at ef 40 and
mean degree, by the distance that links the graph (queries always use the dot product):

| link distance | Fashion-MNIST | 100,000 x 64, log-normal norms |
|---|---|---|
| dot product | 0.520, 2.1 | 0.969, 4.0 |
| L2 | 0.658, 10.7 | 0.480, 10.3 |
| search by dot product, prune by L2 | 0.864, 3.8 | 0.924, 14.1 |
| search by dot product, prune by L2 of inverses | 0.879, 2.9 | 0.953, 6.2 |
| **L2 of inverses, x/\|x\|²** | 0.852, 7.8 | 0.977, 10.4 |

The last is the best on the synthetic data, needs one distance instead of two, and inserted Fashion-MNIST
in 52 µs against 86. Dot recall on data like Fashion-MNIST needs an ef well above 40.

Fashion-MNIST with the other metrics, at ef 24 and 40: L2 0.981 and 0.991, cosine 0.967 and 0.981, for
45 to 49 µs per insert (`go test -run '^$' -bench Fashion -benchtime 1x -v ./internal/index/vectorindex/hnsw`).

At ef 64 and 256, dot recall on Fashion-MNIST is 0.897 and 0.995, so the index searches by dot product with
up to four times the ef.

## Two more kernels

| kernel | result |
|---|---|
| The visited check of a row by AVX-512 gather, scatter and compress | 9.05 s against 9.29 s in the profiles of simultaneous runs. Dropped. |
| The float64 end of eight L2 distances at once | Together with a batched slot lookup, a scan of 950,000 rows went from 27.9 to 21.8 ms (one pair of runs). Kept. |

Near-duplicates now get a deeper rerank: see query-validation.md.

## Queries against the libraries

Queries were 2.0, 1.5 and 0.35 times as fast as the best library (peer-comparison.md). CPU us per query at a recall of
0.95, on one core at a load average of 20 to 90:

| change | 1,000,000 x 64 | 200,000 x 768 | Fashion-MNIST | how compared |
|---|---|---|---|---|
| The exact distance and the encoding use AVX2, and a query's error terms wait until a lower bound needs them. In the same step, the benchmark reranks 14 results, as the coordinator does, from one flat array, as the libraries do. | 44, 25 | 91, 56 | 200, 95 | single runs |
| The product kernel reads four codes at a time. | not used | 53, 49 | 40, 35 | alternated, no rerank |
| Inserts that miss their cluster search again (graph-repair.md). | 25, 23 | ef 21, 15 | | single runs |
| An upper beam of 2, not 8, at a small ef. | 19.2, 16.8 | 52.7, 51.5 | 23.5, 21.2 | alternated, no rerank |
| Widening in proportion to the client's ef (filter-planner.md). | | | 894, 291 distances | with the row above |

At 64 dimensions, most of the first row's gain is the benchmark's: 43% of its time was cache misses on separately allocated
embeddings. The exact distance sums in eight float64 lanes in a fixed order, with or without SIMD, so every CPU gives the same result.

Tried without a gain beyond the noise, on Fashion-MNIST: prefetching 0, 1, 2 or 4 lines of each code, every second line, in
column order, or with `PREFETCHT1`; prefetching the scales first; expanding 1 or 2 candidates per step; an upper beam of 1.
See also short-codes.md and interleaving.md.

Later experiments alternated 20 times within one process, on a reserved core beside other jobs:

| change | Fashion-MNIST, five processes | 200,000 x 768, one |
|---|---|---|
| The product kernel prefetches the next four codes, in place of one burst of prefetches per step. Kept for codes of 512 bytes or more; inserts did not change. | 0 to 9% faster, median 5% | 5 to 10% |
| The exact L2 distance uses AVX-512 (in `fda5c5d`). Removed. | within 3% of the row above, either way | not used |
| Expanding 2 candidates per step, on top of both | no change | |

With an ef below 64, the benchmark now reranks the ten results and their near ties, as the coordinator does. Recall stayed at
0.9534, and the gain in time is below the noise.

**Wrong guess:** that ending a search by a ratio of distances, instead of by ef, would save distances. With a limit of 1.02 to 1.15
times the squared distance of the beam's middle item, the best setting saved 4% on Fashion-MNIST, 2% at 768 dimensions and 1% at 64.

What remains on Fashion-MNIST is memory traffic: 291 codes, a third of them above layer 0, are 242 KB, and the rerank reads
3 KB per result. At 768 dimensions, one core loaded codes at 9 to 12 GB/s, and eight interleaved queries were only 16% faster.
