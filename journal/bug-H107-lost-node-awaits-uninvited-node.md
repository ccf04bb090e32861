# H107: a lost node that a moved survivor has invited waits for one that it has not

**Found by** a model tester of the fix of [W38](bug-W38-paused-lost-nodes-ignore-survivor.md). 0.4.0 does not have it.

**How it showed.** n0 was recovered at a new address, with only n1 in its `--join`. n1 and n2 returned with their unchanged `--join`.
n1 set its data aside, and both stayed unready. Both joined if n0's `--join` named n2 too, or if theirs named n0.

**Cause.** An emptied node prefers a member in its own `--join` to an invitation, so n1 keeps asking n2, which has no majority. Nothing tells n2 the survivor's address.

**First attempt.** The invitation won if the node had set its data aside for that recovery. That caused [W46](bug-W46-originals-join-recovered-copy.md), and was reverted.

**Fix.** The preference stays. A survivor whose directory was not copied learns the addresses that an empty node in its `--join` knows, and so invites n2 too, which makes its own checks.

**Test.** `TestLostNodesJoinAMovedSurvivorWhoseJoinNamesOnlyOneOfThem` failed before the fix.

**Cost.** It was not measured.

**Open remainder.** For a survivor that was moved by copying, everything equals W46, so under [the rule for copied directories](lost-nodes-and-copies.md) n1 waits.
`h107_lost_node_awaits_uninvited_node.py` now shows that case.
