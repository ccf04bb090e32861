# Peer comparison

The earlier figures for Weaviate came from single runs with another generator and driver, so they
could not support a ratio. Here one driver, `tools/peerbench`, sends the same listings and batches to
both systems and reads their CPU time from `/proc`.

## Alternated runs of `530f0bd`

These runs supersede the Weaviate rows at 1,000,000 x 64 of the earlier results below.

**Method.** Lagbound `530f0bd` and Weaviate 1.38.11 (the Go module) ran with the [settings below](#versions-and-settings) and an unchanged driver:
3 nodes, 3 replicas, 1,000,000 x 64, seed 1. One cluster ran at a time, from empty data directories, in its own loopback-only network namespace.
Each of three rounds ran Lagbound (`-phases load,search,price,mixed,purge`), Weaviate (`-phases load,price,mixed,purge`) and
Weaviate again (`-phases load,search -ef-construction 128`), so each round searched new graphs. Two settings differ from the earlier runs:

- Each node had 8 pinned cores instead of 3, and the driver 4, to shorten Weaviate's runs. Its `GOMAXPROCS` was 9, again one indexing worker per core.
- Both systems purged after the mixed phase, without `TOMBSTONE_DELETION_MIN_PER_CYCLE`. Every Weaviate node logged
  two cleanup cycles for the mixed phase and one for the purge.

Hardware: one 32-core AMD EPYC VM (AVX-512, 32 MiB L3, 125 GiB), with these 28 cores reserved. The host was shared: steal time reached 11% of the VM's CPU time over 5 s, during Lagbound's second round.

Cells are CPU in us per operation, summed over the nodes, in order of rounds. "Ratio" divides the medians. "Worst" compares Weaviate's best sample with Lagbound's worst, across rounds.

| work | Weaviate | median | Lagbound | median | ratio | by round | worst | required | goal |
|---|---|---|---|---|---|---|---|---|---|
| create until searchable | 2,802 / 3,295 / 3,290 | 3,290 | 163.4 / 189.5 / 176.9 | 176.9 | **18.6x** | 17.1 / 17.4 / 18.6 | 14.8x | 10x | 20x |
| search, both return fields | 1,669 / 1,663 / 1,343 | 1,663 | 350.2 / 439.2 / 372.3 | 367.9 | **4.5x** | 4.8 / 3.8 / 3.6 | 3.1x | 3x | 5x |
| search, Weaviate returns only ids | 1,546 / 1,509 / 1,219 | 1,509 | 313.5 / 432.9 / 363.4 | 367.9 | **4.1x** | 4.9 / 3.5 / 3.4 | **2.8x** | 3x | 5x |
| batched price edit until indexed | 565 / 587 / 659 | 587 | 38.5 / 45.3 / 42.5 | 42.5 | **13.8x** | 14.7 / 13.0 / 15.5 | 12.5x | 5x | 10x |
| mixed writes until reclaimed | 5,364 / 5,932 / 5,469 | 5,469 | 143.1 / 165.7 / 167.1 | 165.7 | **33.0x** | 37.5 / 35.8 / 32.7 | 32.1x | 12x | 25x |
| 8% purge until reclaimed, per record | 6,226 / 7,295 / 7,075 | 7,075 | 146.9 / 148.7 / 132.3 | 146.9 | **48.2x** | 42.4 / 49.1 / 53.5 | 41.9x | 25x | 50x |

Lagbound returns fields in both search passes, so its search median and worst sample cover all six.

| other samples | Weaviate | Weaviate, efConstruction 128 | Lagbound |
|---|---|---|---|
| start | 03:01 / 03:12 / 03:23 | 03:06 / 03:18 / 03:30 | 02:59 / 03:10 / 03:22 |
| mean steal time, % | 0.0 / 1.3 / 0.8 | 0.9 / 0.6 / 1.6 | 0.0 / 4.2 / 1.4 |
| load until searchable, s | 122 / 149 / 146 | 208 / 215 / 224 | 15.9 / 17.9 / 16.3 |
| create until searchable, us | above | 4,499 / 4,907 / 5,090 | above |
| mixed writes until indexed, us | 3,109 / 3,272 / 3,404 | | 132 / 153 / 156 |
| purge until indexed, us | 968 / 727 / 763 | | 109 / 97 / 89 |
| ef | | 36 / 40 / 38 | 22 / 22 / 24 |
| recall, measured again at that ef | | 0.952 / 0.946 / 0.949 | 0.949 / 0.953 / 0.956 |
| searches a second, with fields | | 11,500 / 12,900 / 14,500 | 29,900 / 16,800 / 24,600 |
| peak RSS, MiB | 8,402 / 9,858 / 7,767 | 8,897 / 6,876 / 6,080 | 359 / 363 / 360 |

- **Every median and every round meets its requirement. The worst pairing of ids-only search does not.** Create, search and purge miss their goals.
- **The search ratios are below the earlier 5.6x and 4.7x.** Lagbound took 368 us here, and 279 us on 3 cores per node.
- **The ratios of elapsed time are about half of the CPU ratios:** 9.0x for the load, and 1.9x for searches a second.
  With 8 batches or 64 searches in flight, Weaviate uses about 20 of its 24 cores, and Lagbound 7 to 11.
- After the mixed phase, Weaviate's count exceeded the model's by 4, 8 and 0 records, and after the purge by 3, 6 and 0 (anti-entropy was off). Lagbound's count was exact in every phase.
- The loaded listings and the queries are equal in all runs. The later changes are not exactly equal: the purges deleted 79,987 to 80,297 records.
- Not repeated: 768 dimensions, the memory row and the graph libraries. The [caveats](#caveats) apply, except those about load averages, phase order, alternation and shared builds.

**Control on 3 cores per node** (`GOMAXPROCS=4`), one run each. Two sets of 12 cores ran concurrently, one for the writes and one for the searches,
and each ran Weaviate and then Lagbound. The create and ids-only ratios are the same as on 8 cores. The price edit's is lower.

| work, us | Weaviate | Lagbound | ratio |
|---|---|---|---|
| create until searchable | 3,206 (376 s) | 172.0 (42 s) | 18.6x |
| batched price edit until indexed | 501 | 41.5 | 12.1x |
| search, both return fields | 1,459 (ef 36, recall 0.960) | 297.8 (ef 22, recall 0.951) | 4.9x |
| search, Weaviate returns only ids | 1,123 | 275.4 | 4.1x |
| create before the searches, Weaviate with efConstruction 128 | 5,052 (594 s) | 164.3 (40 s) | |

## Earlier results

This section and the following ones describe the earlier runs.

Hardware: one 32-core AMD EPYC VM (AVX-512, one shared 32 MiB L3, 125 GiB). **The machine was never
idle.** During the writes, other jobs ran on the same cores, at a load average of 18 to 113, and identical runs differ by up
to 1.7x. Searches and graph queries alternated with their peers on reserved cores, but other jobs used 14 more cores and the
shared cache, and identical runs differ by up to 1.5x. Repeat on an idle machine before relying on a result that is near its threshold.

3 nodes, 3 replicas, 1,000,000 x 64, CPU summed over the nodes. A cell is the median (range; number of
samples). "Worst" compares the peer's best sample with Lagbound's worst. `baseline` ran once. Lagbound's write samples are runs 4 to 6 below.

| work | Weaviate | `baseline` | Lagbound | ratio | worst | required | goal |
|---|---|---|---|---|---|---|---|
| create until searchable, us | 2,600 (2,349-3,739; 6) | 265 | 136 (136-143; 3) | **19.1x** | 16.4x | 10x | 20x |
| mixed writes until reclaimed, us | 4,863 (4,494-4,898; 3) | 295 | 138 (138-140; 3) | **35.2x** | 32.0x | 12x | 25x |
| 8% purge until reclaimed, us per record | 6,062 (4,657-6,675; 3) | 272 | 146 (138-161; 3) | **41.4x** | 28.9x | 25x | 50x |
| batched price edit, us | 414 (396-415; 3) | 114 | 42 (40-48; 3) | **9.9x** | 8.2x | 5x | 10x |
| searches per CPU-second, both return fields | 636 (604-794; 6) | | 3,586 (3,218-3,885; 12) | **5.6x** | 4.0x | 3x | 5x |
| the same, Weaviate returns only ids | 767 (677-794; 6) | | as above | **4.7x** | 4.0x | 3x | 5x |
| create at 768 dimensions (100,000), us | 2,715 (2,416-2,728; 3) | 639 | 330 (313-351; 3) | **8.2x** | 6.9x |  |  |
| records in 512 MiB of peak RSS | 140,000 (1 run) | 1,000,000 (469 MiB) | 1,500,000 (453 MiB; 1 run) | 10.7x | | 1,000,000 | 1,500,000 |

Graph alone, per CPU-second at recall 0.95, against the fastest library and efConstruction for each
row. The requirement is 2x and the goal 4x.

| work | fastest peer | peer | `19d16eb` | Lagbound | ratio | worst |
|---|---|---|---|---|---|---|
| 1,000,000 x 64, inserts | hnswlib, 64 | 6,434 (5,553-7,412; 4) | 36,059 | 35,745 (34,699-43,550; 3) | **5.6x** | 4.7x |
| 1,000,000 x 64, queries | hnswlib, 128 | 11,471 (10,224-12,669; 3) | | 47,050 (44,994-57,371; 3) | **4.1x** | 3.6x |
| 200,000 x 768, inserts | faiss flat, 64 | 2,698 (2,578-2,981; 3) | 9,688 | 11,287 (10,625-14,129; 3) | **4.2x** | 3.6x |
| 200,000 x 768, queries | faiss SQ8, 128 | 5,968 (5,608-6,068; 3) | | 21,320 (20,936-26,831; 3) | **3.6x** | 3.4x |
| Fashion-MNIST, inserts | faiss flat, 64 | 4,822 (3,694-5,104; 7) | 14,318 | 18,971 (14,176-22,827; 7) | **3.9x** | 2.8x |
| Fashion-MNIST, queries | faiss SQ8, 128 | 13,964 (12,531-17,991; 9) | | 26,433 (25,184-37,128; 9) | **1.9x** | 1.4x |

- **Queries on Fashion-MNIST miss the requirement.** The three sets of three runs gave 2.1x, 1.9x and 1.9x. Lagbound's time includes
  an exact rerank, which faiss SQ8 lacks. [vector-kernels.md](vector-kernels.md) has each change.
- **The libraries were up to 1.5 times slower than in the survey below.** Against the survey's best medians, the query ratios are 3.4x, 2.8x and 1.3x.
- **The purge meets its requirement in every pairing, and misses the goal.** About 40% of Lagbound's cost
  comes after the deletes are indexed, in the 14 s until the tombstones are gone.
- **Search meets its requirement in every alternated pairing.** Weaviate was faster in an earlier run that did not alternate
  (959 with ids only, at best 1,134), and the cause is unknown. Against those figures the ratio is 3.7x and 3.2x.
  [request-path.md](request-path.md) has Lagbound's profile.
- **One create run of each system on the reserved cores agrees with the table:** 3,184 us (375 s) and 167 us (41 s), or 19.0x.
- **The mixed ratio depends on Weaviate's cleanup schedule** (see the caveats). Against the 3,010 us
  measured earlier it is 22x: above the requirement and below the goal.

## Versions and settings

| system | settings |
|---|---|
| Lagbound `3c4ba99` (`c3b9202` in runs 1 to 3 and the memory row; `b26db9c` and `fda5c5d` in the search rows), `baseline` (`8a9ff08`) | Go 1.26.8, `CGO_ENABLED=0`, defaults: 512 MiB, 3 shards, cosine, fsync before the acknowledgement, bounded searches. |
| Weaviate 1.38.11 | Go 1.26.8, `CGO_ENABLED=0`, in a loopback-only network namespace, telemetry and modules off, Prometheus on. One shard, QUORUM writes, searches at ONE, dot distance, `maxConnections` 16, `efConstruction` 64 (128 for the search rows), no quantization, `cleanupIntervalSeconds` 30, four filterable properties. `ASYNC_INDEXING=true`, `ASYNC_INDEXING_STALE_TIMEOUT=1ms`, `QUEUE_SCHEDULER_INTERVAL=100ms`, `ASYNC_REPLICATION_DISABLED=true`, `GOGC=400`, `GOMAXPROCS=4`, no memory limit. The purge runs add `TOMBSTONE_DELETION_MIN_PER_CYCLE=75000`, so that one cleanup cycle suffices. |
| hnswlib 0.8.0, faiss 1.15.0 (`02dbb4e42`, AVX-512) | g++ 12.2, `-O3 -march=native`, one thread, M = 16, L2, `malloc` on transparent huge pages, as Lagbound's arrays are. |
| Lagbound's graph, `b6fe272` for inserts, `fda5c5d` for queries (`b8e6e03` on Fashion-MNIST) | `BenchmarkFvecs`, with the ef as a client's choice, one thread, cosine (L2 on Fashion-MNIST), on the same `.fvecs` files. |
| PostgreSQL 18.6, pgvector 0.8.1 | conda-forge. One node, one connection, fsync, 2 GB of buffers, four B-trees, m = 16, `ef_construction` 64. |

Each node has 3 pinned cores, and the driver 3 more. Batches hold 500 changes (100 at 768 dimensions),
with 8 in flight, and no query runs during writes. The phases are: load; search; 300,000 Zipf price edits;
300,000 changes of `churn` (a third each of creates, edits and deletes; half of the edits move the
embedding); and a purge by `expires_at`. The search phase finds the smallest ef with recall@10 of 0.95
over 1,000 queries, then runs 64 clients for two passes of 6 s over 50,000 queries. The driver of commit c303037 still has
Weaviate. With that checkout, and empty nodes running:

```sh
cd tools/peerbench
go run . -system lagbound -pids P1,P2,P3 -grpc A1,A2,A3
go run . -system weaviate -pids P1,P2,P3 -grpc A1,A2,A3 -http H1,H2,H3 -metrics M1,M2,M3
```

To alternate two loaded clusters, give each driver `-phases load,pause,search,pause,search,...`, and send a newline to its standard input for each run.

## Tuning Weaviate

One node, one run each, at a load average of 30 to 199. CPU in us.

| data | setting | create | ef | search with fields / ids only |
|---|---|---|---|---|
| 200,000 x 64 | efConstruction 64 | 650 | 40 | 904 / 691 |
| | efConstruction 128 | 1,019 | 20 | 772 / 669 |
| | 64, 8-bit rotational quantization | 712 | 33 | 1,136 / 1,000 |
| | 64, `GOGC=400` | 605 | 36 | 845 / 594 |
| 1,000,000 x 64 | 128, `GOGC=400` (two passes) | 1,272 | 38 | 818 / 863, 1,094 / 1,060 |
| 50,000 x 768 | 64 | 848 | 40 | 1,205 / 1,098 |
| | 64, 8-bit rotational quantization | 933 | 54 | 1,310 / 1,200 |

Quantization lost on both counts. efConstruction 64 writes faster and 128 searches faster, so each row
uses the better one. Not tried: several shards, other quantizers, other `maxConnections`, version 1.39.

For the memory row, Weaviate ran with `GOMEMLIMIT=420MiB`, `pread`, 10 MB memtables flushed after 5 s, no
HNSW snapshots and 3 batches in flight. It loaded 20,000 records at a time, and peaked at 478 MiB with
140,000 and 564 MiB with 160,000. Lagbound loaded 250,000 at a time, and was not taken beyond 1,500,000.

## Alternated searches and queries

Both clusters stayed loaded on the same 12 cores, and one was idle while the other served. CPU in us per search, in order of time.
Weaviate served 4,800 to 6,800 searches a second, and Lagbound 20,600 to 25,100.

| load average | Weaviate, fields | Weaviate, ids only | ef (recall) | Lagbound | ef (recall) |
|---|---|---|---|---|---|
| 51-90 | 1,564 / 1,627 / 1,259 | 1,290 / 1,260 / 1,318 | 40 (0.948-0.951) | `b26db9c`: 292, 257 / 278, 272 / 261, 269 | 22 (0.950-0.951) |
| 17-31 | 1,580 / 1,656 / 1,498 | 1,478 / 1,389 / 1,260 | 36-40 (0.945-0.954) | `fda5c5d`: 302, 280 / 297, 311 / 282, 278 | 22 (0.951-0.953) |

Each graph was built once, and its queries ran for 3 s at a time on one core, at a load average of 30 to 62.

| data | index, efConstruction | queries per CPU-second | ef (recall) |
|---|---|---|---|
| 1,000,000 x 64 | Lagbound | 44,994 / 47,050 / 57,371 | 22 (0.953) |
| | hnswlib, 128 | 10,224 / 11,471 / 12,669 | 38 (0.954) |
| | faiss flat, 128 | 11,023 / 11,560 / 7,957 | 38 (0.952) |
| 200,000 x 768 | Lagbound | 21,320 / 20,936 / 26,831 | 16 (0.951) |
| | faiss SQ8, 128 | 5,968 / 6,068 / 5,608 | 47 (0.952) |
| | faiss flat, 128 | 4,780 / 5,154 / 4,413 | 44 (0.951) |
| Fashion-MNIST | Lagbound | 26,433 / 37,128 / 36,484 / 25,735 / 25,228 / 27,811 / 25,184 / 25,987 / 29,317 | 16 (0.953) |
| | faiss SQ8, 128 | 17,991 / 14,527 / 17,559 / 13,660 / 13,442 / 13,964 / 12,531 / 14,155 / 13,297 | 16 (0.952) |
| | faiss flat, 128 | 14,283 / 15,808 / 15,431 / 12,360 / 13,138 / 13,464 / 12,800 / 17,386 / 13,339 | 13 (0.955) |
| | faiss flat, 64 | 12,535 / 15,925 / 15,045 / 12,099 / 14,129 / 13,412 / 12,883 / 14,500 / 13,572 | 14 (0.953) |
| | faiss SQ8, 64 (first set only) | 15,553 / 16,296 / 15,570 | 18 (0.952) |

## Writes, and earlier searches and queries

The section above supersedes the search and query columns here. CPU in us per operation. Mixed and purge give "until indexed / until reclaimed". For Weaviate, the search
passes alternate between fields and ids only; Lagbound returns fields in both. The recall is measured again
at the selected ef, and varies because each replica has its own graph.

| run | start | cores | load average | create | price | mixed | purge | search | ef (recall) | peak RSS, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| Weaviate 1 | 14:11 | 20-31 | 18-33 | 2,461 (288 s) | 396 | 2,755 / 4,898 |  | 1,902 / 1,966 | 135 (0.946) | 7,969 |
| Weaviate 2 | 14:19 | 8-19 | 30-92 | 2,547 (303 s) | 415 | 3,111 / 4,863 |  | 1,901 / 1,872 | 126 (0.955) | 7,970 |
| Weaviate 3 | 14:29 | 8-19 | 55-74 | 2,652 (312 s) | 414 | 2,907 / 4,494 |  | 2,171 / 2,180 | 135 (0.956) | 7,113 |
| Weaviate 4 | 14:36 | 20-31 | 46-78 | 2,349 (276 s) |  |  | 527 / 6,062 |  |  | 5,968 |
| Weaviate 5 | 14:42 | 20-31 | 21-83 | 3,739 (446 s) |  |  | 738 / 6,675 |  |  | 5,879 |
| Weaviate 6 | 15:53 | 18-29 | 47-93 | 2,784 (656 s) |  |  | 408 / 4,657 |  |  | 5,123 |
| Weaviate, efConstruction 128 | 14:25 | 20-31 | 57-76 | 4,257 (505 s) |  |  |  | 1,297 / 1,069 / 1,268 / 1,043 / 1,122 / 882 | 38 (0.946), 40 (0.954), 42 (0.948) | 5,380 |
| `baseline` | 14:20 | 20-31 | 29-56 | 265 (45 s) | 114 | 277 / 295 | 165 / 272 | 1,291 / 1,197 | 20 (0.953) | 469 |
| Lagbound 1 | 14:38 | 8-19 | 72-90 | 110 (28 s) | 31 | 88 / 119 | 71 / 139 | 225 / 214 | 22 (0.949) | 364 |
| Lagbound 2 | 14:40 | 8-19 | 43-72 | 125 (31 s) | 35 | 131 / 179 | 116 / 240 | 271 / 246 | 22 (0.950) | 363 |
| Lagbound 3 | 14:42 | 8-19 | 74-82 | 186 (45 s) | 46 | 127 / 177 | 110 / 219 | 366 / 370 | 22 (0.954) | 364 |
| Lagbound 4 | 16:37 | 18-29 | 43-64 | 136 (41 s) | 42 | 106 / 138 | 79 / 138 | 405 / 385 | 22 (0.953) | 365 |
| Lagbound 5 | 16:39 | 18-29 | 42-54 | 136 (43 s) | 40 | 106 / 140 | 89 / 146 | 451 / 417 | 22 (0.953) | 365 |
| Lagbound 6 | 16:42 | 18-29 | 55-101 | 143 (46 s) | 48 | 103 / 138 | 110 / 161 | 431 / 416 | 24 (0.958) | 364 |
| Weaviate, 768, 1 | 14:22 | 20-31 | 62-63 | 2,715 (35 s) |  |  |  |  |  | 1,987 |
| Weaviate, 768, 2 | 14:23 | 20-31 | 60-68 | 2,416 (32 s) |  |  |  |  |  | 2,058 |
| Weaviate, 768, 3 | 14:24 | 20-31 | 75-76 | 2,728 (34 s) |  |  |  |  |  | 1,830 |
| `baseline`, 768 | 14:25 | 20-31 | 75-77 | 639 (10 s) |  |  |  |  |  | 234 |
| Lagbound, 768, 1 | 14:40 | 8-19 | 77-77 | 285 (7 s) |  |  |  |  |  | 198 |
| Lagbound, 768, 2 | 14:42 | 8-19 | 50-56 | 445 (10 s) |  |  |  |  |  | 198 |
| Lagbound, 768, 3 | 14:45 | 8-19 | 81-81 | 410 (9 s) |  |  |  |  |  | 199 |
| Lagbound, 768, 4 | 16:39 | 18-29 | 43-44 | 313 (10 s) |  |  |  |  |  | 198 |
| Lagbound, 768, 5 | 16:41 | 18-29 | 43-43 | 351 (11 s) |  |  |  |  |  | 201 |
| Lagbound, 768, 6 | 16:44 | 18-29 | 112-113 | 330 (13 s) |  |  |  |  |  | 199 |

The graph alone, in order of time. Inserts are averaged over the whole build.

| data | index, efConstruction | inserts per CPU-second | queries per CPU-second | ef (recall) |
|---|---|---|---|---|
| 1,000,000 x 64 | Lagbound | 34,699 / 35,745 / 43,550 | 41,909 / 44,187 / 47,115 | 22 (0.953) |
| 1,000,000 x 64 | Lagbound `19d16eb` | 32,172 / 36,059 / 36,784 | 19,176 / 20,010 / 21,288 | 22 (0.951) |
| 1,000,000 x 64 | hnswlib, 128 | 3,843 / 3,574 / 3,436 | 9,437 / 8,449 / 12,434 | 38 (0.954) |
| 1,000,000 x 64 | hnswlib, 64 | 6,198 / 5,553 / 7,412 / 6,670 | 2,431 / 1,948 / 3,486 / 2,321 | 190 (0.951) |
| 200,000 x 768 | Lagbound | 14,129 / 11,287 / 10,625 | 18,686 / 17,345 / 14,580 | 16 (0.951) |
| 200,000 x 768 | Lagbound `19d16eb` | 9,124 / 9,688 / 12,897 | 5,730 / 6,671 / 7,846 | 22 (0.956) |
| 200,000 x 768 | faiss SQ8, 128 | 1,563 / 1,598 / 1,594 | 3,953 / 3,401 / 4,712 | 47 (0.952) |
| 200,000 x 768 | faiss flat, 64 | 2,698 / 2,578 / 2,981 | 1,561 / 1,644 / 1,908 | 138 (0.951) |
| Fashion-MNIST | Lagbound | 18,971 / 14,176 / 18,968 / 22,286 / 15,255 / 22,306 / 22,827 | 18,853 / 21,350 / 29,189 / 24,616 / 20,582 / 21,826 / 22,173 | 16 (0.953) |
| Fashion-MNIST | Lagbound `19d16eb` | 14,318 / 13,898 / 14,801 | 4,678 / 4,611 / 5,768 | 10 (0.958) |
| Fashion-MNIST | Lagbound, no rerank | 19,656 / 20,288 / 16,251 / 20,184 | 32,819 / 33,304 / 31,451 / 32,273 | 18 (0.953) |
| Fashion-MNIST | faiss SQ8, 64 | 4,009 / 4,233 / 4,234 | 11,658 / 9,688 / 10,840 | 18 (0.952) |
| Fashion-MNIST | faiss flat, 64 | 3,694 / 4,599 / 4,907 / 4,822 / 3,942 / 5,104 / 5,036 | 13,126 / 9,976 / 11,498 / 14,305 / 12,539 / 14,004 / 17,003 | 14 (0.953) |

The earlier survey that selected the libraries' settings, with Lagbound `9204e79`, at a load average of 29 to 147:

| data | index, efConstruction | inserts per CPU-second | queries per CPU-second | ef (recall) |
|---|---|---|---|---|
| 1,000,000 x 64 | Lagbound | 44,323 / 33,444 / 39,236 | 28,306 / 19,746 / 27,796 | 22 (0.951) |
| 1,000,000 x 64 | Lagbound, no widening | 44,254 / 39,659 / 39,894 | 27,714 / 27,212 / 31,368 | 26 (0.953) |
| 1,000,000 x 64 | faiss SQ8, 128 | 4,855 | 9,828 | 50 (0.951) |
| 1,000,000 x 64 | faiss SQ8, 64 | 8,529 | 3,806 | 215 (0.951) |
| 1,000,000 x 64 | faiss flat, 128 | 4,714 | 10,320 | 38 (0.952) |
| 1,000,000 x 64 | faiss flat, 64 | 8,325 / 8,421 / 7,769 | 6,479 / 6,266 / 5,663 | 93 (0.950) |
| 1,000,000 x 64 | hnswlib, 128 | 4,950 / 4,759 / 4,829 | 15,920 / 11,087 / 13,643 | 38 (0.954) |
| 1,000,000 x 64 | hnswlib, 64 | 9,033 / 8,037 / 9,004 | 3,060 / 4,739 / 2,878 | 190 (0.951) |
| 200,000 x 768 | Lagbound | 15,717 / 13,564 / 16,301 | 10,319 / 11,188 / 12,372 | 22 (0.956) |
| 200,000 x 768 | Lagbound, no widening | 15,526 / 18,496 / 18,145 | 10,544 / 12,922 / 11,787 | 28 (0.952) |
| 200,000 x 768 | faiss SQ8, 128 | 2,517 / 2,622 / 2,239 | 7,581 / 8,124 / 6,181 | 47 (0.952) |
| 200,000 x 768 | faiss SQ8, 64 | 4,512 | 3,112 | 147 (0.953) |
| 200,000 x 768 | faiss flat, 128 | 2,256 | 5,401 | 44 (0.951) |
| 200,000 x 768 | faiss flat, 64 | 4,713 / 4,772 / 3,945 | 2,905 / 2,780 / 2,972 | 138 (0.951) |
| 200,000 x 768 | hnswlib, 128 | 2,076 | 4,605 | 54 (0.953) |
| 200,000 x 768 | hnswlib, 64 | 3,657 | 1,222 | 402 (0.950) |
| Fashion-MNIST | Lagbound | 20,702 / 22,393 / 23,790 | 7,078 / 6,351 / 7,040 | 10 (0.961) |
| Fashion-MNIST | Lagbound, no widening | 20,132 / 20,469 / 21,441 | 15,692 / 13,577 / 15,538 | 15 (0.952) |
| Fashion-MNIST | faiss SQ8, 128 | 3,156 / 3,539 / 3,278 | 19,323 / 13,994 / 16,009 | 16 (0.952) |
| Fashion-MNIST | faiss SQ8, 64 | 6,143 | 17,442 | 18 (0.952) |
| Fashion-MNIST | faiss flat, 128 | 3,230 | 18,866 | 13 (0.955) |
| Fashion-MNIST | faiss flat, 64 | 6,530 / 5,811 / 6,685 | 17,538 / 20,243 / 20,071 | 14 (0.953) |
| Fashion-MNIST | hnswlib, 128 | 3,018 | 11,782 | 13 (0.953) |
| Fashion-MNIST | hnswlib, 64 | 5,328 | 16,320 | 14 (0.951) |

pgvector, for reference: one run on 200,000 x 64 with **one** replica and uniform keys, at a load average
of 76 to 122. Bulk build 379 us per row; insert 1,390 us; price edit 950 us; 8% delete and `VACUUM` 7,345 us
per row, which also clears 5,000 superseded versions; search 903 us at recall 0.952 (`ef_search` 48).

## What went wrong

- Waiting for Weaviate's tombstone gauge to reach 0 never ended after mixed writes: the gauge counts a
  repeated tombstone twice. The driver now also accepts a complete cleanup cycle.
- After the mixed phase, Weaviate's count exceeded the model's by 1, 1 and 14 records. The cause was not
  investigated. Its anti-entropy was disabled, so this says nothing about its defaults. The driver stopped
  there, so the purge ran in separate runs, directly after a load. Lagbound's count was exact in every phase.

## Caveats

In Lagbound's favor:

- Weaviate's mixed phase spans several cleanup cycles, each of which visits the whole graph. Its default
  interval of 300 s would cost less per change and keep tombstones longer.
- Weaviate has no batched patch, so an edit sends the whole object. Its Prometheus metrics cost CPU, and
  it is polled for longer.
- The embeddings come from the generator that Lagbound was developed on. Fashion-MNIST, the only real
  data, gives its worst result.
- A search returns ten records with their fields, but without embeddings or payloads. All data is in the
  page cache, which Lagbound's RSS excludes, while Weaviate's RSS includes the files that it maps. By anonymous
  memory alone, Weaviate held 640,000 records in an earlier run.
- Lagbound's graph inserts 512 vectors per call and searches quantized codes; hnswlib inserts one at a time.
  faiss SQ8 has no rerank. The libraries' first runs had the highest load average.

In the peers' favor:

- Lagbound calls fsync before it acknowledges, bounds its index lag and stays within 512 MiB. From its
  source, Weaviate flushes its log without fsync. It used 4.6 to 7.8 GiB per node, and indexed the last
  record of a load about three minutes after acknowledging it.
- Weaviate's write rows and search rows use different graphs; one deployment gets only one of them. With
  efConstruction 64 it serves 460 to 530 searches per CPU-second, and with 128 a create costs 4,257 us. The same
  holds for the libraries. Lagbound uses one configuration throughout.
- Weaviate's anti-entropy was off, and its recall after writes was not measured (nor was Lagbound's here).
- Lagbound validates search results against the base store. Its graph queries include a float32 rerank.
- Each wait ends with three polls 0.5 s apart, and their CPU time weighs more on the cheaper system.
- Lagbound's purge followed the mixed phase, and all of its runs had a load average above 40.

One more Weaviate run was stopped for lack of time before it measured the purge.

Either way: the two systems' writes ran up to two and a half hours apart, not in alternation; Weaviate's six search
samples share one build; and Lagbound's twelve come from two.
