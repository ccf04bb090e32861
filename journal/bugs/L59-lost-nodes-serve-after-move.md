# L59: after `recover`, lost nodes kept serving if they or the survivor had moved

**Found by** a model tester of the operator's tools. [Incarnations](L5-recover-on-a-copy.md#fix-incarnations) caused it, so no release has it.

**Symptom.** Two nodes moved while the third was down, and were then declared lost. They returned, reached the survivor, and went on
returning deleted records and acknowledging writes. After a move of the survivor, a lost node without a stamp of it never joined.

**Cause.** The transport refuses calls between incarnations, so the ban did not arrive. Discovery followed only a descendant incarnation,
and only for a node that had a stamp and no leader.

**Fix.** A node sets its data aside if a member of its own metadata was recovered without it, in an ancestor, sibling or descendant incarnation.
That covers the nodes that the survivor never knew ([L31](L31-recover-unknown-members.md)). The checks against a recovery drill on a copy are:

| the survivor's address in the node's metadata | `--join` names the survivor | checks |
|---|---|---|
| none, or the same | yes | none, as without a move |
| none, or the same | no | a stamp is required, and the survivor has it |
| another | yes | the survivor has any stamp, and its old address is vacant; with a leader, a stamp is required |
| another | no | the same, but a stamp is required, and with a leader an [invitation](L74-lost-leader-ignores-invitation.md) |

A survivor invites the lost nodes that its own `--join` names. A metadata leader with a silent member inspects the addresses of `--join`,
because lost nodes that have elected a leader run no discovery. An emptied node waits for the other lost nodes in its `--join`, and does not exit.

**Tests.** `TestLostNodesSetTheirDataAsideAcrossAMove` failed before the fix in 4 of its 5 cases. `TestOriginalIgnoresARecoveredCopyInItsJoin` guards the drill.

**Cost.** While a member is silent, the leader resolves `--join` and makes up to three calls per poll.

**Remainder in 0.5.0.** The fix made the originals of a recovered copy set their data aside ([L66](L66-recovered-copy-retires-original.md)). Since then, a survivor
at a new address must name the lost nodes' cluster in its own `--join`. That entry proves that both cases cannot be right. The script is `l59_lost_nodes_ignore_unjoined_survivor.py`.

**Fix by [declared identity](../declared-identity.md).** Lost nodes stop at any contact with a successor, whichever side calls, and after any reboot.

**Test.** `TestLostNodesStopOnMeetingASuccessor`.
