# H1104: a former spare that was too slow left its zone without repairs

**Found by** a model tester. It is a remainder of H967, and in no release.

**Symptom.** A spare had taken over, and was later replaced as too slow. The decommission of its successor then gave another zone a majority of every shard, and after that successor's loss no repair began.

**Cause.** A spare keeps its flag after a takeover. Without replicas it therefore looked idle, and its zone absent.

**Fix.** A node that is marked as too slow belongs to the layout.

**Test.** `TestSlowNodeTakesTheReplicasThatWouldGiveAZoneAMajority`. The tester's script passed once on node processes.
