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

**Why it is open.** The filters still outgrow the cache, and then a write reads one or more in each generation.
8,000 writes a second keep over 10 MB of filters, and a 512 MiB node has 2.2 MiB of cache. A full fix needs memory that records have now,
or a new format whose filters are read by page. The loss of speed has not been shown to break the lag bound or a catch-up.

**Test.** `test/knownbugs/scripts/r16_saved_results_slow_single_writes.py`, which is expected to fail.
