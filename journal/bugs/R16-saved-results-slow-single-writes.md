# R16: steady single writes lose half their throughput (open)

**Found by** a model tester of release 0.4.0.

**How it showed.** A steady 8,000 single writes a second with idempotency keys fell to 3,500 within 13 minutes.

**Cause.** Each write looks its key up in every generation of saved results, whose Bloom filters outgrow their cache.
A miss reads the whole filter of a table, and Pebble doubled the size of tables with each level, from 4 MiB.
In two profiles at 128 MiB, `readFilterBlock` took 16% and 26% of the node's CPU, and the collector 17% and 20%.

**Attempts.** The result store alone, with the cache and memtables of a 512 MiB node, 16-byte results, and 1,000,000 keys per generation.
The figures are for the lookups of one write, from single runs on four cores of a busy AMD EPYC.
"Cold" is the mean of 4,000 writes after the tables were evicted from the page cache.

| Option | CPU at 1, 4 and 8 million keys | read at 8 million | cold, elapsed at 4 and 8 million | tables | outcome |
|---|---|---|---|---|---|
| Before | 6, 673, 1,778 us | 2,276 KB | 0.9, 2.0 ms | 38 | |
| No filters in the last level | 19, 62, 187 us | 48 KB | 2.0, 3.3 ms | 38 | Undone: it needs all tables in the page cache, not only their filters. |
| No filters | 23, 62, 202 us | 39 KB | not measured | 38 | Undone for the same reason. |
| Tables of 2 MiB | 21, 207, 502 us (cold) | 418 KB | 0.5, 0.6 ms | 157 | Undone: it caused R129. |
| Tables of 1 MiB | 13, 135, 382 us | 251 KB | 0.6, 0.6 ms | 296 | Undone: twice the files for a small gain. |
| Tables of 256 KiB | 13, 103, 489 us | 95 KB | not measured | 1,204 | Undone: more than Pebble keeps open, and 2 MiB more heap. |

**The nearest attempt.** In 40e196c7, tables had a target size of 2 MiB in every level. The format and the lookup are unchanged, and larger tables stay until a compaction.
The script, at 128 MiB for 160 s, in the order of the runs:

| Tables | writes | CPU per write, first and last 20 s | writes/s | verdict |
|---|---|---|---|---|
| before | 538,207 | 192, 670 us | 8,776, 1,414 | fails |
| 2 MiB | 783,705 | 178, 217 us | 7,006, 4,468 | passes |
| before | 776,539 | 174, 1,287 us | 10,304, 1,069 | fails |
| 2 MiB | 1,732,753 | 139, 302 us | 13,675, 7,314 | fails |

The machine's other load varied widely. In the second run, `readFilterBlock` took 1% of the CPU. The 13 minutes at 512 MiB were not rerun.

**Batches over many shards.** A batch saves one result in each shard that it writes, so one put for each of 256 shards costs as many lookups as 256 single writes.
A developer saw such batches slow from 40 to 300 ms after 260,000 results, on three 128 MiB nodes with one down.
The step comes when a compaction first writes a table of about 8.1 MiB. Pebble divides the 1.1 MiB of cache into four parts, and never caches a block that exceeds its part, as that table's filter does.
In a repeat, a lookup read under 1 KiB before that step and 270 KiB after it. The node's CPU time for a batch went from 32 to 60 ms, and reached 180 ms at 970,000 results, when a lookup read 800 KiB.

The stopped node is not needed, and 0.6.0 has the same step. These are the CPU time of a batch and the bytes that a lookup read, on one node. Each row is one run on three shared cores of a busy AMD EPYC.

| build | 150,000 results | 300,000 | 540,000 | 920,000 | tables at the end |
|---|---|---|---|---|---|
| 0.6.0 | 269 ms, 1 KiB | 312 ms, 714 KiB | not reached | not reached | 5 |
| unchanged | 26 ms, 0.5 KiB | 24 ms, 4 KiB | 41 ms, 243 KiB | 50 ms, 334 KiB | 7 |
| no last-level filters once the tables exceed 8 times the cache | 20 ms, 0.4 KiB | 30 ms, 5 KiB | 29 ms, 6 KiB | 38 ms, 6 KiB | 8 |
| tables of at most twice the cache | 19 ms, 0.5 KiB | 28 ms, 0.7 KiB | 27 ms, 0.9 KiB | 32 ms, 4 KiB | 16 |

Why 0.6.0 is slow from its first batches was not examined. With 16 shards, the same batches saved a sixteenth of the results, and all builds took 3 to 4 ms for each of 4,000.
Both prototypes remove the step, and neither was kept. The first is the option that was twice as slow with a cold page cache, and the second is the one that caused R129. Neither cost was measured again.
Smaller tables with a share for them in `DescriptorPlan` are the next thing to build.

**Why it is open.** The filters still outgrow the cache, and then a write reads one or more in each generation.
8,000 writes a second keep over 10 MB of filters, and a 512 MiB node has 2.2 MiB of cache. A full fix needs memory that records have now,
or a new format whose filters are read by page. The loss of speed has not been shown to break the lag bound or a catch-up.

**Test.** `test/knownbugs/scripts/r16_saved_results_slow_single_writes.py`, which is expected to fail.
