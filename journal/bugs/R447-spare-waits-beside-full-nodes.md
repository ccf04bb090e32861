# R447: a spare of the same size did not take over in a full cluster

**Found by** a model tester, after the recorded fault U47.

**How it showed.** Three nodes had refused creates, and one was killed. The spare took two of its three shards, and the third kept two replicas.

**Cause.** Creates fill a node to 100% of its capacity, and a successor was filled only to 98%.

**Fix.** The nodes of a copyset without leftover nodes hold the same records. A successor now takes them all if a voter has no more memory than it has, whatever its own estimate of its capacity.

**Tests.** `TestSpareOfTheSameSizeTakesOverInAFullCluster`, and `TestSmallerSpareIsNotOverfilled` for the limit that remains.
