# H108: a damaged lost node does not join a moved survivor whose `--join` gained it only after `recover`

**Found by** the model developer of the fix of [W42](bug-W42-old-lost-nodes-ignore-moved-survivor.md), with and without that fix, and shown by its tester.

**How it showed.** n0 was recovered at a new address with only itself in `--join`, and then restarted with n1 and n2 there. n1 returned without its `store` directory, set its data aside,
and stayed unready. It logged that its `--join` names a node outside the inviting cluster. It joined if n0's `--join` had named it during the recovery.

**Cause.** An emptied node accepted the invitation of a moved survivor only if the recovery had called it without an answer, or its retired metadata listed it as lost.

**Fix.** It accepts a survivor that seeks lost nodes at its address under [the rule for copied directories](lost-nodes-and-copies.md), as a node with data does.

**Test.** `TestDamagedLostNodeJoinsAMovedSurvivorWhoseJoinNamesItOnlyAfterTheRecovery` failed before the fix.

**Cost.** It was not measured. A survivor that was moved by copying is still refused, as [W39](bug-W39-emptied-original-joins-copy.md) requires. That is part of the remainder of W43.
