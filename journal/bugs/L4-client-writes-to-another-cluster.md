# L4: a client acknowledged writes that it had sent to another cluster

**Found by** a model tester of the clients.

**How it showed.** Two nodes moved, a second cluster took their addresses, and the client's only configured endpoint restarted.
2,120 to 3,294 of about 9,000 acknowledged puts existed only in the second cluster.

**Cause.** No request or response named a cluster. The Go client retried at any address that a route had named in the last 10 minutes.
The same held for a reused configured address, in the Go client, the command line and the Python client, which split 10 puts evenly
between two clusters. `bench` also sent HTTP requests to every address in `status`, including those of stopped nodes.

**Fix.** A node names its cluster in each response (`Lagbound-Cluster`), and refuses a request that names another with `UNAVAILABLE`.
Both clients bind to the first value from a configured endpoint, send it, and check each response. The value includes the incarnation,
so a copy of the cluster counts as another cluster. A client follows a new incarnation of its own cluster only when every configured
endpoint has reported it: a new client would have no other choice either.

Forgetting routed addresses sooner was rejected. It leaves a window, and does nothing for configured addresses.

**Tests.** `TestAnotherClusterAtTheSameAddressRefusesTheClient` and Python's `test_writes_go_to_one_cluster` failed before the fix.
`TestRoutedAddressMustStayInTheCluster` covers the client's own check.

**Cost.** One header of 33 characters each way; its time was not measured. A program must create a new client after its cluster was
created again at the same addresses. The Go client sends nothing to a node before 0.5.0 that is not in its endpoints, which adds a hop
during an upgrade. A new client whose endpoints already lie in two clusters cannot know which one was meant, and takes the first.
