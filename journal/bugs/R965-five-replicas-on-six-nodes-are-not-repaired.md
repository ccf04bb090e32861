# R965: with five replicas on six nodes in three zones, a lost node was never repaired

**Found by** a model tester.

**Cause.** A zone counted as down if fewer of its nodes were live than the two replicas that it may hold, although the five live nodes could hold every shard.

**Fix.** That rule applies only if the live nodes cannot hold a shard without giving a zone a majority.

**Test.** `TestFiveReplicasOnSixNodesAreRepaired`.
