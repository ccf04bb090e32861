# H116: a hung disk blocks the decommission of another node

**Found by** a model tester of the operator's tools.

**How it showed.** The file system of n0, one of five nodes, was frozen. `decommission n1` had not returned after 40 s, and n1 had all its replicas,
although three other nodes were healthy. That happened in 3 of 3 runs, and in 0 of 3 with a working disk.

**Cause.** The node answered polls, so placement waited for its replicas to serve, and chose it as a destination.
Two more waits needed only a destination that goes down: the metadata group kept it in its target, and so did a shard if the decommissioned node was stopped.

**Fix.** The node counts as down, as in [H115](H115-decommission-awaits-hung-disk.md). A decommission replaces a destination that is down in both further cases.
If the decommission is impossible without the hung node, the request returns `OUTCOME_UNKNOWN` with that node's name, and the moves continue when its disk resumes.

**Tests.** These failed without the fix: `TestDecommissionDoesNotWaitForANodeThatStoresNoState`, `TestDecommissionNamesTheHungDiskThatBlocksIt`,
`TestDecommissionOfAStoppedNodeReplacesADestinationThatGoesDown` and `TestDecommissionDoesNotWaitForAMetadataDestinationThatGoesDown`.

**Cost.** With six or seven nodes, the command returned after 4 to 16 s in three runs. The error took 43 and 45 s, with the client's retries.
A waiting request polls every node once per poll interval.
