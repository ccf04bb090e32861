# W117: a node without cells misses small clusters that were written before a large one

**Found by** a model tester of vector search.

**How it showed.** With `l2` in 32 dimensions, a 128 MiB node took 500 clusters of 10 records, and then 90,000 records in a subspace of 8 dimensions beside them.
At 96% of its capacity, it had no cells. Queries at 56% of the way from the subspace to a small cluster had a recall@10 of 0.23, and 1.000 with `exact`.
With 200 clusters and queries at 70%, it was 0.59 to 0.61. In similar data, 25 queries inside small clusters had as little as 0.88. Writing in random order gave 0.998.

It was a regression from the fix of [H127](H127-full-node-refuses-unfiltered-searches.md), before which all these cases had 1.00. Release 0.4.0 had 0.125 in the second.
It is worse than H127, whose refusals were visible, but it needs rarer data.

**Cause.** No later record links to such a cluster, so a wider beam is unlikely to reach it. The first beam has a high gap ratio, which used to cause a scan.
`PlanAfterTraversal` then accepted a second traversal that agreed with the first, and both missed the same slots. The missing edges are inferred from the control.

**Fix.** After a high gap ratio, a node without cells measures every match again. Only a high `CoreSingleShare` leads to a second traversal.

**Test.** `TestSearchWithoutCellsFindsEarlySmallClusters` and `TestHighGapRatioWithoutCellsMeasuresEveryMatch` fail without the fix.
The script that showed the bug went from 0.252 to 1.000.

**Cost.** This undoes the fix of H127, which has the figures and a later fix.
