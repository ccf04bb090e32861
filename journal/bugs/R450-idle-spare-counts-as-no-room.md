# R450: an idle spare caused a false warning, and did not count for `decommission`

**Found by** a model tester.

**How it showed.** With three nodes and a spare, `status` warned that no replica could be re-created, and the decommission of a running node was refused.

**Cause.** Both checks counted only the nodes in the layout, and a spare entered it only for a node that was down.

**Fix.** The warning counts the idle spares. A decommission takes one if the other nodes are too few, lack room, or would give a zone a majority. It takes none otherwise, so a cluster can shrink and keep its spares.

**Tests.** `TestDecommissionUsesASpareOnlyIfItNeedsOne`.
