# W731: lost nodes served after a reboot if they had decommissioned one of two survivors

**Found by** a model tester of the fix for [H690](H690-power-loss-awaits-a-replaced-member.md), which caused it.

**How it showed.** Two of six nodes were down, each with half of the keys. The others re-created their replicas, decommissioned one of the two, and were then lost.
After a recovery from the two and a reboot, the lost nodes returned a deleted record and acknowledged a write.

**Cause.** The metadata dropped the former replicas of a node that left. The remaining survivor had only half of the keys, so the voters ruled out a recovery.
That survivor's own metadata still listed the other as a member.

**Fix.** The fractions of the nodes that leave are summed under the key 0, and count as silent. The sum is cleared when one poll has a report of every member.

**Tests.** `TestLostNodesAwaitASurvivorBesideADecommissionedOne` and `TestKeysOfADepartedNodeCountUntilEveryMemberReports`.

**Cost.** While a member stays down, each node that is decommissioned or replaced with its replicas on its disk adds to the sum. A reboot of all voters can then need `resume`.

**What remains.** Lost nodes that have decommissioned every survivor await nobody, as `w731_lost_nodes_serve_after_decommissioning_the_survivor.py` shows.
