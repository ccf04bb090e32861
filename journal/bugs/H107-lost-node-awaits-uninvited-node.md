# H107: a lost node that a moved survivor has invited waits for one that it has not

**Found by** a model tester of the fix of [W38](W38-paused-lost-nodes-ignore-survivor.md). It is open. 0.4.0 does not have it.

**How it showed.** n0 was recovered at a new address, with only n1 in its `--join`. n1 and n2 returned with their unchanged `--join`.
n1 set its data aside, and both stayed unready. Both joined if n0's `--join` named n2 too, or if theirs named n0.

**Cause.** An emptied node prefers a member in its own `--join` to an invitation, so n1 keeps asking n2, which has no majority. Nothing tells n2 the survivor's address.

**Why it stays.** That preference also keeps an emptied original from joining a recovered copy while its own cluster runs. Nothing is lost or answered wrongly.
A fix let the invitation win if the node had set its data aside for that recovery. It caused [W46](W46-originals-join-recovered-copy.md), and was reverted.

**Attempt in commit fb080b87.** A survivor whose directory was not copied also invited the addresses that the emptied node knew, which fixed this case.
After a move by copying, it equals W46. [That rule](../lost-nodes-and-copies.md) caused five new bugs, and was undone.

**Fix by [declared identity](../declared-identity.md).** Invitations are gone. A lost node returns only through `reset` and its own `--join`, in which a successor takes precedence over lost nodes.

**Test.** `TestLostNodeReturnsThroughItsOwnJoin`.
