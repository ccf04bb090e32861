# K45: the backup of a full 0.3.0 cluster did not fit in the same memory

**Found by** a model tester of [rolling upgrades](../rolling-upgrade.md).

**How it showed.** An empty node of 0.3.0 reports 0.4% to 17% more capacity than a current one. An upgraded node holds those records, but a restore was refused.

**Cause.** A restore had the limits of a create, which leave room for the cells and for new keywords. A source of any release may have used that room.

**Fix.** While the cluster is reserved, nodes report the limits of `Index.GetRestoreStats`. They omit the cells, and borrow the keyword reserve, or 1% of the budget, from the 7% of slots for tombstones.
No format changes, and leaders of earlier releases follow these reports too.

Three full 128 MiB nodes of 0.3.0 (64 and 768 dimensions, 3 and 32 shards, few and distinct keywords) each restored into the same memory, in one run each. Larger sizes were only computed, by the test.

**Test.** `TestRestoreHasTheCapacityOfRelease030`, from 128 MiB to 32 GiB.

**Cost.** A backup that is slightly too large now restores, into nodes that refuse creates and scan for filtered searches. `status` warns of both.
