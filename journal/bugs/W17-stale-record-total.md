# W17: a minority showed a wrong record total

**Found by** a model tester of the dashboard.

**Symptom.** With `--lag-bound 60s`, one node was paused during a load, the other two were killed, and it was resumed. Repeated on 0.4.0, its status had
24,873 of 35,000 records, and no missing shard.

**Cause.** A shard counted if it had a leader or a serving replica. Both are a node's own belief: a replica serves for one lag bound after its last contact.
The command and the dashboard each repeated that rule.

**Fix.** A shard counts only if a majority of its voters reported for this very request, because only a majority must hold every acknowledged write. The command and the
dashboard follow `missing_shards`. The command also marks the tombstone total while a node is down.

**Test.** `TestStatusOfAMinorityHasNoRecordCount`.

**Cost.** The total is partial whenever most voters of a shard take over half a second to report.
