# Interleaving searches

Hardware: one core of an AMD EPYC VM (AVX-512 VNNI, a 32 MiB L3 shared with other jobs), at a load average of
about 70. The group sizes alternate 40 times within one process. Commit fe07947 has the benchmark, and b6fe272 removes it.

    go test ./internal/index/vectorindex/hnsw -run '^$' -bench Interleaving -benchtime 1x -v -graph.workers 1

## Problem

Each step of a graph search waits for two dependent cache misses: the rows of the expanded slots, then the codes of
their neighbors. Other searches can use that time.

## Options

A group of searches advances in lockstep: all load their rows, then all load their codes, then all compute. A search
that runs alone instead expands three candidates per step, and prefetches the row of every candidate that it admits.
CPU us per operation, with queries at ef 24 and without a rerank:

| searches in a group | insert, 1,000,000 x 64 | query | insert, 280,000 x 768 | query |
|---|---|---|---|---|
| 1 | 40.0 | 22.3 | 72.8 | 45.3 |
| 2 | 36.8 | 20.8 | 70.8 | 41.4 |
| 4 | 31.6 | 17.4 | 67.7 | 38.3 |
| 8 | 30.6 | 16.2 | 73.2 | 38.1 |

An insert's figure includes one call of `InsertBatch` per group. At 768 dimensions, one search alone has hundreds of
cache lines in flight per step, so a group gains little. Groups that take turns, instead of advancing in lockstep, are
in [vector-kernels.md](vector-kernels.md).

## Choice

**Inserts run in groups of 8**, which saves 24% at 64 dimensions and nothing at 768. The builder has a batch anyway.

**Queries run alone.** A group would save 6 to 7 us of a search that costs the cluster over 200 us. It would need 8
requests at one node at the same moment, a handoff between their goroutines, and one filter callback that delays all.
