# U41: the destinations of moves became unready when their source failed

**Found by** a model tester.

**How it showed.** With `--replicas 1`, the decommission of a node with a hung disk made every other node fail `/readyz`, so a load balancer would have dropped the healthy shards too.
It repeated with a source that was paused during its moves.

**Cause.** A node is unready while one of its replicas does not serve and no peer serves that shard. That included the replicas that it had yet to receive, and a decommission makes many nodes destinations.

**Fix.** After its start, only the shards in which the node votes count.

**Test.** `TestDestinationsStayReadyIfTheSourceOfTheirMovesFails`.

**The other half of the report** is no fault. With `--replicas 2`, a hung disk takes the majority of its shards, so no replica of theirs can move. In three runs, `decommission` of another node
named the hung disk at the end of its timeout.
