# H13: `decommission` of a running node with a full disk never returned

**Found by** a model tester of membership.

**Symptom.** A full node had given up its replica. Its decommission moved nothing, and the shard stayed on two replicas.

**Cause.** `drainNodes` waited until every target node was a voter, including the one that could not receive its replica.

**Fix.** During a drain, a target node that is no voter and has no room is replaced at once, as in a repair. That also unblocks
the decommission of another node of the same shard.

**Test.** `TestDecommissionDoesNotWaitForAReplicaOnAFullNode`.

**Cost.** None.
