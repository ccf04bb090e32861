# W39: an original that had set damaged data aside joined a recovered copy

**Found by** a model tester of the fix of [H85](H85-emptied-node-refuses-survivor.md), which caused it.

**How it showed.** A recovered copy of n0 had n1 in its `--join`, which the originals ignored. n1 then lost its store, and started while n0 and n2 were down.
It joined the copy, and returned 404 for an acknowledged record, also after n0 and n2 had returned. Without n1 in the copy's `--join`, or with n0 and n2 running, it joined its own cluster.

**Cause.** An emptied node accepted the invitation of any recovered cluster in which its name was vacant.

**Fix.** It also needs evidence that the recovery was meant for it: the survivor [found it silent](W38-paused-lost-nodes-ignore-survivor.md), or its retired metadata lists it as lost.

**Tests.** `TestEmptiedOriginalRefusesTheInvitationOfARecoveredCopy` fails without the fix. `TestLostNodesJoinAMovedSurvivorWhoseJoinNamesThemOnlyAfterTheRecovery` covers the retired metadata.

**Cost.** A lost node with neither evidence, such as one with a damaged disk that a moved survivor never called, joins only if its `--join` names the survivor.
