# W82: queries midway between two wide clusters had a recall of 0.89

**Found by** a model tester of vector search.

**How it showed.** With `l2`, 105,000 records of 18 dimensions lay in 20 clusters, whose deviation was 0.62 of that of their centers. Queries near the midpoint of two
centers had a recall@10 of 0.889, and those near a center 0.993. It was 0.846 before the fix of [W53](W53-query-between-clusters.md).

**Cause.** The traversal stayed in one cluster. Its beam looked like any at the edge of a cluster: the median gap ratio was 1.40, and 1.27 for queries that were
distributed like the records.

**Fix.** At the edge of a cluster, slots link inward instead of to each other. If more than 15% of the nearest 44 slots have at most one edge from those slots,
the search scans cells. [H127](H127-full-node-refuses-unfiltered-searches.md) describes a node without cells.

These were tried first:

| attempt | recall@10 of midpoint queries |
|---|---|
| a beam of 64 on the upper layers | 0.87 |
| the same, and a second traversal from the seeds that the beam did not reach | 0.94, about that of a beam that costs as much |
| widening the beam to 352 | 0.95, and 0.86 in 26 dimensions |
| comparing the tenth distance with the first octile of a sample of slots | 0.99, but 0.945 among 600,000 rows |
| the same, scaled by the number of rows | 0.997, but 0.88 if such clusters hold a tenth of the rows |
| the fix, with a limit of 20% or 17% | 0.956 or 0.963 in that case |
| the fix, with a second traversal before the cells | as with the fix, and the mix cost no less |
| the fix, only if the distances on an upper layer are near those of the beam | about as with the fix, at no lower cost |

**Test.** `TestSearchKeepsRecallBetweenWideClusters` has 0.92 without the fix. The script that showed the bug reports 0.993. Of 142 combinations of distribution and query
in the index, with up to 600,000 rows, 140 had at least 0.988, with and without cells. Two in which the clusters held a tenth of the rows had 0.972 and 0.975.

**A model tester's verdict on the change to `TestNearAndDistantQueriesKeepRecall`.** The fix weakened that test. Its limits on recall stayed, but it had also required
that under 10 of 100 near queries scan in an index without cells. With the fix, 18 (`cosine`) and 22 (`l2`) do. The test passed because it was changed to price a scan at
10 ms, which gives 0 scans and does not count second traversals. The added scans are a real cost, but no fault: among 20,000 rows, a scan is estimated to cost less than
a second traversal.

The old limit cannot hold for all queries while the fix stands, because 15 and 17 of them lie at the edge of a cluster. The test now applies it, at the real price,
to the other queries (3 and 5 scans). It also requires under 25 scans in all, and keeps the check at the raised price.

**Cost.** It is high, because many ordinary queries lie at the edge of a cluster too, and more in a larger index. The table has the index's CPU ms per search in
`BenchmarkClasses`, with clustered embeddings and `cosine`, in three alternating runs on 4 cores of a busy AMD EPYC. 20,000,000 rows were not measured.

| rows | unfiltered, before | after | the mix, before | after | recall of the mix, before | after |
|---|---|---|---|---|---|---|
| 400,000 x 64 | 0.10-0.12 | 0.22-0.24 | 0.21-0.27 | 0.38-0.45 | 0.998 | 0.9995 |
| 3,000,000 x 64 | 0.16-0.21 | 0.72-0.88 | 0.34-0.44 | 0.74-0.99 | 0.992 | 0.9995 |
| 1,000,000 x 768 | 0.38-0.43 | 0.71-0.82 | 0.66-0.68 | 0.82-1.00 | 0.993 | 1.000 |

[A check of four cells](../search-cost.md#changes) has since replaced that scan.
