# B13: during an upgrade from 0.3.0, one entry copied 1,000 large records

**Found by** a model tester of the known issues.

**How it showed.** While one of three 128 MiB nodes ran 0.3.0, batches of price patches of 16 KiB records took every node above 440 MiB.

**Cause.** An entry ends early only from version 3. Before that, nothing limited the records that it touched.
A leader also writes version 2 in an upgraded cluster, until it has polled its members.

**Fix.** An entry before version 3 has only as many operations as fit in 256 KiB if each record is as large as the schema allows: 16 in this case, and 624 with the default schema.
A leader divides writes and purge batches by that limit, and merges no more. A coordinator divides them too, because its leader may run 0.3.0.
Release 0.3.0 applies such entries unchanged. The case now peaks at 79 MiB.

**Still open.** A leader that runs 0.3.0 logs a whole batch from a coordinator that runs 0.3.0, and merges concurrent writes. Every replica must apply such an entry atomically.

**Tests.** `TestLeaderDividesAWriteWhoseEntryCannotEndEarly` and `TestBatchIsDividedOnlyWhileEntriesCannotEndEarly`.

**Cost.** Until no node runs 0.3.0, a batch takes one commit for each part.
