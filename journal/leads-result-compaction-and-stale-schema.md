# Two leads that did not reproduce: EIO in a compaction, and a stale schema

**A lasting `EIO` in a compaction of saved results.** For reads, [H10](bugs/H10-unreadable-sector.md) has fixed it, and `TestUnreadableTableInACompactionFailsTheStore` passes.
From reading only: a failed write of a blob file stops the node. A failed write of a table is logged, and repeated in a new file after 500 ms.
That was not run on a failing device.

**A read of a field that was added while the node was away.** One of three nodes was killed, `index add` declared a field, and a record got a value in it.
The node restarted while both others were paused. A get, queries with and without `allow_partial`, a count and a put of that field were all `UNAVAILABLE`.
Directly after the others resumed, the get was still `UNAVAILABLE`, and the other requests were correct. Once the nodes were ready, all were.
This was one run, without a partial partition.
