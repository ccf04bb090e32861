# H967: a decommission gave zones a majority beside a node that was too slow

**Found by** a model tester of [the replacement of lagging nodes](../lagging-replicas.md), which no release has had.

**How it showed.** One of a zone's two nodes had been replaced as too slow. The decommission of the other moved all replicas to the two other zones, and the loss of one of them stopped four of six shards.

**Cause.** Such a node took replicas again only if a drain was blocked, and a drain may give a zone a majority instead.

**Fix.** Each plan first tries the drains' moves. If one has no destination, or only one that gives a zone a majority, the nodes that were too slow are eligible again.

**Test.** `TestSlowNodeTakesTheReplicasThatWouldGiveAZoneAMajority`.
