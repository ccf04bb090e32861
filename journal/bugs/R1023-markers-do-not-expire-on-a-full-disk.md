# R1023: delete markers do not expire below half of the reserve

**Status:** open. **Found by** the model developer who fixed [R383](R383-expired-markers-keep-disk-full.md).

**How it showed.** A node with 4 MiB of its reserve kept 11.6 MB of markers for 20 times their retention. With free space, 0.3 MB remained after a few seconds.

**Cause.** Markers expire by logged time, and a node below half of its reserve logs no entry. A marker that lasts longer gives no wrong answer.

**Why it is open.** The first two options were built, and freed no space: see below. The others were examined in the code.

| option | verdict |
|---|---|
| The leader logs the time until an eighth of its reserve remains | It helps only a shard with one replica. Full followers refuse every entry with data, and a leader with healthy followers hands over to them. |
| Followers accept such entries too | That needs a flag in appends. The expiry takes a day of entries, 1,440 for each shard by default, and they would spend the half of the reserve that the cleaner and a restart need. |
| One entry at the end of the retention | The leader's clock restarts with each term, and a refused entry stays in its log, which leads to [R810](R810-rebooted-full-followers-stop-reads.md) and [H84](H84-full-lagging-node-stops-reads.md). |
| Each replica drops markers by its own clock | Replicas would decide differently about a late write. |

**Attempt.** Each build ran the script, and a variant with three full replicas, once or twice. The cells are the size of the tables and blob files after 20 retentions. The script requires less than 1 MiB.

| build | one replica | three replicas |
|---|---|---|
| Unchanged | 11.6 MB | 11.6 MB |
| A: the leader logs the time until an eighth of its reserve remains | 11.6 MB | 11.6 MB |
| B: A, and full followers accept entries of up to 64 bytes until then | 11.6 MB | 11.6 MB |
| B without the limit of an eighth | 11.6 MB | 11.6 MB |
| C: a compaction does not require space for its next table | 7.6 MB | 7.5 MB |
| B and C | 6.6 MB | 6.7 MB |

So the missing entries are not the only cause. Only a compaction frees the markers' space, and it requires twice the size of a table: 16 MiB in the script, where 4 MiB remain.
C is unsafe, because a compaction that waits for space keeps its output. Why 6.6 MB remain with B and C was not found. No build was kept.

**Test.** `r1023_markers_do_not_expire_on_a_full_disk.py`.
