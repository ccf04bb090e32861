# H84: with one node down and another full and far behind, reads stop

**Status:** open. **Found by** the model developer who fixed [H11](H11-full-disks-stop-reads.md).

**Symptom.** A node missed 30 MB of writes, and another program filled its disk. With a second node down, the third restarted. Its key reads
failed until the space was freed. Nothing was lost.

**Cause.** A new leader serves reads once a majority has stored its whole log. The full node cannot store it.

**Why the simple fixes are unsafe.** The leader cannot read at its own commit index, because the absent node may have acknowledged later entries. Nor can it read
at its last index, because that node may yet replace them. The full node cannot acknowledge entries without storing them, or writes would be on one disk.

**Attempt.** A model tester of full disks built a prototype. If every entry between a new leader's commit index and its first entry is empty, the leader
confirms its term with a round of heartbeats, and reads at its commit index. Without writes at the time of the failure, reads succeeded in 6 of 6 runs.
With four writers they failed in 3 of 3, because one to three shards had one or two entries of unknown outcome. The prototype was not kept: it adds
a second path for linearizable reads, and fails under any ordinary load. The attempt found [H91](H91-catch-up-uses-up-the-reserve.md).

**What no leader can answer.** It cannot tell whether the absent node has stored such an entry. If so, the write may be acknowledged, and the old value is wrong.
If not, the new value is on one disk, and the other two nodes lose it once this one fails.

**Not tried.** Serving the keys that those entries do not touch. It needs a read barrier that decodes unapplied commands.
The full node could instead store only the entries after the leader's commit index, and so commit them. Its log would then have a gap, which is a new format and a new kind of voter.

**Test.** `test/knownbugs/scripts/h84_full_lagging_node_stops_reads.py`, an expected failure.
