# W43: paused lost nodes keep serving if a moved survivor's `--join` gains them only after `recover`

**Found by** a model tester of the fix of [L75](L75-recovered-copy-invites-originals.md), which caused it, and shown by the tester of [W38](W38-paused-lost-nodes-ignore-survivor.md). It is open.

**How it showed.** n1 and n2 were paused or partitioned. n0 was recovered at a new address, with only itself in `--join`, and then restarted with n1 and n2 there.
They ignored its invitation, and served a record whose delete n0 had acknowledged. Their logs asked for a restart.

**Cause.** A process that is older than the recovery accepts the invitation only if the recovery called it without an answer.

**Why it stays.** In L75, n0 is copied and stays down, the copy is recovered as a drill, and its `--join` then gains the originals.
If those were paused meanwhile, all disks, flags and messages are the same as here, so one of the two must fail.
Accepting the invitation was the behavior before the fix of L75, and made healthy originals set their data aside. Ignoring it destroys nothing.

**Attempt in commit fb080b87.** The invitation of a survivor whose directory was not copied was always accepted. That fixed this case. After a move by copying, which equals L75,
even restarted lost nodes then kept serving. [That rule](../lost-nodes-and-copies.md) caused five new bugs, and was undone.

**Fix by [declared identity](../declared-identity.md).** Lost nodes stop at any contact with a successor, whichever side calls, and after any reboot.

**Test.** `TestLostNodesStopOnMeetingASuccessor`.
