# 4-bit codes against immutable anchors

Hardware: 6 cores of an AMD EPYC (family 25, AVX2) virtual machine that other jobs kept at a load average of 15 to 750.
Times are CPU time. Int8 and 4-bit indexes did each piece of work in turn within one process, so their ratios are more exact than the times.

## Problem

Index memory decides the number of machines. A record of 768 dimensions takes 1,100 bytes, of which the int8 code, its
scale and its hash are 776. The target is 745. [short-codes.md](short-codes.md) rejected plain 4-bit codes for their extra base reads.

## The code

`base/vector/shortcode` stores the difference between the rotated embedding x and a near **anchor** c in 16 uniform
levels, as RaBitQ does. The rotation gives the error a random direction whatever the data is. It is the one that the cells use, so they decode a slot without rotating.

- A code has 32 bytes of factors and 384 of levels, in one row. Anchors are int8 vectors and are only ever appended, so no code changes
  its meaning. The cells' centroids cannot serve, because a split would need the embeddings to encode its rows again.
- One multiplier makes the error orthogonal to x. A single estimator of <q, x> then serves all metrics, and its error shrinks with the angle between q and x.
- Within a tenth of |x| from its anchor, the int8 query's rounding would exceed the code's error. Such a *fine* code is compared with q - c instead.
  An anchor may be the sum of three int8 vectors, which resolves groups down to a spread of 0.0001.
- A search ranks by the estimate minus three standard errors. An exact search uses bounds that hold for errors of any direction.

## Anchors without training

| option | result |
|---|---|
| k-means at the conversion, and a scan of all anchors for each insert (6ff325da) | It pauses the index, and never follows the data. A scan would take 160 µs at 20,000,000 records (computed). |
| **The anchors of a slot's neighbors in the graph** | A new slot is linked with a code relative to the origin, and encoded again afterwards, for about 4 µs. |

One slot in 32 proposes the mean of six random walks as a new anchor. It must divide the squared residual by 1.5, and by up to 80 as the anchors approach 3·√n.
600,000 listings in 1,000 clusters got 1,316 anchors. The same mechanism serves the conversion, drift and dense groups.

- **Wrong guess:** that a mean of decoded neighbors removes their errors. Nearly equal embeddings have nearly equal errors, so a group never got a finer anchor.
  A neighbor within about its own error now counts as the new point itself, and the others are weighted by their precision.
- Such a mean also kept the components that the codes had clipped. Residuals then had spikes, the scale biased all other components, and 20% to 27% of the bounds
  were violated in tight clusters. A residual with a large error is now quantized again without clipping. 0.1% were violated afterwards.

## The conversion

The slots below a boundary have 4-bit codes. A step converts 512 slots from their int8 codes, raises the boundary, releases the int8 pages below it, and encodes those rows in the cells again.
It needs no free memory and no base read, and runs between checkpoints, which may hold both formats. Each write paid for two slots, until [that made a node refuse a burst](conversion-pace.md).
A node with 118,000 records was ready and converted within 4 s of its start. The version gate keeps int8 until the cluster is finalized.

**When.** d7bdb36a converted at 4,096 embeddings. That cost nodes with spare memory 7% to 30% of their time in the graph, for nothing.
An index now waits until the budget is half full. Its capacity counts on the conversion until the budget is 80% full, so that a plan or a restore sees the final figure.

An index keeps int8 if over 10% of its codes are [extended](extended-codes.md) or in dense groups, unless it exceeds their capacity: another replica may have converted.
**There is no way back,** because a node that has used the capacity could not hold int8 codes. Bounds turn unsuitable data into reads instead.

| `--memory-limit` | 128MiB | 512MiB | 2GiB | 8GiB | 32GiB |
|---|---|---|---|---|---|
| records of 768 dimensions, int8 | 21,612 | 339,968 | 1,651,159 | 6,507,663 | 26,306,272 |
| 4 bits | 31,102 | 510,404 | 1,959,954 | 9,554,680 | 38,612,136 |

10,000,000 hard listings take 750 bytes each, against 1,100 in 0.5.0, so the target is missed by 5. The 32 bytes of factors are the likeliest place to find them.

At 2GiB the graph's narrow rows limit the slots. Wide rows would take 6% from a full index of 0.5.0 before it may convert.

## The rerank

The coordinator stops at the first bound that excludes a better result, with no other rule. A node also returns the candidates whose bounds are below the expected
distance of its last one, since a second search would cost more. **Wrong guess:** that those could be cut at the final threshold. The margin differs between coarse and fine codes,
so the list had gaps, and recall was 0.86. It now ends at the lowest threshold that the search has used.

The margin rules could not be deleted: int8 codes remain below 256 dimensions, on nodes with spare memory, and for unsuitable data. By accident, one build applied the rule of the bounds
to some int8 searches. Two conformance cases fell to a recall of 0.80 and 0.875. The rules also take over if over one bound in 32 is violated.

    go test -tags integration,long ./test/recall -run ShortCodes -v

The tests convert each set of the matrix as an upgrade does, and also put it in place of the listings of a converted index. They compare with the true neighbors,
with and without filters. The lowest recall@10 of their 501 cases is 0.983.

| data | reads for 10 results: plain / shifted | reads of an exact search |
|---|---|---|
| clustered; hard, 384 dimensions | 12 / 15; 13 / 15 | 50 / 525; 72 / 610 |
| Fashion-MNIST, cosine | 11 / 17 | 70 / 815 |
| LSA, cosine: whole / short queries | 15 / 13 | 410 / 123 |
| isotropic, 768 | 30 | 11,571 of 12,000 |
| after a drift to offsets, tight clusters or a year as one component | 18 to 760 | 100 to 6,700 |
| queries that weigh components in which the embeddings hardly differ | all | all |

After a drift to dense groups, the first members of each group have coarse codes, and recall was 0.73 to 0.96. A search whose beam begins with such codes then measured every match,
if an eighth of the index was dense. That was slow, and missed smaller shares, so [the cells now propose the whole group](bugs/W503-4-bit-codes-lose-near-duplicates.md).

On a running node with 118,000 clustered records, before and after its conversion, 150 searches each. A cold search follows `POSIX_FADV_DONTNEED` on all files.

| query | `read` calls, warm: int8, 4 bits | kB from the disk, cold | median ms, cold |
|---|---|---|---|
| near a record | 29, 33 | 126, 145 | 7.2, 6.0 |
| between two records | 34, 41 | 153, 196 | 6.4, 6.5 |
| exact | 70, 247 | | |

## The cost of an insert

The target was no more than with int8, and **it is missed.** The ratios are for clustered listings, of which there were 200,000 to 1,000,000.

| change | insert | repair | search |
|---|---|---|---|
| trained anchors, whole codes, a decoded source (6ff325da; hard listings) | 2.0 | | 1.2 |
| prefixes of 128 or 256 components with a stored offset, a source in integers, anchors from neighbors | 1.6 | | 1.3 |
| four rows at a time, products with anchors in batches, three stages of the rotation in registers, no rotation for the cells | 1.30 | 1.29 | 1.13 |
| loops without calls, and products in float32 | 1.25 | 1.15 | 1.09 |
| factors in the row, and a kernel that prefetches the next four rows | 1.28 | 1.23 | 1.06 |
| the same on hard listings | 1.07 | 1.04 | 1.02 |
| failed: finding the missing anchors after the kernel | 1.27 | 1.28 | 1.08 |

**Wrong guess:** that half the bytes make a distance faster. An int8 prefix of 128 components is two cache lines too, and needs no factor. A 4-bit distance adds about 7 ns of arithmetic,
and 9 ns for the product with its anchor. Data with large offsets costs 0.77 ms an insert after a drift, and 0.37 ms with extended int8 codes.

The AVX2 and NEON kernels are tested against the portable ones. The AVX-512 kernel has not run on hardware, and arm64 has no kernels for encoding.

## What remains

- A converted code keeps the hash of its int8 code, and a new one hashes the embedding. So [hints](neighbor-hints.md) miss between a converted replica and a rebuilt one, until the records turn over.
- The manifest of each checkpoint holds all anchors, which is up to 10 MB at 20,000,000 records. No anchor is ever freed.
