# Where a search's time went in 0.5.0

## Problem

At 10,000 searches a second, 20 full nodes needed 370 cores for plain queries and 980 for shifted ones (computed). This study came before the work on searches in 0.6.0, and set its order.
[The cost of a vector search](search-cost.md#what-a-prototype-showed-to-fail) has the designs that it rejected. This entry has the other measurements.

Hardware: shared Intel Xeon vCPUs with AVX-512, at a load average of 20 to 110. Equal runs differed by up to 1.3x. All figures are CPU time of commit c303037 with throwaway patches, at 768 dimensions.

## A full node

One index of 20,000,000 clustered rows answered 2,560 searches with a limit of 5. Cells are the median ms of three alternating passes, and the recall.

| build | unfiltered | mix | shifted mix |
|---|---|---|---|
| 0.5.0 | 1.98 (1.000) | 1.85 (1.000) | 4.90 (0.993) |
| Without the outlier pass of W51 | 1.25 (1.000) | 1.11 (1.000) | 1.68 (0.993) |
| Without the scan of W82 | 0.48 (0.978) | 0.63 (0.991) | 5.60 (0.993) |
| Without both | 0.41 (0.978) | 0.51 (0.991) | 1.74 (0.993) |
| A check of 4 cells instead of that scan | 0.85 (0.999) | 0.93 (0.997) | 5.43 (0.993) |
| That check, no outlier pass, and a fixed budget | 0.74 (0.999) | 0.75 (0.993) | 1.41 (0.995) |

The three shifted figures near 5 ms did the same work, so they show the noise.

## Floors

| part of a search | floor, computed | measured |
|---|---|---|
| The graph of 3,000,000 rows: 900 codes | 80 µs | 150 µs |
| Bounds of 5,500 centroids | 25-55 µs | 100 µs |
| A scan of 21,000 codes | 85-95 µs | 285 µs |
| 22 base reads | 25-30 µs | 80 µs on 3 nodes, and 250 on 30 |
| Barriers on 30 nodes | 115 µs | 380 µs, and 2,000 for a lone caller |
| 39 peer messages on 30 nodes, with the runtime | 125 µs | 2,100 µs |
| Loading a checkpoint, per row | 0.35 µs | 3.7-4.0 µs |

The index was within 2-3x of its floor, so it had to read less. Messages and the load were over 10x from theirs, which led to [batch messages](batch-messages.md) and a [parallel load](restart.md#parallel-steps-instead-of-an-image).
Mapping the checkpoint instead of loading it was rejected: random reads were 1.1-1.4x slower, and pages that the kernel may evict undermine the memory limit.

## Effort

With `ef` 32, 16 and 8, the clustered mix on 3,000,000 rows took 0.57, 0.38 and 0.35 ms instead of 0.81, at a recall of 0.999, 0.993 and 0.986.
On LSA vectors of real text, the same settings had 0.977, 0.959 and 0.937. No constant suits both, so a node [calibrates its effort](live-recall.md) on its own searches.

## The length of a code

Codes of residuals after a random rotation were compared by the base reads that a search needs, for plain and shifted queries. Each read every record within two standard errors
of the tenth distance, over 256 queries. The bytes are computed.

| code | bytes a record | clustered | hard | Fashion-MNIST | LSA |
|---|---|---|---|---|---|
| int8 | 1,102 | 10, 11 | 10, 11 | 10, 11 | 11, 11 |
| 5 bits | 822 | 12, 16 | 12, 15 | 11, 12 | 11, 11 |
| **4 bits** | 726 | 13, 24 | 14, 20 | 11, 14 | 11, 11 |
| 3 bits | 630 | 16, 47 | 17, 35 | 12, 19 | 12, 12 |
| 2 bits | 534 | 25, 88 | 28, 72 | 14, 33 | 13, 14 |
| 4 bits around a single center | 722 | 54, 80 | 20, 30 | 16, 23 | 12, 12 |

Scans took 0.49-0.56 ms with 2, 3 or 4 bits, so short codes save memory and no time. A graph that was built from 4-bit codes lost 0.001-0.010 of recall, and one from 2-bit codes 0.013-0.021.
Four bits and many centers won, and became the [anchored codes](anchored-codes.md).

## More partitions or more replicas

A node with 6.7 times the rows took only 2.3 times as long for a search. Thin partitions therefore waste CPU time, and further search capacity should come from replicas of the index.
Replicas that only index, and do not vote, were proposed for that and not built.
