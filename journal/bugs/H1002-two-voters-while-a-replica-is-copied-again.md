# H1002: a shard has two voters while a replica is copied again to its own node

**Status:** open. **Found by** the model developer who fixed [H402](H402-zone-loss-during-a-move.md).

**How it showed.** A node with a full disk gave up its replica. Another node then failed, and writes failed although the disk had space again.

**Cause.** A node has one replica of a shard, so the old one leaves the group before the new one can catch up. A diverged replica is replaced in the same way.

**Attempt.** A temporary build let the replica of a full node keep its vote, instead of replacing it. The shard then had three voters throughout 40 s of a full disk, and took a write after the second failure (one run).
The process tests of full disks passed too, so none of them needs the replacement. The build was still dropped. That replacement is how a node frees space when it cannot store the entries that precede the deletes,
or a snapshot beside its outdated records. By reading, such a node would stay full and behind for good, which is the same loss of a voter without an end. The attempt does nothing for a diverged replica either.

**Why it is open.** With two voters of which one is down, no membership change commits, so the third must have kept its vote. That needs a replica that deletes its records but keeps its ID, vote and last log position,
and that votes without being able to lead. It is a new stored state, which snapshots, splits, confirmations and `recover` would all have to know. It was not built.

**Test.** `h1002_failure_while_a_replica_is_copied_again.py`.
