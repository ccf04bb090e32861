# R113: a repair whose destination is the last ready node starts late (open)

**Found by** a model reviewer of the documents.

**What it narrows.** Replicas are re-created after `--replace-after`. With one of four nodes lost and slow links, one of three repairs had not started 10 s after the first.
It waits for up to 15 minutes, the limit from the fix of [H105](H105-repair-waits-for-full-disk.md).

**What it prevents.** [H88](H88-repair-makes-every-node-unready.md): no node was ready, so a load balancer had no target.

**Why both cannot hold.** A node fails `/readyz` until it has indexed a new replica, and rolling restarts rely on that. If every survivor starts a repair at once, none is ready.

**Test.** `r113_repair_waits_for_another_repair.py`, which is expected to fail.
