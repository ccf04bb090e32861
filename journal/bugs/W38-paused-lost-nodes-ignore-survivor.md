# W38: paused lost nodes ignored a moved survivor, and served stale reads

**Found by** a model tester of the fix of [L75](L75-recovered-copy-invites-originals.md), which caused it. 0.4.0 does not have it.

**How it showed.** n1 and n2 were paused, and n0 was recovered at a new address, with both in its `--join`. After they had resumed, they returned 404 for a record that n0 had acknowledged.
A single such node stayed unready. Without the move, they set their data aside.

**Cause.** Every process that was older than the recovery took the survivor for a copy.

**Fix.** A survivor stores which lost nodes it called without an answer during the recovery, at their known addresses or those of its `--join`. These accept its invitation.
A copy whose `--join` names only copies calls no original, so L75 stays as it was.

**Test.** `TestPausedLostNodesAcceptTheInvitationOfAMovedSurvivor` fails without the fix.

**Cost.** The file `cluster/silent-nodes`, a field of `Discover`, and up to 2 s in the recovery of a moved survivor.
A copy that is recovered with the originals in its `--join` while it cannot reach them counts as their survivor, as in 0.4.0.
If a moved survivor's `--join` gains the lost nodes only after the recovery, those that were merely paused still need a restart, as their log says. They cannot be told from the originals of L75.
