# H108: a damaged lost node does not join a moved survivor whose `--join` gained it only after `recover`

**Found by** the model developer of the fix of [W42](W42-old-lost-nodes-ignore-moved-survivor.md), with and without that fix, and shown by its tester. It is open.

**How it showed.** n0 was recovered at a new address with only itself in `--join`, and then restarted with n1 and n2 there. n1 returned without its `store` directory, set its data aside,
and stayed unready. It logged that its `--join` names a node outside the inviting cluster. It joined if n0's `--join` had named it during the recovery.

**Cause.** An emptied node accepts the invitation of a moved survivor only if the recovery called it without an answer, or its retired metadata lists it as lost. Neither holds here.

**Why it stays.** That rule keeps a damaged original from joining a recovered copy, which `TestEmptiedOriginalRefusesTheInvitationOfARecoveredCopy` requires. Nothing is lost or answered wrongly.

**Attempt in commit fb080b87.** An emptied node accepted any inviter that sought lost nodes at its address, which fixed this case unless the survivor was copied. It then equals W39.
But a damaged original joined a replacement in a recovered copy ([W76](W76-emptied-original-joins-replacement-in-copy.md)). [That rule](../lost-nodes-and-copies.md) caused five new bugs, and was undone.

**Fix by [declared identity](../declared-identity.md).** Invitations are gone. A lost node returns only through `reset` and its own `--join`, in which a successor takes precedence over lost nodes.

**Test.** `TestLostNodeReturnsThroughItsOwnJoin`.
