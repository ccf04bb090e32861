# H127: a node without cells scans every record for unfiltered searches, and refuses them under load

**Found by** a model tester of vector search.

**How it showed.** A 256 MiB node held 549,000 clustered embeddings of 64 dimensions, 97% of its capacity, and so had no cells. Queries slightly outside their cluster
took 12 to 13 ms of CPU time each, and with 128 clients a sixth got `OVERLOADED`. Before the fix of [W53](bug-W53-query-between-clusters.md), or with cells, they took
0.9 to 1.4 ms and none was refused. [The script](../test/knownbugs/scripts/h127_full_node_refuses_unfiltered_searches.py) shows it.

At 512 MiB, with 64 clients and a writer, the node answered under a tenth as many such searches as before. It also refused 6% to 13% of the queries that were distributed
like the records. Recall was at least 0.998 before and after that fix.

**Cause.** `PlanAfterTraversal` takes a high gap ratio for an infinite dimension, which without cells leaves only measuring every match.
The ratio is also high for a query that is near one cluster, but outside the subspace of its records.

**Why it is open.** No fix was tried. Undoing that of W53 would restore wrong answers.
