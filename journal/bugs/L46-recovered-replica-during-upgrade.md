# L46: during an upgrade, the repair after `recover` destroyed the recovered replica

**Found by** a model tester of the fixes. The fix of [L38](L38-pending-removal-after-recover.md) had missed this case, which no release has.

**Symptom.** `recover` continued a shard from a replica whose removal was pending, while the other survivors ran 0.4.0.
Seconds after the command had succeeded, the node destroyed that only replica.

**Cause.** The repair chose a 0.4.0 node. Such a node reports no history, and its answer alone completed the pending removal.

**Fix.** Those answers do not suffice once the replica has entered a recovered term during the check, or has had a leader in one.

**Test.** `TestOutdatedPeerCompletesARemovalOnlyWithoutARecovery` failed before the fix.

**Cost.** If such a replica misses a later removal, it stays until an upgraded peer reports its entries, or its node restarts.

[L51](L51-restart-destroys-recovered-replica.md) has since replaced this fix.
