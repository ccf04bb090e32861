# H107: a lost node that a moved survivor has invited waits for one that it has not

**Found by** a model tester of the fix of [W38](bug-W38-paused-lost-nodes-ignore-survivor.md). 0.4.0 does not have it.

**How it showed.** n0 was recovered at a new address, with only n1 in its `--join`. n1 and n2 returned with their unchanged `--join`.
n1 set its data aside, and both stayed unready. Both joined if n0's `--join` named n2 too, or if theirs named n0.

**Cause.** An emptied node prefers a member in its own `--join` to an invitation, so n1 keeps asking n2, which has no majority. Nothing tells n2 the survivor's address.

**Fix.** The invitation wins if the node has set its data aside for that recovery, the recovery called it without an answer, and its `--join` leads only to lost nodes, empty nodes and the recovered cluster.
An original that was emptied for another reason, or that reaches the original of the survivor, keeps the preference. Once n1 has joined, it invites n2, which checks the stamps and old addresses.

**Test.** `TestLostNodesJoinAMovedSurvivorWhoseJoinNamesOnlyOneOfThem` failed before the fix.

**Cost.** An empty node inspects each inviter once more. If n1 has taken a copy for its survivor, because the copy's `--join` named it and the original n0 has stayed down, n2 now does so too.
