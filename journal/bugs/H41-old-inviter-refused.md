# H41: an emptied, upgraded node refused the invitation of its 0.3.0 cluster

**Found by** a model tester of the fixes. The fix of [H32](H32-damaged-node-never-joins.md) had missed this case.

**Symptom.** The first upgraded node set its damaged data aside. Its seed was decommissioned, and it never joined again. Release 0.4.0 did.

**Cause.** A node judges an invitation by the inviter's metadata, which 0.3.0 sends only to a caller that names an older version.

**Fix.** If the inviter sends none, the node asks again with version 1.

**Test.** `TestUpgradedReplacementIsInvitedByOutdatedNodes` failed before the fix, with the binary of 0.3.0.

**Cost.** One more call for each such invitation.
