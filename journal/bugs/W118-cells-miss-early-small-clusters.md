# W118: a node with cells misses small clusters that were written before a large one

**Found by** a model tester of vector search.

**How it showed.** The data of [W117](W117-full-node-misses-early-small-clusters.md) filled 70% of the node, which so kept its cells. Recall@10 was 0.81 to 0.84,
and 1.000 with `exact` or after writing in random order. It was 0.82 to 0.85 before the fixes of W81, W82 and H127, so it is no regression.

**Cause.** The beam has a high gap ratio, so the search scans cells. `IsCellWorkSufficient` sees no late findings in the large cluster, and then only cells with outliers
remain. The attempts below indicate that a cell with several small clusters is wide as a whole, and so has no outlier. The bound on a cell's rows also assumed that
none lies in the direction of the query from the centroid, as these do.

| cells that remain | cosine in the bound | recall@10 |
|---|---|---|
| those with outliers | as before | 0.817 |
| also those whose mean scale is over 1.5 times that of the scanned rows | as before | 0.872 |
| also those whose largest scale is | as before | 0.851 |
| all | as before | 0.895 |
| those with outliers | 1 | 0.839 |
| as in the second row | 1 | 1.000, but unfiltered searches took 1.3 to 1.9 times the CPU time in one run |

**Fix.** Only after a high gap ratio, `RestrictToOutliers` also keeps the wide cells of the second row, and bounds only those with a cosine of 1.

**Test.** `TestSearchWithCellsFindsEarlySmallClusters` fails without the fix. The script that showed the bug reported 1.000 in three runs.

**Cost.** A query in a gap may scan every wide cell. Other queries scan the same cells as before. The table has the index's CPU ms per search in `BenchmarkClasses`,
in three runs of both builds at once on 8 cores of a busy machine.
Among 900,000 x 48 with clusters of very different widths, a model tester measured 2.1 to 3.6 times the CPU time for queries in a gap, in two runs. Larger indexes were not measured.

| data | queries | unfiltered, before | after | the mix, before | after |
|---|---|---|---|---|---|
| clustered, 200,000 x 64 | ordinary | 0.27-0.35 | 0.28-0.31 | 0.37-0.49 | 0.37-0.41 |
| the same | shifted | 0.92-1.00 | 0.96-1.26 | 0.61-0.79 | 0.67-0.77 |
| hard, 100,000 x 256 | ordinary | 0.54-0.59 | 0.49-0.64 | 0.45-0.65 | 0.47-0.56 |
| the same | shifted | 0.60-0.82 | 0.77-1.09 | 0.69-0.84 | 0.60-0.77 |
