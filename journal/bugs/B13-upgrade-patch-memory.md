# B13: during an upgrade from 0.3.0, one entry copied 1,000 large records

**Found by** a model tester of the known issues.

**How it showed.** While one of three 128 MiB nodes ran 0.3.0, batches of price patches of 16 KiB records took every node above 440 MiB.

**Cause.** An entry ends early only from version 3. Before that, nothing limited the records that it touched.
A leader also writes version 2 in an upgraded cluster, until it has polled its members.

**Fix.** An entry before version 3 has only as many operations as fit in 256 KiB if each record is as large as the schema allows: 16 in this case, and 624 with the default schema.
A leader divides writes and purge batches by that limit, and merges no more. A coordinator divides them too, because its leader may run 0.3.0.
Release 0.3.0 applies such entries unchanged. The case now peaks at 79 MiB.

**Second fix.** A leader that runs 0.3.0 still logs a whole batch from a coordinator that runs 0.3.0, and merges concurrent writes.
An upgraded replica now commits such an entry in parts of 2 MiB of buffers, as a `store.Group`. Flushes and snapshots wait for the group's end,
and `GetDigest` returns the state from before it. So a crash or a peer never sees a part, and no format changes. Reads may see one, which is safe
because the entry is committed, and only single operations are atomic. A stored position inside the entry was rejected: snapshots for 0.3.0 could not carry it.

| peak RSS in MiB, with a limit of 128 | the two nodes of 0.3.0 | upgraded node before | upgraded node now |
|---|---|---|---|
| One client, batches of 1,000 patches | 413-447 | 407 | 82-83 |
| Twelve clients, whose batches the leader merges | 1,275-1,522 | 1,144 | 84 |

What remains is the memory of the nodes that still run 0.3.0, which no newer node can change.

**Tests.** `TestLeaderDividesAWriteWhoseEntryCannotEndEarly`, `TestBatchIsDividedOnlyWhileEntriesCannotEndEarly`,
`TestOldEntryCommitsInPartsOfBoundedSize` and `TestCrashSnapshotAndDigestSeeNoPartOfAnOldEntry`.

**Cost.** Until no node runs 0.3.0, a batch takes one commit for each part. A node applies one oversized entry or one purge entry of that release at a time, and flushes wait for it.
