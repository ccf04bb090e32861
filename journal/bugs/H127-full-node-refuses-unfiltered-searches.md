# H127: a node without cells scanned every record for unfiltered searches, and refused them under load

**Found by** a model tester of vector search.

**How it showed.** A 256 MiB node held 549,000 clustered embeddings of 64 dimensions, 97% of its capacity, and so had no cells. Queries slightly outside their cluster
took 12 to 13 ms of CPU time each, and with 128 clients a sixth got `OVERLOADED`. Before the fix of [W53](W53-query-between-clusters.md), or with cells, they took
0.9 to 1.4 ms and none was refused.

At 512 MiB, with 64 clients and a writer, the node answered under a tenth as many such searches as before. It also refused 6% to 13% of the queries that were distributed
like the records. Recall was at least 0.998 before and after that fix.

**Cause.** `PlanAfterTraversal` took a high gap ratio for an infinite dimension, which without cells left only measuring every match.
The ratio is also high for a query that is near one cluster, but outside the subspace of its records.

**The fix that was undone.** Without cells, a beam that is acceptable but may lie in a gap is checked by a new traversal with a beam of at least 1,024, if that costs less than measuring
every match. That traversal answers if the first had missed at most a tenth of its results. Otherwise the query does lie between clusters, and every match is measured.
Accepting the wide beam without that comparison lowered the recall of such queries to 0.967 among 600,000 rows.

**Its effect.** In a test of the index, all 100 queries scanned without that fix, and under 10 with it. On 4 cores, the script that showed the bug went from
9.2 to 1.9 ms of CPU time per answer, and from 27 refusals in 2,313 searches to none in 5,158.

**Its cost.** A query that lay between clusters took 1 to 3 ms more before its scan. A beam that is rejected for another reason still leads to a scan, as
under `dot` with embeddings of unequal lengths ([W81](W81-dot-search-misses-boosted-embeddings.md)).

**Why it was undone.** That fix caused [W117](W117-full-node-misses-early-small-clusters.md): both traversals can miss the same cluster, and recall@10 fell to 0.23.
A wrong answer is worse than a visible refusal, so a high gap ratio leads to a scan again.
A script showed it: on 8 busy cores, 596 of 1,370 searches were refused, and an answer took
10.8 ms of CPU time.

**Fix.** The record capacity of every node now includes its cells, so only a node above its capacity lacks them. That costs small nodes records: 1,360,000 x 64 instead of
1,510,000 at 512 MiB, and 87,000 instead of 101,000 at 128 MiB. Three attempts to answer without cells had each caused another bug.

**Test.** `TestCellsAreDroppedOnlyAboveTheCapacityAndReturn` and `TestCapacityIncludesTheCells`.
