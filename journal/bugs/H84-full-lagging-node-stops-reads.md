# H84: with one node down and another full and far behind, reads stop

**Status:** fixed for all records but those of the last writes. **Found by** the model developer who fixed [H11](H11-full-disks-stop-reads.md).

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

**Fix.** The prototype's mistake was to decide for the whole shard. A leader that has been unable to commit for an election timeout, because its majority needs a full follower, now confirms its term with heartbeats of its own.
The read barrier then ends with the range of *undecided* entries, from the commit index to the first entry of the term. The shard decodes them once, and a key read passes unless it names one of their keys.
If they change no record, queries pass too. Every other caller of a barrier sees an error, so the default is safe. A split, a restore or a membership change among them refuses all reads, as do over 16,384 keys.
No format changes, because a follower of any release echoes a heartbeat's context.

The first version put the barrier's ID in that context, with the top bit set. IDs are random, so half of the shards stayed unavailable.

**Rejected.** The full node could store only a durable promise not to vote for a log that lacks the undecided entries, which would commit them. Reads would then show writes that are on one disk.
If that disk failed too, the shard would need `recover`, although its other two replicas are intact.

**What remains.** Reads of the undecided keys, and index queries of their shard, which must cover every write that may have been acknowledged. `h84_undecided_writes_stop_queries.py` shows it.

A query whose answer depends on an undecided write has no fix. Let n0 be down, n2 full, and let n1's log end with a create that n1 does not know to be committed.

| | execution 1 | execution 2 |
|---|---|---|
| The create | n0 led, stored it, and acknowledged it. It failed before its commit notice left. | n0 led, and lost power before its own sync. |
| A count without the record | misses an acknowledged write. | is right. |
| A count with the record | is right. | is undone if n1 fails and n0 returns, which is a minority at any time. |

n1 and n2 are the same in both, so each answer is wrong in one. The script sends such a count. A query that no undecided write affects could be answered, by evaluating it against both versions of each undecided record.
That was not built: the versions are the results of apply, with conditions, increments and purges, so every kind of query would need a second path over entries that are not applied. `allow_partial` answers for the other shards.

**A further fault.** The shard cached a failed read of the undecided entries like a refusal, so one `EIO` stopped its key reads for the rest of the term. That came from reading.
Such a read is now repeated, which `TestOnlyAFailedReadOfUndecidedEntriesIsRepeated` shows.

**Tests.** `TestKeyReadsContinueWhileTheOnlyFollowerIsFullAndBehind` runs under the checked workload. With the comparison of keys removed, its checker found stale reads. `replica/stalled_read_test.go` covers the confirmation.
