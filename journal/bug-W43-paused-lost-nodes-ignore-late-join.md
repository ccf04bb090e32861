# W43: paused lost nodes keep serving if a moved survivor's `--join` gains them only after `recover`

**Found by** a model tester of the fix of [L75](bug-L75-recovered-copy-invites-originals.md), which caused it, and shown by the tester of [W38](bug-W38-paused-lost-nodes-ignore-survivor.md).

**How it showed.** n1 and n2 were paused or partitioned. n0 was recovered at a new address, with only itself in `--join`, and then restarted with n1 and n2 there.
They ignored its invitation, and served a record whose delete n0 had acknowledged. Their logs asked for a restart.

**Cause.** A process that was older than the recovery accepted the invitation only if the recovery had called it without an answer.

**Fix.** Under [the rule for copied directories](lost-nodes-and-copies.md), the age of a process no longer counts. A survivor whose directory was not copied has no original.

**Test.** `TestPausedLostNodesJoinAMovedSurvivorWhoseJoinNamesThemOnlyAfterTheRecovery` failed before the fix.

**Cost.** The remainder now includes lost nodes that have restarted.

**Open remainder.** If the survivor was moved by copying, all disks, flags and messages equal those of L75, so one of the two must fail. Ignoring the survivor destroys nothing,
and its log names the remedy. `w43_paused_lost_nodes_ignore_late_join.py` now shows that case.
