# R44: a node refuses to start with a much lower memory limit (open)

**Found by** a model tester of the fixes. The fix of B18 caused it.

**How it showed.** Built with cgo, a node with 2,400,000 records exits when it restarts with 128 MiB, and answers with 256 MiB.
Release 0.4.0 promises key reads and deletes under too low a limit.

**Cause.** The store keeps 20 bytes for each key in memory. Above some count, that promise and the memory limit cannot both hold.

**Attempt.** A prototype put the pages beyond the budget in a mapped temporary file, and unmapped its resident pages after every 128 accesses.
With 5,000,000 records and 128 MiB, it peaked at 93 MiB. But it answered no key read in its first 120 s, and then took 20 s for 65,000 deletes (one run, on four cores of a busy machine).
It was not kept. A read error of that file would be a `SIGBUS`, an insert has no way to fail on a full disk, and the pages have no checksums, although checkpoints are written from them.

**A second attempt** loaded the checkpoint's entries beyond half of the capacity into a `keydir.Table`, which has checksums and is read by block. A bitmap marked its removed entries, and new ones stayed in memory.
The check of the count was removed. Each case restarted with 128 MiB, and ran once on three shared cores of a busy AMD EPYC.

| records | in the checkpoint | first key read after | 65,000 deletes | peak memory |
|---|---|---|---|---|
| 3,000,000 | all | 0.5 s | 1.8 s | 95 MiB |
| 3,000,000, as in the script | not recorded | 4.9 s | 1.8 s | 121 MiB |
| 5,000,000 | none | 26 s | 6.7 s | **172 MiB** |

In each, 2,000 random reads found their records, and the count after the deletes was right. The script passed, which proves little: a checkpoint is due only after 128 bytes of log for each record,
so a store of small records can have all its keys in the log. The replay then fills the heap, as in B18. The prototype also panicked on a read error, since no operation of the directory can fail. It was not kept.
It shows that a table is fast enough. A fix must also merge the replayed entries into that table, and give a commit a way to fail after its log record is written.

**Why it is open.** Both promises need a directory that pages to disk, with checksums and an error path in each operation.
Undoing the refusal restores B18, where the node exceeded its limit without naming the cause. The refusal keeps the data and names the remedy.

The check misses records that only the Raft log has, so a node can start once and be refused at its next restart.

**No smaller entry helps.** A key read must find one of n records without a search of the log, so a directory in memory needs at least log2(n) bits for each.
Any such encoding only moves the count at which the start fails. The refusal of a store whose present keys fit was [a separate bug](R1060-start-is-refused-for-deleted-keys.md), and is fixed.

**Test.** `test/knownbugs/scripts/r44_restart_with_low_limit_is_refused.py`, which is expected to fail.
