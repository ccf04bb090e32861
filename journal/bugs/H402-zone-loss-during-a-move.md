# H402: the loss of one zone stopped the shards that were moving a replica

**Found by** a model tester.

**How it showed.** A node was added in one of three zones, and that zone failed during a move. The shard had no majority until the zone returned.

**Cause.** The promotion of the destination and the demotion of the source were separate entries. Between them, one zone had two of four voters.

**Fix.** Both happen in one [joint configuration](../joint-configurations.md). So do the metadata group's steps between three and five voters.

**Tests.** `TestEveryStepOutlastsTheLossOfAnyZone`, `TestMoveOutlastsTheLossOfAnyZoneAfterAnyMessage`, and the simulation's profile `zone-outages`, with the revert `single-membership-changes`.

**Cost.** A new type of log entry and two new roles in the applied state, from the finalization of the upgrade on. A move still takes four entries.
