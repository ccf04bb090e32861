# H1000: before a finalization, the loss of a zone during a move stops a shard

**Status:** fixed for added nodes, and open for a decommission and a repair. **Found by** the model developer who fixed [H402](H402-zone-loss-during-a-move.md).

**How it showed.** Three nodes of 0.6.0 were upgraded with `--postpone-finalization`, and a fourth joined. Its zone was killed at a promotion, and two shards had no majority.

**Cause.** Nodes of 0.6.0 cannot read a [joint configuration](../joint-configurations.md), so a move has single steps until no node can return to that release.

**Fix for added nodes.** Until the finalization, the placement starts no balancing move, and no growth of the metadata group, whose promotion would make the voters depend on one zone. `status` names the nodes that wait.
`TestOnlyRepairsPassThroughAVitalZoneWithoutJointChanges` covers it.

**Cost.** In three zones, an added node takes no load until the upgrade is finalized.

**Why the rest is open.** Let a1 move to a2, beside b and c. A single step leads either to the voters a1, a2, b and c, which zone a stops, or to b and c, which each of their zones stops. So only not moving avoids it.
A finalization needs every member, so a decommission or a repair that waited for it could wait for ever: the node that leaves may be dead, or unable to run the new release. A metadata leader of 0.6.0 balances by its own rules.

**Test.** `h1000_zone_loss_during_a_move_before_finalization.py` now decommissions a node.
