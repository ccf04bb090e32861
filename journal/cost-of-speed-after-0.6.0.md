# What the work on latency costs

d40c564e (0.6.0) and 3ccdfb73 ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. Each ran its own `bench`, and none had a violation.

## The main job on three nodes

The commands are those of [the earlier comparison](cost-of-fixes-after-0.6.0.md), with `--search-only-duration 4s`. All twelve runs counted. Cells have µs of CPU time, in the order of the runs.

| | 0.6.0 | 3ccdfb73 | ratio of the medians |
|---|---|---|---|
| 64 dimensions: loaded listing | 195, 195, 195 | 187, 189, 185 | 0.96 |
| change | 256, 266, 264 | 252, 249, 246 | 0.94 |
| search of the mix | 756, 842, 801 | 773, 758, 785 | 0.97 |
| field query | 648, 725, 693 | 664, 636, 677 | 0.96 |
| 768 dimensions: loaded listing | 355, 358, 346 | 358, 347, 365 | 1.01 |
| change | 381, 377, 361 | 361, 361, 375 | 0.96 |
| search of the mix | 918, 953, 933 | 940, 966, 976 | 1.04 |
| field query | 628, 672, 643 | 631, 631, 645 | 0.98 |

Search p99 in the run fell from 7.8-9.2 ms to 6.2-6.7, and that of key reads from 6.6-7.0 to 4.5-5.0.

## Thirty saturated nodes

```sh
GOMAXPROCS=4 lagbound bench --nodes 30 --memory-limit 512MiB --records 90000 --duration 0 \
  --search-only-duration 3s --concurrency 512 --recall-queries 0 --read-back-fraction 0 --skip-verify
```

| | 0.6.0 | 3ccdfb73 | ratio of the medians |
|---|---|---|---|
| µs per unfiltered search, in the first 3 s of the load | 2,425, 2,467, 2,405 | 3,422, 3,406, 3,436 | **1.41** |
| per search of the mix | 1,786, 1,858, 1,875 | 2,350, 2,386, 2,402 | **1.28** |
| per sorted query | 1,510, 1,653, 1,489 | 1,807, 1,823, 1,844 | **1.21** |
| searches of the mix a second | 11,546-12,189 | 9,652-9,668 | 0.83 |
| requests unserved, over the three phases | 6-18% | 0-14% | |

**The target of at most 10% more is missed.** [The same test](turns-by-load.md#thirty-nodes-against-release-060) on 12 busy cores, after 3 s of load, gave 10%, 11% and 0%.
The first row includes the time in which the turns grow. I have not found the cause of the others.
The first suspect is [attached records](attached-records.md): every node that scans now passes a barrier and reads records, also in the longest batches, and these small nodes spend little in their index.
On [60 full machines](where-the-time-goes.md#beyond-the-job), a search of the mix took 11% more than before, and a sorted query 41% more, in single runs at higher rates.

## Where the CPU time of the thirty nodes went

Alternating runs could not separate the causes, because the machine's speed drifted by more than they differ. So 0.6.0 and a variant ran that command at the same time, each on 16 of the 32 cores, and swapped halves between runs.
Cells are the variant's CPU time per request over that of 0.6.0, in three runs.

| variant | unfiltered search, the first 3 s | search of the mix | sorted query |
|---|---|---|---|
| unchanged | 1.30, 1.29, 1.25 | 1.25, 1.20, 1.24 | 1.10, 1.09, 1.12 |
| no attached records | 1.29, 1.28, 1.26 | 1.12, 1.13, 1.11 | 1.13, 1.13, 1.04 |
| no hedges | 1.33, 1.24, 1.27 | 1.18, 1.16, 1.12 | 0.95, 1.05, 0.93 |
| one barrier in flight, and the batch workers of 0.6.0 | 1.27, 1.24, 1.37 | 1.16, 1.25, 1.19 | 1.12, 1.10, 1.02 |
| turns of 12 ms from the start | 1.13, 1.10, 1.15 | 1.15, 1.19, 1.23 | 1.03, 1.07, 1.13 |
| the two rules below, from 95% busy processors | 1.34, 1.34, 1.25 | 1.24, 1.23, 1.21 | 1.03, 1.05, 1.05 |
| **the same from 85%** | 1.25, 1.27, 1.22 | **1.02, 1.07, 1.01** | **0.97, 1.05, 1.02** |

A coordinator whose processors are that busy now waits four times as long before it hedges, and in long batches attaches records only to the queries that pass a barrier before their scan.
The barriers were a wrong guess. So was 95%, at which the rules had little effect, probably because a closed loop in turns leaves more of the processors idle than that.

**The first column still misses the limit of 10%.** About half of its excess is the seconds in which the turns grow from none to 12 ms. Turns of 12 ms from the start refused 16% to 74% of that phase's requests.
The 15% to 20% at the job's load on real machines were not measured again. Below saturation, the rules still spend idle CPU time on latency.

## After the fixes for slow machines and full nodes

The two runs on three nodes were repeated with d40c564e and 4a867c77, in three alternating pairs on 32 AMD EPYC cores. Cells are µs of CPU time, as the median and the range. Every run exited with 0.

| | 0.6.0 | now | ratio |
|---|---|---|---|
| 64 dimensions, per change | 289 (280-335) | 251 (242-284) | 0.87 |
| 64 dimensions, per search of the mix | 878 (805-920) | 867 (802-935) | 0.99 |
| 64 dimensions, per sorted query | 765 (738-775) | 689 (672-782) | 0.90 |
| 768 dimensions, per change | 439 (383-501) | 375 (360-376) | 0.85 |
| 768 dimensions, per search of the mix | 1,013 (974-1,047) | 993 (956-1,052) | 0.98 |
| 768 dimensions, per sorted query | 656 (639-673) | 640 (632-815) | 0.98 |

The host withheld about three times as much from the runs of 0.6.0, so these show no loss, but no gain either.
