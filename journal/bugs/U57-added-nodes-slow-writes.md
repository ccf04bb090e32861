# U57: writes are slower while nodes are added

**Status:** open. **Found by** a model developer, in [runs with added nodes](../zone-recovery.md#the-priority-of-transfers).

**How it showed.** While three nodes joined three others on four cores, the p99 of writes rose from 24 to 64 ms. Without a join it went from 18 to 17 ms (one run each).

**Cause.** Probably [the processor time of transfers and index builds](../joint-configurations.md#cost), because the rise is small with little data.

**Why it is open.** No fix was attempted.

**Test.** `u57_added_nodes_slow_writes.py`.
