# R67: `purge cancel` times out at an endpoint that is cut off

**Found by** a model tester of the operator's tools.

**How it showed.** A firewall cut one of three nodes off from its peers. Of 24 `purge cancel` commands with all three endpoints, 4 to 11 failed
with `OUTCOME_UNKNOWN` after 10 s, in each of 3 runs. None failed in 3 runs in which that node was killed instead.
`expiry set` failed likewise at a node whose disk hung.

**Cause.** `GetJob`, which `CancelJob` calls, and `checkNewField` wait 10 s for `Refresh`, which is the command's whole default timeout.
`Update` gives up after 3 s, so that the client can try another endpoint.

**Fix.** Both use the 3 s of `Update`. An update also waits at most 5 s for the node's own disk to store its result, where it used the request's whole timeout.

**Tests.** `TestRequestsToAnIsolatedNodeLeaveTimeForAnother` and `TestUpdateReturnsBeforeItsDeadlineOnAHungDisk` failed without the fix.

**Cost.** Not measured. A client must retry these requests if an election takes over 3 s, or storing the state over 5 s.
