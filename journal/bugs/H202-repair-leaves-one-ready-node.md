# H202: a repair left one ready node

**Symptom.** After the loss of a zone of 12 nodes, 7 of 8 survivors failed `/readyz` at once, although each answered every search. A link that failed in one
direction between two zones made 4 of 6 nodes unready.

**Cause.** Readiness required every replica to serve, including one that was being added, or whose leader was beyond the broken link.

**Fix.** A ready node [stays ready](../zone-recovery.md#readiness) while a peer answers for it, and leadership moves to a voter that reaches the others.

**Tests.** `TestNodesStayReadyWhileTheyReceiveReplicas` and `TestLeadershipMovesToTheNodeThatReachesTheOthers`. `TestEmptiedNodeIsUnreadyUntilItVotesAndServes`
and `TestNodeThatIsCutOffBecomesUnready` cover what must not change.
