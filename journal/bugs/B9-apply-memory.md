# B9: shards applied their logs without a common memory bound

**Found by** a model tester of stress.

**How it showed.** Price patches of 6.5 KB records on 24 shards took 128 MiB nodes to 188 MiB.

**Cause.** Each shard's transaction was bounded at a few MiB, but one batch started a transaction in every shard. In the same way, each group read up to 512 KiB of its backlog from disk.

**Fix.** The memory plan limits concurrent transactions: 3 at 128 MiB, 6 at 512 MiB and 14 at 2 GiB. The wait is inside the measured apply time, so admission sees it.
The Raft host separately limits the groups that hold entries from disk. The metadata group waits for neither. The case now peaks at 95 MiB.

**Tests.** `TestMachinesShareALimitOnTransactions` and `TestFewGroupsLoadTheirBacklogAtOnce`.

**Cost.** A node with more busy shards than that limit applies them in turn.
