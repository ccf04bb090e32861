# W53: in few dimensions, queries between clusters had a recall of 0.69 to 0.94

**Found by** a model tester of vector search.

**How it showed.** With `l2`, 60,000 records of 16 dimensions lay in 100 clusters. Queries near the origin had a recall@10 of 0.873, and those in a cluster 0.998.
In the index alone, 12 to 16 dimensions gave as little as 0.69, and `cosine` and `dot` gave 0.93.

**Cause.** A traversal stays in the first cluster that it enters. The planner recognized a query outside the data only by the nearly equal distances in its beam.
In few dimensions, they differ enough to pass for a neighborhood.

**Fix.** The planner also compares the distance of the tenth slot with the spacing of the slots in the beam. If the query is much farther from them than they are
from each other, the search scans cells.

**Test.** `TestSearchKeepsRecallBetweenClusters` fails under all three metrics without the fix. The script that showed the bug reports 0.997.
Of 220 combinations of distribution and query, 217 had at least 0.98 in the index. The others, with 0.943, 0.966 and 0.967, had 100 nearly equal queries at the origin,
which share most of their neighbors.

**Cost.** Some queries at the edge of a cluster now scan cells too, or every match on a node without cells. The table has the index's CPU ms per search in
`BenchmarkClasses`, in three alternating runs without and with the fixes of W51 and W53, on 4 cores of a busy AMD EPYC.

| rows | unfiltered, before | after | the mix, before | after |
|---|---|---|---|---|
| 400,000 x 64, clustered | 0.04 | 0.08-0.09 | 0.11-0.16 | 0.13-0.17 |
| 400,000 x 64, hard | 0.18-0.25 | 0.19-0.31 | 0.29-0.35 | 0.27-0.33 |
| 400,000 x 64, isotropic | 2.7-3.1 | 2.3-3.0 | 1.1-1.2 | 1.2-1.5 |
| 1,000,000 x 768, clustered | 0.21-0.24 | 0.20-0.29 | 0.31-0.37 | 0.36-0.45 |
