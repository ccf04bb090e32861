# L36: a client switched to a copy that never held all its endpoints

**Found by** a model tester of the fixes to the identity of clusters.

**How it showed.** A node of a copied cluster held the first of a client's two endpoints, gave it back, and later held the second.
A running import then wrote 21,000 records to the copy.

**Cause.** A client follows a new incarnation once every endpoint has reported it. The Go client kept such a report after the endpoint
had answered from the original again. Both clients also counted a report of any age from an endpoint that they had not asked since.

**Fix.** An answer from the client's own cluster removes that endpoint's report. When an endpoint's report changes, the others must repeat theirs.

**Test.** `TestBindingFollowsOnlyAMoveOfEveryEndpoint` has further steps, and failed before the fix. Python's test also requires the repeated report.

**Cost.** After a move of the whole cluster, a client with N endpoints needs N - 1 further refusals before it follows.
