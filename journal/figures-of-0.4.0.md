# Figures of 0.4.0

These were the manual's figures until 0.5.0. They are from development builds of 0.4.0 unless marked, on the [setups](../docs/reference/performance.md) A, B and C, where B had AVX-512.
Unless stated, there are 3 nodes of 512 MiB, 3 replicas and 1,000,000 listings of 64 dimensions. [Earlier figures](earlier-figures.md) precede them.

## The cost of later fixes

```sh
lagbound bench --nodes 3 --cpus-per-node 8 --mix churn --closed-loop --batch-size 250 --concurrency 32 --duration 12s
```

0.4.0 and a development build of 0.5.0 ran alternately, three times each, on one 32-core machine. Cells are thousands of changes a second. The host withheld up to 2% of the CPU time.
[journal/cost-of-fixes.md](cost-of-fixes.md) has each run.

| load | 0.4.0 | 0.5.0 |
|---|---|---|
| loading 500,000 x 64 | 56-71 | 50-56 |
| then `churn` | 99-124 | 101-114 |
| loading 100,000 x 768 | 29-31 | 16-17 |
| then `churn` | 53-59 | 43-48 |
| single writes from 16 clients, for 6 s | 4.8-5.6, at a median of 2.7-3.2 ms | 3.9-4.3, at 3.6-4.0 ms |

## Throughput (A, 8 cores)

```sh
lagbound bench --nodes 3 --cpus-per-node 8 --mix marketplace --batch-size 250 --concurrency 64 \
  --rate 84000 --duration 35s --burst-factor 1.43 --burst-start 15s --burst-length 20s
lagbound bench --nodes 3 --cpus-per-node 8 --mix churn --closed-loop --batch-size 250 --concurrency 32 \
  --duration 15s --purge-fraction 0.08 --purge-start 3s --search-only-duration 3s --recall-queries 20
```

Ranges cover three runs with AVX2 only, and 200 searches, 200 field queries and 1,000 key reads a second. The host withheld CPU time in two runs of the first command.
[journal/release-timing.md](release-timing.md) compares the second with earlier releases.

| | changes/s | CPU per change, reads included | write p99 | search p99 | highest lag |
|---|---|---|---|---|---|
| `marketplace`, in the burst | 120,000, none refused | 86-112 µs (whole run) | 11-42 ms | 9-27 ms | 26-205 ms |
| `churn` with a purge, closed loop | 110,000-118,200 | 184-200 µs | 95-108 ms | 37-40 ms | 1.0-1.1 s |
| its load | 69,200-70,200 | 197-210 µs | | | |

Alone, an unfiltered search takes 417-468 µs of CPU, one of the mix 570-644 µs, and a sorted query 520-590 µs.

## Search in one index (C, 8 cores)

```sh
go test ./internal/index -run '^$' -bench Classes -benchtime 200x -timeout 0 -class-searches 200 -class-seed 31 -count 3 \
  -workload-rows 20000000 -workload-dimensions 768 -workload-workers 8 -workload-dataset clustered   # needs 24 GB
```

Cells are the mean CPU time in ms at k = 10 on 20,000,000 x 768, for plain and then shifted queries of each [data set](../docs/operations/benchmark.md#workload).
The queries are not those that the planner was tuned on. Each is the median of three passes, and each data set had its own machine with AVX-512.

| class | clustered | hard | isotropic |
|---|---|---|---|
| unfiltered | 0.3, 1.4 | 1.6, 2.5 | 1.4, 2.5 |
| category 9%, same | 0.3, 1.6 | 2.0, 3.4 | 1.4, 2.9 |
| category 9%, other | 0.7, 0.8 | 1.6, 1.5 | 1.5, 7.3 |
| category 1%, same | 0.2, 1.0 | 0.9, 1.5 | 0.6, 1.2 |
| category 1%, other | 0.6, 0.8 | 1.8, 2.7 | 2.4, 4.1 |
| 100 categories, 10% | 0.9, 1.2 | 2.0, 2.0 | 1.3, 6.7 |
| 90 other categories, 33% | 1.4, 1.2 | 1.2, 2.1 | 1.3, 5.7 |
| price 10% | 0.7, 1.4 | 1.6, 1.5 | 0.9, 1.3 |
| price 1% | 0.8, 0.9 | 1.9, 1.7 | 0.9, 1.2 |
| price 0.1% | 0.9, 1.0 | 1.5, 1.7 | 2.4, 2.9 |
| same 9% and price 10% | 0.9, 1.2 | 1.6, 1.5 | 0.8, 1.4 |
| other 9% and price 10% | 0.9, 1.3 | 4.5, 3.9 | 5.1, 7.2 |
| other 1% and price 1% | 1.7, 1.8 | 1.6, 1.9 | 1.0, 1.1 |
| large seller | 1.1, 1.3 | 1.3, 1.9 | 2.5, 5.8 |
| slowest class at k = 100 | 9 | 21 | 28 |
| plain searches of the mix a second | 13,900-14,600 | 5,610-5,960 | 6,380-6,460 |
| lowest recall of any class, at k = 10 or 100 | 0.9725 | 0.9770 | 0.9495 |
| the same with `-workload-turnovers 3`, at 10,000,000 rows (isotropic: 5,000,000) | 0.9795 | 0.9927 | 0.9725 |

With int8 codes, the index takes 1,098 bytes a record, of which the cells take 120. They add about 15 µs of CPU time to an insert.
On 20,000,000 rows (B), the sorted queries of `bench` take 0.10, 0.18 and 0.40 ms at a limit of 5, 20 and 100. A `count` of two conditions
takes 1.5 ms if each matches 1%, and 27 ms if each matches 10%.

## Results pages

```sh
lagbound bench --endpoints HOST:7401 --records 5000000 --mix churn --rate 6000 --duration 0 --recall-queries 100 --pages-duration 4s
```

One 8-core node (C) with 5,000,000 x 768, under 6,000 changes a second. Its index checkpoints were on tmpfs.
Cells are the node's CPU time in ms over three runs, and the lowest [recall](../docs/operations/benchmark.md#results-pages) of all pages together and of that page alone.
They are from 0.4.0. Page 100 alone now has a recall of at least 0.998 in the index among 3,000,000 rows, in up to 2.7 times the time.

| search at k = 10 | in its category of 9% | recall | price range of 10% | recall |
|---|---|---|---|---|
| page 1 | 0.9-1.1 | 0.977 | 1.4-1.8 | 0.997 |
| page 2 | 1.2-1.6 | 0.982, 0.963 | 1.6-1.9 | 0.999, 0.999 |
| page 5 | 1.4-1.8 | 0.994, 0.969 | 2.3-2.7 | 0.999, 0.999 |
| page 10 | 1.9-2.4 | 0.998, 0.982 | 3.0-3.3 | 0.999, 0.998 |
| page 100 | 7.1-8.3 | 0.999, 0.959 | 6.8-8.1 | 0.998, 0.901 |
| one per seller | 1.1-1.4 | 0.978 | 1.6-1.7 | 0.997 |
| one per seller, page 2 | 1.2-1.5 | 0.984, 0.967 | 1.8-2.3 | 1.000, 1.000 |

Where three sellers own the nearest 100, 1,000 or 10,000 matches, recall stays above 0.98, and the index takes up to 5, 9 or 29 times as long as for a plain search
(B, `go test ./internal/index -run '^$' -bench Groups -benchtime 100x -workload-rows 1000000 -workload-dimensions 768`).

| three facets of 5,000,000 rows, in ms of CPU | 0.01% match | 0.1% | 1% | 9% or 10% | all |
|---|---|---|---|---|---|
| that node: 100,000 sellers, categories and six price ranges | | | 5.0-7.3 | 9.2-9.7 | 46-53 |
| the index alone (B): 3,200,000 sellers, 2,000 brands and six price ranges | 1.0-1.1 | 4.6-5.3 | 7.4-8.6 | 12-14 | 56-68 |
| the same, for half of the node's shards | 0.6-0.9 | 3.3-3.9 | 10-11 | 17-20 | |
| the index alone (B): only a list of 1 to 5 sizes | 0.3-0.5 | 1.6-2.2 | 4.8-5.0 | 8.2-11 | |

The index's figures are from `-bench Facets -workload-rows 5000000`. From about 10%, a request reads whole columns, so its time grows with the rows and the facets' bytes: 4 per row for
the filter and each keyword, and 8 for an integer. Those 80 MB take one core of that node's kind 5.4-7.0 ms. Further matches add about 3 ns for each facet.
Beside 336-375 such requests a second, which is all that the node admits, the median search took 5.6-7.9 ms instead of 5.1-6.4, and its p99 was 12-20 ms instead of 10-19.

### Lists and disjunctions

```sh
lagbound init --dimensions 768 --schema examples/results-page/schema.json --shards 3 --replicas 1
lagbound bench --records 5000000 --mix churn --rate 6000 --duration 15s --recall-queries 100 --pages-duration 3s --pages-by-class
```

The same kind of node and load, with three lists, and the driver on the node's machine. Times are the node's CPU time in ms over three runs. The ratio is that of their medians.

| search at k = 10 | time | lowest recall | the most similar plain class | time | ratio |
|---|---|---|---|---|---|
| size of same category 9% | 1.1-1.3 | 0.981 | category 9%, same | 1.0-1.2 | 1.1 |
| size of other category 9% | 1.9-2.2 | 0.999 | category 9%, other | 1.7-2.2 | 0.9 |
| size of other category 1% | 1.8-2.4 | 0.999 | category 1%, other | 1.8-2.2 | 1.0 |
| size 10% | 1.9-2.2 | 0.996 | price 10% | 1.1-2.3 | 1.2 |
| none of 2 colors 60%; no color 25% | 1.1; 1.0-1.4 | 0.984 | price 10% | 1.1-2.3 | 0.7; 0.8 |
| all of 2 sizes 1.4% | 1.7-2.4 | 0.999 | price 1% | 1.8-2.3 | 1.1 |
| same category and 3 lists 0.3% | 2.3-3.1 | 0.996 | same 9% and price 10% | 1.9-2.3 | 1.2 |
| other category and 3 lists 0.3% | 4.6-5.6 | 0.995 | other 9% and price 10% | 2.5-3.2 | 1.6 |
| same category or size 18% | 0.9-1.3 | 0.983 | category 9%, same | 1.0-1.2 | 1.1 |
| other category or price 2% | 2.3-2.5 | 0.999 | price 1% | 1.8-2.3 | 1.2 |
| any of 8 sizes with prices 8% | 2.7-3.1 | 0.996 | price 10% | 1.1-2.3 | 1.8 |

That node had a peak RSS of 7.0 GiB, ran `verify` in 36 s, and loaded its index in 21-22 s after SIGKILL. The next table is the index alone, on that machine, in ms
(`-bench ListFilters -workload-rows 5000000 -workload-dimensions 768`). Its two lists of 40 sizes and 10,000 tags, with 8.5 keywords a record, take 126 bytes, and 27 µs to add.

| filter | search | sorted query of 20 | `count` |
|---|---|---|---|
| plain: a price range of 1% | 1.0-1.2 | 0.04-0.05 | 0.02-0.03 |
| one tag of 1% | 0.9-1.3 | 0.12-0.20 | 0.01-0.02 |
| one tag of 0.1% | 1.3-1.4 | 1.0-1.2 | 0.02-0.03 |
| `all` of two sizes | 1.2-1.3 | 0.13-0.16 | 2.1-2.4 |
| `$or` of a tag and a price range, 0.1% each | 1.5-1.7 | 1.1-1.5 | 0.20-0.37 |
| `$or` of 16 categories, each with a size | 2.0-2.2 | 0.24-0.29 | 24-25 |
| `$id` in 100 ids | 0.12-0.15 | 0.12 | 0.07-0.10 |
| any of 100 tags, 10% | 2.4-3.3 | 0.05 | 34-40 |
| plain: the same records by 100 categories | 1.0-1.3 | 0.15 | 0.23-0.30 |

## Cores and rebuilds

With a development build of 0.4.0, one node of 8 cores takes 60,300-64,800 changes/s of `churn`, and one of 24 cores 107,300-109,900. Three independent nodes of 8 cores take 131,300 together,
so the machine gives twice the rate for three times the cores.
The node of 24 cores rebuilds its index in 12.6 s, and uses 13 cores for that. A node of 20,000,000 x 64 takes 280 s (C, 8 cores).
Reclaiming one tombstone among 2,500,000 x 64 takes
0.9 ms of CPU time, and each further one at most about 0.1 ms (B, `BenchmarkSmallSweeps` in `internal/index/vectorindex/hnsw`).

## Overload (C, 4 cores)

Three nodes take 70% of their closed-loop capacity for 10 s, and then a burst of 40 s. Two drivers (`--partition`) each send `--records 200000 --rate 24500`, or
for 4 KB records `--records 30000 --mix churn --payload-bytes 4000 --rate 8000`. A third, on another machine, sends the reads. Each row has three runs.
At least 99.9% of each kind of read succeeded in every run.

| `--burst-factor` | goodput | highest lag | search p99 before | during | ratio |
|---|---|---|---|---|---|
| 3 | 47,700-64,700/s | 1.6 s | 31, 61, 35 ms | 121, 160, 188 ms | 2.6-5.4 |
| 10 | 48,100-58,900/s | 1.2 s | 43, 51, 34 ms | 287, 174, 331 ms | 3.4-9.7 |
| 3, with 4 KB | 19,000-22,600/s | 1.3 s | 67, 63, 53 ms | 228, 251, 221 ms | 3.4-4.2 |
| 10, with 4 KB | 17,100-21,800/s | 1.3 s | 90, 63, 41 ms | 178, 162, 297 ms | 2.0-7.2 |

Three more 3x bursts, from 68,000 changes/s on other machines, had a search p99 of 346-823 ms, or 2.4 to 15 times that before. One refused 0.7% of its reads.
Searches take up to 1 s in a burst's first seconds, until [writes yield to reads](../docs/internals/bounds.md#admission). After the fifth, the slowest
of a second's 200 searches has a median of 78-141 ms.

Read overload, where the two drivers also write 18,000 changes/s. With 384 searches in flight, the capacity is 8,100 a second.

| searches offered | answered | write p99 of the same clients |
|---|---|---|
| 5,700/s | all | 47, 57, 45 ms |
| 24,600/s | 9,600, 12,000, 9,000/s | 76, 67, 87 ms |

## Purges (A, 4 cores)

```sh
lagbound bench --nodes 3 --cpus-per-node 4 --rate 6000 --duration 40s --purge-fraction 0.08 --purge-start 15s
```

In three runs, the purge took 2.9-3.8 s. Nothing was refused, the lag stayed within 15 ms and RSS within 387 MiB, and recall was at least 0.968.
Write p99 rose from 9-17 to 10-19 ms, and search p99 from 4-10 to 9-13 ms.

## Failures (A, 4 cores)

```sh
lagbound bench --nodes 3 --cpus-per-node 4 --batch-size 250 --concurrency 32 --rate 125000 --duration 50s \
  --kill-downtime 3s --pause leader@4s --isolate leader@19s --kill leader@34s   # built with -tags faults
```

That rate is near the capacity. Cells are the slowest request in seconds, in each of three runs. They shared a disk with the purges above, and in the first
the host withheld much CPU time. They refused 34%, 3.9% and 6.4% of the writes, and the lag reached 4.1-4.3 s. The killed node was ready after 10, 6.1 and 5.3 s.

| leader | write through healthy nodes | write through a client of all nodes | search through that client |
|---|---|---|---|
| killed | 1.1, 1.0, 0.9 | 0.4, 0.3, 0.4 | 0.2, 0.2, 0.2 |
| paused | 1.9, 0.7, 0.8 | 4.2, 1.3, 1.2 | 0.7, 0.6, 0.6 |
| cut off | 2.1, 0.9, 1.1 | 3.3, 1.1, 1.3 | 0.8, 0.7, 0.9 |

| restart (C, 8 cores) | time until index queries are served |
|---|---|
| after [10 minutes down](repair.md#the-log-for-an-absent-member), 1,000,000 x 768, `churn` at 6,000/s | 68 s, without a snapshot |
| one node of 20,000,000 x 64 after SIGKILL, with a warm and a cold page cache | 17 s, 19 s |

## A slow node (C, 4 cores)

```sh
lagbound bench --endpoints ... --records 200000 --rate 49000 --duration 145s --start-time ... --period network@25s-45s ...
```

Four nodes run at 70% of their capacity. In each of three runs, each fault hit one node for 30 s. Cells are p99, which before the first
fault was 78, 53 and 48 ms for writes, and 68, 54 and 49 ms for searches.

| fault | write, first 10 s | write, afterwards | search, afterwards |
|---|---|---|---|
| 100 ms of delay and 1% loss | 0.5-0.6 s | 98, 63, 56 ms | 75, 57, 50 ms |
| 200 disk operations a second | 0.3 s | 105, 122, 88 ms | 83, 87, 66 ms |
| 32 busy loops | 2.4-6.8 s | 2,789, 90, 97 ms | 719, 71, 76 ms |

With the busy loops, 10-12% of the writes were refused or unsent in the first 10 s. In the first run a second node then became slow too,
and 14% were refused. No other fault caused a refusal while it lasted.
With 600 ms syncs on two of three nodes
(B, 2,000 changes/s, three runs), no request failed, write p99 was 2.3 s, and search p99 was 87-126 ms.

## Sixty nodes (C, 8 cores)

400,000,000 listings, so 20,000,000 records per node, with a 16 GiB limit and `--replace-after 60s`. The machines are the fastest 60 of 72.
Seven 8-core drivers together offer 120,000 changes, 2,500 searches, 2,500 sorted queries and 12,500 key reads a second:

```sh
lagbound bench --partition I/7 --model-file model --records 400000000 --concurrency 120 --duration 0
lagbound bench --partition I/7 --model-file model --records 0 --mix churn --rate 17143 --batch-size 1000 --duration 860s \
  --search-rate 358 --query-rate 358 --read-rate 1786 --burst-factor 3 --burst-start 40s --burst-length 2m \
  --purge-fraction 0.08 --purge-start 170s --period crash@440s-490s,slow@500s-550s,lost@560s-860s \
  --search-steps 715,1072,1429 --step-duration 15s
```

The load took 406 s, at 260 µs of CPU and 5,120 bytes of disk writes per create. The crash is a SIGKILL with a restart 2 s later.
The slow machine runs 32 busy loops for 45 s. The lost one is stopped, and then destroyed.

**Neither of two runs counts.** The first failed in its repair, through a [fault](large-runs.md#the-full-runs) that the second no longer had.
The second began on the remaining 59 machines with 400,000,000 listings again, lost another, and then failed in its burst.
Each cell has the share that was refused, failed or unsent, and p99 in ms.

| run | period | writes | searches | sorted queries | highest lag |
|---|---|---|---|---|---|
| 1 | steady, 40 s | 0, 75 | 0, 68 | 0, 100 | 75 ms |
| 1 | 360,000 changes/s, 120 s | 0.009%, 115 | 0, 73 | 0, 140 | 225 ms |
| 1 | purge of 32,000,000, 141 s | 0, 75 | 0, 67 | 0, 120 | 108 ms |
| 1 | crash, 50 s | 0, 56 | 0, 55 | 0, 82 | 1.0 s |
| 1 | slow machine, 50 s | 0, 44 | 0, 49 | 0, 69 | 73 ms |
| 1 | lost machine, 300 s | 0.22%, 620 | 0.69%, 2,460 | 1.5%, 3,476 | 657 ms |
| 1 | **all, 860 s** | 0.06%, 230 | 0.24%, 737 | 0.53%, 715 | 1.0 s |
| 2 | lost machine, 200 s | 0, 96 | 0, 68 | 0, 114 | 183 ms |
| 2 | 360,000 changes/s on 58 machines, 120 s | 4.6%, 459 | 2.8%, 1,541 | 4.1%, 2,380 | 4.3 s |
| 2 | purge and crash, 50 s | 0, 101 | 0, 66 | 0, 136 | 2.6 s |
| 2 | purge and slow machine, 50 s | 0, 163 | 0, 67 | 0, 131 | 4.4 s |
| 2 | **all, 493 s** | 2.3%, 377 | 0.69%, 1,030 | 1.0%, 1,307 | 4.4 s |

| | result |
|---|---|
| answers | No violation, and no key read refused. After run 2, all 512,000,000 ids were read back in 96 s, and `verify` passed in 81 s. |
| recall@10 | at least 0.992 in each part of the mix under load (about 1,400 searches each), and 0.989 in each class afterwards (200 each) |
| SIGKILL until the node serves | 28 and 32 s |
| lost machine, from the decision to replace it | 12 transfers; three durable copies after 54 and 57 s; every replica serves after 127 and 113 s |
| peak RSS | 7.7 GiB |
| highest search rate beside the other traffic, for 15 s on 59 machines | 7,500/s, at a p99 of 71 ms. Of 10,000/s, 14% were not served. |

| reads alone on 60 machines, 385 at a time | per second | CPU each | p50, p99 |
|---|---|---|---|
| unfiltered search | 11,500 | 6.7 ms | 31, 74 ms |
| search mix | 10,400 | 9.2 ms | 34, 78 ms |
| sorted query | 8,500 | 8.3 ms | 42, 94 ms |

Only the Go client takes the turns that fill [batches](../docs/internals/indexes.md#one-search).
Write capacity, with `--closed-loop --batch-size 1000` and 8 batches in flight per node, for 12 s without reads:

| mix | 6 nodes of 18,400,000 records | 60 nodes | per node, 60 over 6 |
|---|---|---|---|
| `marketplace` | 197,000/s at 137 µs | 1,381,000/s at 177 µs | 70% |
| `churn` | 155,000/s at 226 µs | 1,232,000/s at 250 µs | 79.8% |

## Two hundred nodes (C, 2 cores)

100,000,000 x 768 with a 4 GiB limit, loaded in 334 s. Six 8-core drivers together offer 120,000 changes of `marketplace`, 300 searches,
200 sorted queries and 1,000 key reads a second:

```sh
lagbound bench --partition I/6 --model-file model --records 0 --rate 20000 --batch-size 1000 --duration 150s --concurrency 64 \
  --search-rate 50 --query-rate 34 --read-rate 167 --purge-fraction 0.08 --purge-start 45s --search-steps 100,150 --step-duration 15s
```

**The run does not count**, because search p99 was 161 ms. Nothing was refused, no answer was wrong, and recall was at least 0.998.
The read-back was stopped early, `verify` did not run, and no lower search rate was tried.

| period | write p99 | search p50, p99 | sorted query p99 | highest lag |
|---|---|---|---|---|
| before, 48 s | 230 ms | 78, 162 ms | 239 ms | 220 ms |
| purge of 8,000,000, 47 s | 246 ms | 85, 171 ms | 281 ms | 778 ms |
| after, 56 s | 173 ms | 73, 151 ms | 206 ms | 120 ms |
| 600 searches/s, 15 s | 314 ms | 103, 231 ms | | 116 ms |

Alone, the search mix reached 2,360/s, at 41 ms of CPU each. The limit appears to be the fan-out: a search waits for the slowest of about 67 machines.
The metadata takes 13 KB, and its leader uses about 20 ms/s more CPU time than other idle nodes.

## Single requests

One node of 5,000,000 x 768, over gRPC with 64 requests at a time (A, 8 cores, six runs), answers 8,380-9,560 searches of the mix a second at 0.76-0.89 ms of CPU,
10,300-11,800 unfiltered ones, or 13,500-16,700 sorted queries. Recall was at least 0.977 in each class, in one run.

The table is from `--matrix` (B), as p50/p99 in ms over gRPC, and then over HTTP.

| | 10,000 records | 10,000,000 on one node of 8 cores |
|---|---|---|
| create | 5.3/26, 4.7/19 | 1.7/2.8, 1.6/2.9 |
| key read | 0.4/4.3, 0.4/3.2 | 0.9/1.9, 0.7/1.7 |
| sorted query, first page | 1.9/11, 1.7/4.3 | 1.4/4.2, 1.3/3.8 |
| pages 2-5 | 1.8/8.4, 1.5/6.6 | 1.2/4.2, 1.2/2.9 |
| `count`, `category` 50% | 1.7/14, 1.4/8.1 | 2.2/3.1, 2.0/4.8 |
| k = 10, unfiltered | 1.8/9.0, 1.7/8.0 | 1.4/5.8, 1.3/4.2 |
| k = 10, `category` 1% | 2.3/17, 2.0/8.1 | 3.3/7.3, 2.9/8.7 |
| k = 100, unfiltered | 2.7/6.9, 2.6/4.0 | 3.8/7.0, 3.7/7.4 |
| `verify` | 0.1-0.2 s | 22-25 s |
| SIGKILL until index queries are served | 1.2 s | 9.0 s |

## Disk

With 5,000,000 records and release 0.4.0, one price edit a second writes 0.19 MB/s in the minute after a load, and 0.024 MB/s ten minutes after a period of `churn`.
After SIGKILL at 18,000 changes/s, that node is ready on 8 cores in 4.3-5.3 s, and in 5.3-6.5 s if its files are evicted from the page cache (three runs each).
A node took 5,190 bytes of disk per record at 10,000,000 records, and 6,590 under saturating writes, when the cleaner fell behind.

## Targets that were missed

| target | measured |
|---|---|
| 120,000 changes/s of `churn` on three 8-core nodes | 110,000-118,200/s in a closed loop with a purge |
| one node's `churn` capacity on 24 cores, 2.2x that on 8 | 1.7-1.8x, on a machine where three independent nodes reach 2.0x |
| search p99 within 2x during a write burst, and 99.9% of the reads | 2.0x to 15x. One of 15 runs refused 0.7% of its reads. |
| write and search p99 within 2x from 10 s after a node becomes slow | met in six of nine faults. Write p99 was 2.0x and 2.3x in two, and 36x when a second node became slow. |
| index queries within 5 s of a restart | 4.3-6.5 s at 5,000,000 x 768; 17-32 s at 20,000,000 x 64 |
| nothing at 64 dimensions more than 10% worse than in 0.3.0 | by medians, 16% more CPU per unfiltered search; in a closed loop, 2.9x the write p99 and 1.9x the search p99 |
| a run on 200 nodes that counts | search p99 of 161 ms at 300 searches/s |
| write and search p99 of 50 ms on 60 full nodes | 44-115 and 49-73 ms with all machines. A batch waits for the slowest of 60 leaders, and a bare 18-way fan-out with a sync has a p99 of 21-23 ms on that network. |
| 6 ms of CPU per unfiltered search on 60 full nodes | 6.7 ms |
| a run on 60 full nodes that counts | Each event passed in one of two runs, but never all in one. After two machines were lost, a 3x burst had 4.6% of its writes refused. A lost node's two survivors answer all reads of its shards, and have four times as many Raft groups. |
| 4 ms per search in each class, and 8,000 searches/s of the mix, on 20,000,000 x 768 | met on clustered data; 4.5 ms in one class and 5,610-5,960/s on hard data; 6,380-6,460/s on isotropic data |
| a recall of 0.95 in each class | 0.9495 for shifted searches at the large seller on isotropic data |
| lag under 2.5 s on 60 full nodes | up to 4.4 s with a purge beside a crash or a slow machine, and in that burst |
| a later page at twice the cost of the first, with a recall of 0.95 | page 5: 1.3-2.1x; page 10: 1.7-2.5x; page 100: 3.8-9.3x with 0.4.0, and now up to 2.7 times that |
| three facets over 10% of 5,000,000 rows in 10 ms | 9.2-9.7 ms over 8.8%; 12-14 ms with millions of sellers and a third column |
| at most 7,000 bytes per change of `churn`, 0.05 MB/s at one edit a second, and disk use of 1.8x | 4,190; 0.19 MB/s after a load; 2.1x at 500,000 records |
| searches with lists at most 2x a plain filtered one, and counts that do not scan | 2.4x in the index for any of 100 rare keywords. A count of several keywords or alternatives reads each match, or scans if that costs less: 14 ms for 100 keywords at 5,000,000 rows, and up to 25 ms for 16 alternatives. |
| `group_by` at twice the cost of a plain search | met, unless a few sellers own the nearest 100 matches or more |

## Recall on text

With 0.5.0 at the latest, on 768-dimension LSA vectors of 63,000 Debian package summaries and with queries of four words, recall at k = 10 and 100 was at least 0.960 (`BenchmarkFiles` in `internal/index`).
