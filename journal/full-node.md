# One node with its share of the whole job

## Problem

No node had held 20,000,000 x 768 with its records and text. That takes about 92 GB of disk, and 34 were available, so `scripts/full-node` ran with 7,000,000.
The machine was a 32-vCPU AMD EPYC with AVX2, which other programs shared. [The manual](../docs/reference/performance.md#one-node-with-text-b) has the table of runs 2 and 4.

| run | build | cores | load average | steady writes | goodput in the burst of 18,000/s | purge of 8% |
|---|---|---|---|---|---|---|
| rehearsal with 1,000,000, all cached | 0.6.0 with int8 codes | 8, shared with the driver | 36-48 | none refused | 18,000, and the run counts | 3.5 s |
| 1, stopped after 16 minutes | e51029ef | the same | about 25 at its start | up to 14% refused in single samples of 5 s | 3,600 | 400 records a second, beside 7-56% refusals |
| 2, 20 minutes | b64fd303 | the same | 25-46, and up to 230 in the last 8 minutes | none refused, but 3.4% of the searches | 6,700 | 1,900 a second without a refusal, until other programs took the same cores |
| 3, 4 minutes, 6,400,000 records | b64fd303 | 12, and 2 for the driver | 18 at its start | none refused | 14,600 | 16,700 a second without a refusal |
| [4](#after-the-window-grew), 170 s, 4,500,000 records | 8b313ce3 | 12, and 20 for the driver | an idle machine | none refused | 15,100 | 7,600 a second without a refusal |

No run had a wrong answer. The planned 30 minutes were never run in one piece: I stopped the first run in order to measure two fixes.

## What it showed

**An overload cut the goodput below the steady rate.** In run 1 the node had 5.8 busy cores before the burst, of which the index's searches took 2.5. In the burst it accepted fewer writes than before, with a core idle and a lag of 20 to 250 ms.

| cause | change |
|---|---|
| The read delay limit fell to its floor, although the searches caused that delay. | It now stays at or above the rate before the overload. |
| On busy processors the builder keeps a sixth of the time until its lag reaches 1 s. But the window of graph work, which is sized for the costliest embeddings, refuses writes at a lag of about 150 ms. So the builder never got its larger share. | A builder now runs for as long as it waited, up to 1.5 ms. |

Both were made at once, and raised the burst's goodput from 3,600 to 6,700 a second.

**The burst is still refused early.** Run 3 refused 19% of it with 9.4 of 12 cores busy and a lag of at most 244 ms, a twentieth of the bound. Five of six refusals were `index_lag`.
The load shows the same ceiling without any search: 13,600 creates a second on 4.3 of 8 cores, at a lag of about 110 ms.
Whether the window or the builder's serial part sets it is open. On a smaller node with int8 codes, three times the window gained only 6% in a load.

**Two kinds of results pages cost time in proportion to the records.** From 920,000 to 6,400,000 records, a boosted vector search with facets went from 3.1 to 17 ms, and a category in the order of two fields from 1.7 to 13 ms.
A plain vector search went from 0.67 to 1.1 ms. The first measurement had int8 codes and all records cached, and the second a busier machine, so part of each ratio is not the size.

**Memory was level.** RSS stayed between 6.8 and 7.4 GiB in all runs, and tombstones returned to 0. Disk use rose from 24 GB after the load to 34 GB after 36 minutes of `churn`, and was still rising slowly.

## After the window grew

Run 4 is the only one with [the larger window for plain embeddings](plain-embeddings.md). It was ended before the script's restarts.

```sh
RECORDS=4500000 MEMORY_LIMIT=12GiB NODE_FLAGS='--change-retention-size 1GiB' TIME_UNIT=8 NODE_CPUS=0-11 DRIVER_CPUS=12-31 \
  RUN_FLAGS='--duration 170s --burst-start 40s --burst-length 60s --search-only-duration 0 --recall-queries 50' \
  scripts/full-node ./lagbound results
```

| period | run 4: writes refused, p99 in ms | searches | highest lag | run 3: writes | searches | highest lag | cores busy |
|---|---|---|---|---|---|---|---|
| steady, 40 s | 0, 14 | 0, 6.4 | 26 ms | 0, 24 | 0, 15 | 36 ms | 7.5 |
| 18,000 changes/s, 60 s | 16%, 516 | 0, 22 | 531 ms | 19%, 548 | 0.24%, 138 | 244 ms | 9.4 |
| purge, 47 s and 31 s | 0, 20 | 0, 14 | 211 ms | 0, 50 | 0, 35 | 125 ms | 9.1 |

**The larger window did not remove the refusals, so the run does not count.** It met every other condition: no violation, a recall@10 of at least 0.98, and no tombstone after 24 s.
The two runs differ in size and machine, so 16% against 19% shows no gain.

For the first 30 s the node took all 18,000 changes a second, at a sampled lag of 26 to 60 ms. The first refusal, within the next 5 s, was `index_lag`.
From 40 s into the burst to its end, the progress lines had 9,700 to 14,500 changes a second at a lag of 160 to 420 ms. So a burst of 30 s would have hidden the miss.
The cause was later found to be [the conversion to 4-bit codes](conversion-pace.md).

The load made 21,600 creates a second at 257 µs each. The run took 739 µs per change with its reads and wrote 6,600 bytes per change, and peak RSS was 6.3 GiB.

## The method's limits

- The script evicts every second segment of the records every 3 s, which needs no privileges. A real page cache would keep the hot records of both halves.
- No request asks only the index. At `k` = 1 a search has the right five candidates, but reads all five, or 16,500 records a second instead of about 2,300.
- A single replica has no replication and no fan-out.

## The index of the next target

A node of the next target holds 50,000,000 x 768. I started that index with `BenchmarkClasses` at f9d085a3, but other programs took its processors, and I ended the build at 38,000,000 rows
by lowering its row count while it ran. It had clustered embeddings with 4-bit codes, four fields and no text. The figures are from one run of 300 distinct searches, with the limit of 5 that one of 20 nodes gets.

| | at 38,000,000 rows | at 50,000,000, extrapolated |
|---|---|---|
| memory | 749 bytes a record, or 26.5 GiB | 35 GiB |
| CPU time of an insert, on a busy machine | 281 µs on average | |
| search of the mix; its recall | 0.84 ms; 0.992 | 0.96 ms, by the square root of the rows |
| the same with shifted queries | 1.76 ms; 0.985 | 2.0 ms |
