# H37: the last node of an earlier release could not be decommissioned

**Found by** a model tester of the replication fixes. The fix of [H22](H22-single-replica-move.md) caused it, so no release has it.

**Symptom.** `decommission` of the only running 0.4.0 or 0.3.0 voter of the metadata never returned.

**Cause.** Upgraded replicas of the metadata flagged their index as unavailable, because they have none. An earlier release sends no
such flag, so its replica counted as the only serving voter, which a move keeps.

**Fix.** Every replica of the metadata counts as serving.

**Test.** `TestLastOutdatedNodeIsDecommissioned`, with the binary of an earlier release.

**Cost.** None.
