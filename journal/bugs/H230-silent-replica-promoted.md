# H230: a silent replica was promoted, and stopped the metadata group after a recovery

**Found by** one failure of `TestRecoverKeepsTheLogOfADivergedSurvivor` on a loaded machine.

**How it showed.** After `recover`, a rebooted survivor got a new replica of the metadata group, which stayed silent until the lost node's replacement would confirm it.
The sole voter promoted that replica, and so lost its majority. The replacement could then not join.

**Cause.** A finished snapshot transfer counted as a response of the replica. The host takes a snapshot even for a replica that may not speak yet.

**Fix.** After a transfer, a follower counts as lagging until it responds itself. That delays a promotion by at most one heartbeat.

**Test.** `TestLearnerThatHasOnlyTakenASnapshotIsNotPromoted`.
