# H56: two intact nodes formed no majority, if one had missed a move and the other had moved again

**Found by** a model tester of the operator's tools. [Incarnations](L5-recover-on-a-copy.md#fix-incarnations) caused it, so no release has it.

**Symptom.** Every write was `UNAVAILABLE` while the third node was down.

**Cause.** The unmoved node followed only a peer that had recorded its address, and recording needed a majority with that node.

**Fix.** The checks for a copy use the address at which the peer answers. If the peer's metadata records another one, the node takes only
the metadata, and ordinary discovery then checks that no process remains at the recorded address.

**Test.** `TestMemberFollowsANodeThatHasMovedAgain` failed before the fix.

**Cost.** None.
