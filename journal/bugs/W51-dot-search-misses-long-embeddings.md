# W51: under `dot`, a few long embeddings lowered recall

**Found by** a model tester of the core.

**How it showed.** One node took 60,000 clustered embeddings of 64 dimensions, and then 30 that were about 4 times as long, in random directions.
Random queries had a recall@10 of 0.87 to 0.91, and of 0.947 after the fix of [W50](W50-distant-query-loses-recall.md). In the index alone,
256 dimensions gave 0.92, and distant `l2` queries 0.96.

**Cause.** A long embedding joins the cell of a cluster. Cells are ranked by their centroid and their mean radius, which one row hardly changes, so a scan ended
before that cell. A query within a cluster was answered by the graph, whose beam showed no sign of longer embeddings elsewhere.

**Fix.** Each cell also tracks its largest residual. Before a scan ends, under any metric, it visits the cells in which that is 1.5 times the typical one and could
reach the results. Under `dot`, a traversal does not answer if the index has held a much longer embedding than the nearest one that it found. Neither value is stored,
so older indexes gain too.

**Test.** `TestSearchFindsLongEmbeddings` fails in all three cases without the fix. The script that showed the bug reports 0.995.

**Cost.** Under `dot`, one long embedding makes searches scan cells, or every match on a node without cells, until the index is loaded again without it.
[W53](W53-query-between-clusters.md) has the cost for ordinary searches.
On a full node, half of all cells exceeded the ratio of 1.5, so it is [now 2](../search-cost.md#changes).
