# W731: lost nodes served after a reboot if they had decommissioned one of two survivors

**Found by** a model tester of the fix for [H690](H690-power-loss-awaits-a-replaced-member.md), which caused it.

**How it showed.** Two of six nodes were down, each with half of the keys. The others re-created their replicas, decommissioned one of the two, and were then lost.
After a recovery from the two and a reboot, the lost nodes returned a deleted record and acknowledged a write.

**Cause.** The metadata dropped the former replicas of a node that left. The remaining survivor had only half of the keys, so the voters ruled out a recovery.
That survivor's own metadata still listed the other as a member.

**Fix.** The fractions of the nodes that leave are summed under the key 0, and count as silent. The sum is cleared when one poll has a report of every member.

**Tests.** `TestLostNodesAwaitASurvivorBesideADecommissionedOne` and `TestKeysOfADepartedNodeCountUntilEveryMemberReports`.

**Cost.** While a member stays down, each node that is decommissioned or replaced with its replicas on its disk adds to the sum. A reboot of all voters can then need `resume`.

## Before the finalization

A leader of 0.6.0 drops the record of former replicas. A member that had lost only some replicas, or a spare that had lost all, then looked like any other, and the lost nodes served after a reboot without it.

**Fix.** Until the finalization, voters that have all rebooted await every member. The finalization itself now records each member's former replicas, which the next poll used to do up to a second later.
A record on each upgraded node was rejected, because it would lack the moves from before that node's upgrade.

**Tests.** `TestLostNodesAwaitASurvivorThatWasASpareBeforeTheFinalization` and `TestEveryMemberMayBeReplacedBeforeTheFinalization`.

**Cost.** If all machines lose power during an upgrade and one stays down, every shard waits for it or for `resume`. Before, only its own shards did, and none waited for a spare.

## A recovery from decommissioned nodes only

**Status:** open, and no fix exists that lets a cluster remove a dead node. A rule may use any stored state and any messages. It should have these properties:

- **A.** An operator can remove a dead node, after which a power loss of all remaining nodes needs no operator.
- **B.** `recover` continues from an intact disk with every key, without any other node.
- **C.** The nodes that a recovery has given up serve nothing after a reboot.

| step | execution 1 | execution 2 |
|---|---|---|
| 1 | n0 stops. The operator removes it, with whatever commands A needs. | The same. |
| 2 | n1 to n3 lose power. | The same. |
| 3 | n0 stays off. | n0 starts. Its disk predates its removal, so by B it is recovered. It acknowledges a delete, and stops. |
| 4 | n1 to n3 boot. | The same. |

n1 to n3 have the same disks, and receive the same messages, in both. By A, they return the record in execution 1, so they do in execution 2. That contradicts C.
Release 0.6.0 promised C without this exception, and had the same fault.

| idea | why it fails |
|---|---|
| Await a decommissioned node until it has acknowledged its removal | A dead node never does, so every later power loss needs `resume`, against A. |
| Await it until a second command, or for some time | That only lengthens step 1. |
| Let `recover` refuse a decommissioned node | A node that has learned of its removal already exits at each start. n0 has received nothing since it stopped. |

A model tester found the same for a survivor that an empty node had replaced under its name (W1100). That is another way to remove a dead node in step 1, so the proof covers it.
`w1100_lost_nodes_serve_after_replacing_the_survivor.py` shows it.

A contact with the recovered cluster does stop the lost nodes for good, as `TestLostNodesAwaitASurvivorThatIsNoMember` shows.
`w731_lost_nodes_serve_after_decommissioning_the_survivor.py` is execution 2, and is expected to fail.
