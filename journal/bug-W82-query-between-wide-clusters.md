# W82: queries midway between two wide clusters have a recall of 0.89

**Found by** a model tester of vector search.

**How it showed.** With `l2`, 105,000 records of 18 dimensions lay in 20 clusters, whose deviation was 0.62 of that of their centers. Queries near the midpoint of two
centers had a recall@10 of 0.889, and those near a center 0.993. It was 0.846 before the fix of [W53](bug-W53-query-between-clusters.md).
[The script](../test/knownbugs/scripts/w82_query_between_wide_clusters_loses_recall.py) shows it.

**Cause.** `PlanAfterTraversal` accepts a beam that lacks results: a node without cells, which otherwise measures every match, has the same recall.
Probably the gap ratio stays below its limit because the slots at the edge of a cluster are far apart. That was not measured.
