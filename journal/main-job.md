# The main job against 0.5.0 and the first working version

## Problem

[The earlier comparison](builder-overlap.md#against-050) had only closed loops of 2 to 12 s, and none of its runs counted. The target is the highest rate at which a run counts.

## Method

c303037 and a01f37ef alternated on an idle 32-core AMD EPYC, and 8a9ff08 followed each run of a01f37ef. [The manual](../docs/reference/performance.md#the-main-job-a) has the commands.
The first rate was 85% of a closed loop's, or 80% at 64 dimensions. The next was 6% higher after a run that counted, and otherwise 12% lower. A round had time for one or two runs of each mix.
The target names 1,000,000 records, and these runs had half as many.

Cells have thousands of changes a second. A percentage is the share of refused writes in a run that did not count.

| | 0.5.0, rounds 1 to 3 | 0.6.0, rounds 1 to 3 |
|---|---|---|
| CPU seconds that the host withheld | 8, 3, 4 | 22, 12, 34 |
| load at 768 dimensions | 23.3, 23.3, 24.7 | 50.2, 38.4, 47.9 |
| `churn`, closed loop | 38.2, 39.6, 38.0 | 58.5, 45.3, 43.0 |
| `marketplace`, closed loop | 122.7 | 112.4 |
| `churn`, offered | 32 (3%); **28.6**; 30 (25%) and **26.6** | **49.7**; 52 (9%); **46.2** |
| `marketplace`, offered | 104 (3%); 91 (11%); **80.6** | **95.5**; **101.0**; **107.1** |
| load at 64 dimensions | 52.4, 55.4, 58.0 | 77.0, 79.9, 71.4 |
| `churn`, closed loop with a purge | 110.0, 112.8, 111.2 | 103.1, 116.4, 106.2 |
| its search p99, ms | 48, 44, 42 | 38, 36, 45 |
| `churn`, offered | **87.2**; **92.8**; 98 (0.3%) | **82.3**; **87.2**; **92.4** |

## What it showed

`churn` counts at 1.7 times the rate, and `marketplace` at 1.3 times or more. The load is 2.1 times as fast. Each misses its target, as does the CPU time, which fell by up to 11%.

At 768 dimensions the limit is probably the one disk of three replicas. The run that failed at 52,000 had a write p99 of 860 ms at a lag of only 178 ms, and the nodes used 16 of 24 cores.
Both versions stopped counting at about 600 MB/s. No run with a disk for each node tested that. The closed loop was slower than in the earlier comparison, which had 52,500 to 65,100
on another machine and with eight times the retention, so that its cleaner hardly ran.

The search p99 at 64 dimensions is [no longer worse](admission-queue.md#the-queue-alone-released-writes-in-bursts) than in 0.5.0. The closed loop's median rate is 5% lower, with overlapping ranges.

The script's timeout ended each round before 8a9ff08 had finished at 768 dimensions. It also lost a measurement of the bytes with 4-bit codes, so `float16` remains at 2.6 kB, measured with int8 codes.

## Disk use

Peak disk use is above that of 0.5.0, because blobs may keep [1,536 bytes of garbage per record](write-once.md#the-cleaners-share-of-garbage).
One node with 500,000 x 768 in float32 and int8 codes, by `du` on a busy machine, one run each:

| | peak bytes per record | bytes written per change |
|---|---|---|
| 0.5.0 | 6,186 | 7,395 |
| **1,536 bytes of garbage** | 6,861 | 4,187 |
| 1,024 bytes, on a starved machine, where checkpoints cover fewer changes | 6,234 | 5,171 |

So the earlier disk use costs the target of 4,500 bytes. The larger share stays, because the cleaner already keeps garbage below the free space.
With 4-bit codes, the index's files took about 1,150 bytes per record instead of 1,820. Those runs did not reach the cleaner's steady state.

A node also reported 680 bytes per record too many, because both the Raft log and the store counted a shared file. That is fixed.
