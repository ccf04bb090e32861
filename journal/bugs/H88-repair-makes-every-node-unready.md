# H88: a repair made every survivor fail `/readyz` at once

**Found by** a model tester of the operator's tools.

**How it showed.** After one of four nodes was lost, no node was ready for 3.4 s with 120,000 records, and for 9.9 s with 500,000. A load balancer would have had no target.

**Cause.** All repairs started at once, each survivor was the only possible destination of one, and a node is not ready while it indexes a new replica.

**Fix.** No repair, drain or balancing move goes to the last ready node while another can become ready. A node cannot if it is leaving, or if a replica that it waits for
has no leader, no majority or no room, or is cut off, fenced or diverged. With 120,000 records, the tester's script then always found a ready node, in one run.

`/readyz` is unchanged, because it also tells a rolling restart that another node may go down. A second check for load balancers would not help in Kubernetes,
where one probe governs both the Service and the disruption budget.

**What failed.** The first version waited for replicas of a shard without a leader, which `TestUnappliedSplitSurvivesTheRepairOfTheParent` caught.

**Tests.** `TestRepairLeavesOneNodeReady` fails without the fix. `TestRepairDoesNotWaitForNodesThatCannotBecomeReady` covers the exception.

**Cost.** Where every survivor is a destination, the shards of one keep two copies until another has indexed its own, so the repair takes two rounds instead of one.
One node can be a load balancer's only target meanwhile. The fix needs an upgraded metadata leader.

**Superseded** by the fix of [R113](R113-repair-waits-for-another-repair.md), which removed this wait and its tests.
