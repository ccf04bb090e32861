# R113: a repair whose destination is the last ready node started late

**Found by** a model reviewer of the documents.

**Symptom.** With one of four nodes lost and slow links, one of three repairs had not started 10 s after the first. It waited for up to 15 minutes.

**Cause.** A node failed `/readyz` until it had indexed a new replica, so the fix of [H88](H88-repair-makes-every-node-unready.md) kept one node out of the repair.

**Wrong belief.** That both could not hold, because rolling restarts rely on `/readyz`. They rely on it only after a start.

**Fix.** A ready node [stays ready](../zone-recovery.md#readiness) while it receives a replica. Placement no longer considers readiness.

**Tests.** `TestRepairsStartAtOnceAtEveryDestination` and `TestNodesStayReadyWhileTheyReceiveReplicas`.
