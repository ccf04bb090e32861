# H1000: before a finalization, the loss of a zone during a move stops a shard

**Status:** open. **Found by** the model developer who fixed [H402](H402-zone-loss-during-a-move.md).

**How it showed.** Three nodes of 0.6.0 were upgraded with `--postpone-finalization`, and a fourth joined. Its zone was killed at a promotion, and two shards had no majority.

**Cause.** Nodes of 0.6.0 cannot read a [joint configuration](../joint-configurations.md), so a move has single steps until no node can return to that release.

**Why it is open.** No order of single steps outlasts the loss of each zone. Postponing all moves would also postpone repairs.

**Test.** `h1000_zone_loss_during_a_move_before_finalization.py`.
