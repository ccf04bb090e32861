# U57: writes are slower while nodes are added

**Status:** open. **Found by** a model developer, in [runs with added nodes](../zone-recovery.md#the-priority-of-transfers).

**How it showed.** While three nodes joined three others on four cores, the p99 of writes rose from 24 to 64 ms. Without a join it went from 18 to 17 ms (one run each).

**Cause.** Probably [the processor time of transfers and index builds](../joint-configurations.md#cost), because the rise is small with little data.

**Attempt.** A temporary build allowed one move at a time for each node, instead of two. The script ran with 40,000 records and 1,000 changes a second, alternately, on three cores of a busy machine.
Cells are the p99 of writes in ms, before the join and in the 10 s after it.

| moves for each node | run 1 | run 2 | run 3 |
|---|---|---|---|
| 2 | 17, 37 | 18, 34 | 15, 69 |
| 1 | 15, 30 | 20, 21 | 16, 29 |

**Why it is open.** That only just meets the target, at a quarter of the script's rate. It halves the concurrency of the moves that relieve a loaded cluster, and the same limit governs decommissions and repairs.
Their duration was not measured, so the change was not kept. A limit of one for balancing alone is the next thing to try, on idle cores and with the time until the last move.

**Test.** `u57_added_nodes_slow_writes.py`.
