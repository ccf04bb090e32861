# L75: the invitation of a recovered copy made its originals set their data aside

**Found by** the model developer of the fix of [L74](bug-L74-lost-leader-ignores-invitation.md), which brought it back, and shown by a model tester of that fix. 0.4.0 has it too.

**How it showed.** n0 was stopped and copied, and stayed down. The copy was recovered, and then restarted with n1 and n2 in its `--join`.
They had served all along, but set their data aside. A record that they had acknowledged after the copy was absent.

**Cause.** They took the invitation for that of a survivor that had moved.

**First fix.** A process that had had a Raft stream from the survivor's ID ignored the invitation. That missed originals that had restarted, and caused W38 and W43.

**Fix.** Under [the rule for copied directories](lost-nodes-and-copies.md), a copy invites only at the addresses that its `--join` had during `recover`.

**Tests.** `TestRestartedOriginalsIgnoreACopyWhoseJoinNamesThemOnlyAfterItsRecovery` failed before the fix, and `TestOriginalsThatRanThroughTheRecoveryOfACopyIgnoreItsInvitation` before the first.

**Cost.** The remainder of [W43](bug-W43-paused-lost-nodes-ignore-late-join.md).

**Open remainder.** `l75_recovered_copy_retires_originals.py` recovers the copy with the stopped originals in its `--join`, and the original n0 stays down.
Those are the steps of the documented recovery of a survivor that was moved by copying, so no fix is possible. The data stays in `retired-*`.
