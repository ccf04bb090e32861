# U46: a cut-off node without requests stayed ready for the whole lag bound

**Found by** a model tester, in the [review of zones](../review-zones-and-retries.md).

**Cause.** Only a request probed the peers of a silent node, and so only a request could find it isolated.

**Fix.** The loop that keeps the readiness current makes the same probes once the node has heard from no peer for 0.6 s.

**Test.** `TestNodeWithoutRequestsFindsItsIsolation`.

**Cost.** A node without replicas hears only the poll of each second, so it asks three peers for their reports up to once a second.
