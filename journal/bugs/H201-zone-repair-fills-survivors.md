# H201: the repair of a lost zone filled the survivors

**Symptom.** Six nodes in three zones were 70% full. After `--replace-after` without one zone, the survivors were 93% full, and refused 350 of 2,840 creates.

**Cause.** The limit on a shard's replicas in one zone was derived from the nodes that were still eligible, so it rose to 2. Repairs filled nodes to 98%.

**Fix.** A [lost zone is awaited](../zone-recovery.md#placement), and an automatic repair stops at 85%.

**Tests.** `TestLostZoneIsAwaited`, `TestRepairStopsAtTheSafeFill` and `TestLostZoneWaitsForItsReturnOrSuccessors`.
