# The ranking of cells at 64 dimensions

## Problem

On 60 machines with 20,000,000 x 64 on each node, vector scans took 22% of a node's CPU time. In six profiles, 16% of a scan was the kernel for 1-bit codes, and another 11% measured centroids.
That kernel was written for long codes. For a code of 64 bits it does one masked load and a horizontal sum, and was slower than the AVX2 kernel: 7.6 ns against 5.1.
Three of five searches only check four cells, but first bound all 15,000 centroids.

## Changes

No score changes, so recall does not. The variants took turns every ten searches within one process, and returned identical results.
The index had 6,000,000 x 64 clustered listings, and the searches were 12,000 of the mix with a limit of 5, for each of three seeds. The machine was a shared AMD EPYC VM with AVX-512.

| change alone | µs per search |
|---|---|
| none | 226, 231, 235 |
| A kernel takes 16 codes at a time, and counts their bits in the query's 8 bit planes: 1.5 ns for a code. It needs `VPOPCNTDQ`. | 205, 210, 215 |
| A table of 16 bytes for each cell holds its centroid's factors and its penalty | 221, 226, 232 |
| The same, with a prefetch of the cells at the top of the heap | 220, 225, 229 |
| The bounds below a cutoff are selected with AVX-512, without a branch | 224, 225, 230 |
| The 96 cutoffs are a heap, since few are used | 224, 228, 233 |
| **all** | **195, 198, 201** |

That is 14%. A processor with only AVX2 gets the table and the heap, about 3%. The full size was not measured. The centroids had a larger share there.

**Wrong guess:** that the table would save most of its 7%. The cells that are then scanned had been in the cache, because they had just been measured.
Separate processes could not show any of this: equal runs differed by 25%.

## What is left

The cache misses of the graph's traversal are 19% of a scan on the full nodes, and no other function has over 5%. Overlapping them needs several searches in lockstep, as the builder's inserts have.
