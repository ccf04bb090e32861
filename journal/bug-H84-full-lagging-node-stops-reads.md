# H84: with one node down and another full and far behind, reads stop

**Status:** open. **Found by** the model developer who fixed [H11](bug-H11-full-disks-stop-reads.md).

**Symptom.** A node missed 30 MB of writes, and another program filled its disk. With a second node down, the third restarted. Its key reads
failed until the space was freed. Nothing was lost.

**Cause.** A new leader serves reads once a majority has stored its whole log. The full node cannot store it.

**Considered, and not built.** The leader cannot read at its own commit index, because the absent node may have acknowledged later entries. Nor can it read
at its last index, because that node may yet replace them. The full node cannot acknowledge entries without storing them, or writes would be on one disk.
Reads would be safe if the leader knew its whole log to be committed, but one write in flight at the failure defeats that.

**Test.** `test/knownbugs/scripts/h84_full_lagging_node_stops_reads.py`, an expected failure.
