# W118: a node with cells misses small clusters that were written before a large one

**Found by** a model tester of vector search.

**How it showed.** The data of [W117](bug-W117-full-node-misses-early-small-clusters.md) filled 70% of the node, which so kept its cells. Recall@10 was 0.81 to 0.84,
and 1.000 with `exact` or after writing in random order. It was 0.82 to 0.85 before the fixes of W81, W82 and H127, so it is no regression.
[The script](../test/knownbugs/scripts/w118_cells_miss_early_small_clusters.py) shows it.

**Cause.** The beam has a high gap ratio, so the search scans cells, and that scan ends without the small cluster. Why was not examined.
Its rows may lie in a cell whose centroid is far from the query, while `IsCellWorkSufficient` sees no late findings in the large cluster.
