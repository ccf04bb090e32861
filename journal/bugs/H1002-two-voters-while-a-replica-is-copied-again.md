# H1002: a shard has two voters while a replica is copied again to its own node

**Status:** open. **Found by** the model developer who fixed [H402](H402-zone-loss-during-a-move.md).

**How it showed.** A node with a full disk gave up its replica. Another node then failed, and writes failed although the disk had space again.

**Cause.** A node has one replica of a shard, so the old one leaves the group before the new one can catch up. A diverged replica is replaced in the same way.

**Why it is open.** No fix was attempted.

**Test.** `h1002_failure_while_a_replica_is_copied_again.py`.
