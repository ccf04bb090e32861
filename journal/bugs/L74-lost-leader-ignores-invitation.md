# L74: lost nodes that had elected a leader ignored a moved survivor, and kept serving

**Found by** a model developer, who tested the fixes of [L59](L59-lost-nodes-serve-after-move.md) and [L66](L66-recovered-copy-retires-original.md). 0.4.0 does not have it.

**Symptom.** n0 was recovered at a new address, with the lost nodes in its `--join`. They returned with their unchanged `--join` while n0 was down.
After n0 had restarted, they still returned 404 for a record that n0 had acknowledged.

**Cause.** A member with a leader discarded invitations, and followed only a survivor that its own `--join` named.

**Fix.** It inspects the inviter, and treats an invitation like its own `--join`. The checks of stamps and old addresses still apply.
An invitation must therefore prove the survivor's `--join`, so a survivor no longer sends one to a possible original whose address it has only learned.

**Tests.** The last case of `TestLostNodesSetTheirDataAsideAcrossAMove`, and `TestRecoveredCopyInvitesNoOriginalAtALearnedAddress`. Both failed without the fix.

**Cost.** A recovered copy of n0 whose `--join` names the originals has the same disks and messages, if the original n0 has been down since the copy.
The originals then set their data aside, as in 0.4.0, and as they did before this fix once they had no leader. If n0 had run since, they kept it in 6 of 6 runs.
[L75](L75-recovered-copy-invites-originals.md) narrows that to originals that have restarted.
