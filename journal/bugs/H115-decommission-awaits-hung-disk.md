# H115: `decommission` of a node with a hung disk does not return

**Found by** a model tester of the operator's tools.

**How it showed.** The file system of one of four nodes was frozen. `status` called its disk slow, for which the documents advise removing the node.
The other nodes took all its replicas, but it stayed `decommissioning`, and the command had not returned after 45 s.
That happened in 3 of 3 runs, and in 0 of 3 with a working disk.

**Cause.** `removeDrainedNodes` waits until the node's own report has no replica. The node answers polls, but cannot delete its replicas.

**Fix.** The metadata leader counts a node as down once it has answered polls for 10 s with the same outdated state version, until it stores a later one.
Every move changes the state, so this needs no new message. The rules for a stopped node then apply.
A node that receives its own decommission stops even if it cannot store it. The verdict of slowness was rejected as the signal: a slow disk still finishes its moves.

**Tests.** `TestDecommissionDoesNotWaitForANodeThatStoresNoState` and `TestOnlyANodeThatStaysAtOneOutdatedVersionIsHung` failed without the fix.

**Cost.** The command returned after 10.5 to 12.2 s in five runs with a frozen file system. While such a node is a member, balancing pauses,
and after `--replace-after` its replicas are re-created elsewhere.
