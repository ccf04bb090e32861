# Figures of earlier releases

These were the manual's figures until 0.4.0. They are from development builds of 0.2.0 unless marked, on the
[setups](../docs/reference/performance.md) A, B and C, with 3 nodes of 512 MiB and 1,000,000 x 64. The comparison with Weaviate cannot be repeated.

## Throughput (A, 8 cores)

| run | changes/s | refused | CPU per change | write p99 | search p99 | highest lag |
|---|---|---|---|---|---|---|
| `marketplace`, 120,000/s for 2 minutes | 120,000 | 0 | 84 µs | 15 ms | 8.8 ms | 68 ms |
| `churn`, the same | 119,200 | 0.68% | 150 µs | 25 ms | 15 ms | 1.5 s |
| `marketplace`, 142,000/s for 25 s, three runs of 0.3.0 | 141,900 | 0 | 85-88 µs | 13-17 ms | 10-11 ms | 44-140 ms |
| `marketplace`, `--closed-loop` for 20 s | 203,500 | 39% | 88 µs | 64 ms | 47 ms | 1.6 s |
| `read-dominated` | 1,000 | 0 | | 7.1 ms | 5.5 ms | 6 ms |

## Against Weaviate 1.38.11 (B)

`tools/peerbench` sends both systems the same listings, with no queries during writes. Cells are the median and
range of CPU time over at least three runs. The first five rows are from alternating runs of 0.3.0 with 8 reserved cores per node.
Weaviate keeps more cores busy, so the ratios of elapsed time are lower: 9.0x for creates and 1.9x for searches. [journal/peer-comparison.md](../journal/peer-comparison.md)
has the settings and caveats.

| work | Weaviate | Lagbound | ratio | worst pairing |
|---|---|---|---|---|
| create, until searchable | 3,290 µs (2,802-3,295) | 177 µs (163-190) | 19x | 15x |
| mixed writes, until reclaimed | 5,469 µs (5,364-5,932) | 166 µs (143-167) | 33x | 32x |
| purge, per record until reclaimed | 7,075 µs (6,226-7,295) | 147 µs (132-149) | 48x | 42x |
| batched price edit | 587 µs (565-659) | 43 µs (39-45) | 14x | 12x |
| search at recall 0.95; Weaviate returns only ids | 1,509 µs (1,219-1,546) | 368 µs (314-439) | 4.1x | 2.8x |
| create at 768 dimensions | 2,715 µs (2,416-2,728) | 330 µs (313-351) | 8.2x | 6.9x |
| records in 512 MiB (one run) | 140,000 | 1,500,000 | 11x | |

The graph alone, against the faster of hnswlib and faiss on one thread at recall 0.95, with the worst pairing in parentheses:

| data | inserts | queries |
|---|---|---|
| 1,000,000 x 64 | 5.6x (4.7x) | 4.1x (3.6x) |
| 200,000 x 768 | 4.2x (3.6x) | 3.6x (3.4x) |
| Fashion-MNIST | 3.9x (2.8x) | 1.9x (1.4x) |

The libraries were faster in earlier runs that did not alternate. Against those, the graph's query
ratios are 3.4x, 2.8x and 1.3x. pgvector, with one replica and 200,000 rows, took 1,390 µs per insert and 903 µs per search.

## Purges (A, 4 cores)

![Goodput, lag and RSS through a burst and a purge](burst-and-purge.svg)

The plot is from B: `--cpus-per-node 4 --mix churn --rate 18000 --duration 70s --burst-factor 10 --burst-start 10s
--burst-length 25s --purge-fraction 0.08 --purge-start 50s`.

Deletes beside `--mix marketplace --rate 6000`. Tombstones returned to 0, `verify` passed and RSS stayed within 346 MiB in each run.
In the 50% and 100% runs, two clusters shared a disk.

| deleted | by | time | highest lag | write p99 before, during | search p99 before, during |
|---|---|---|---|---|---|
| 8% at random | job | 4-6 s | 12 ms | 7.8, 8.4 ms | 6.8, 7.0 ms |
| 8% at random | clients | 4-5 s | 12 ms | 8.7, 11 ms | 7.2, 9.0 ms |
| 8% nearest a point | job | 5-6 s | 7 ms | 6.9, 8.5 ms | 6.8, 6.6 ms |
| the same, while the host withheld 63 s of CPU time | job | 8-10 s | 22 ms | 11, 22 ms | 9.4, 15 ms |
| 8% nearest a point | clients | 5 s | 3 ms | 8.7, 10 ms | 8.1, 9.8 ms |
| 50%, one node killed 4 times | job | 42 s | 1.5 s | 7.6, 12 ms | 8.1, 8.8 ms |
| 50% | clients | 26 s | 0.2 s | 7.9, 16 ms | 6.8, 10 ms |
| 100% | job | 59 s | 25 ms | 9.7, 33 ms | 7.3, 7.1 ms |
| 100% | clients | 40 s | 15 ms | 9.4, 54 ms | 6.8, 7.0 ms |

On B, 14,360,000 changes of `churn` in 25 minutes replaced every embedding seven times on average. From minute 9, RSS stayed at
388-391 MiB and disk at 2,708-2,804 MiB per node. Recall@10 went from 0.9955 to 0.9925, and no record was unreachable.

## Failures (4 cores)

```sh
lagbound bench --nodes 3 --cpus-per-node 4 --batch-size 250 --concurrency 32 --rate 125000 --duration 75s \
  --kill-downtime 3s --pause leader@4s --isolate leader@27s --kill leader@50s   # built with -tags faults
```

That rate is 90% of capacity (A). Cells are the slowest request during the fault. The leader's rows cover three runs of 0.3.0,
in which 3.0-4.3% of the writes were refused, and the lag reached 3.8-4.4 s.

| fault | through healthy nodes | through a client that knows all nodes |
|---|---|---|
| leader killed | write 0.08-0.09 s | write 0.10-0.12 s |
| leader paused | write 0.8-0.9 s | write 1.1-2.5 s |
| leader cut off | write 0.6 s | write 0.9-1.1 s |
| follower paused | search 125 ms | search 153 ms; field query 240-417 ms (B, 110,000/s, 0.3.0) |

| restart | time until index queries are served |
|---|---|
| `churn` at 18,000/s (B): one node, all three, one with a cold page cache | 2.3-2.8 s, 2.7-3.7 s, 3.3-4.4 s |
| at 90% of capacity (A, 0.3.0), and beyond it (B, 0.3.0) | 4.8-10.1 s, 12-16 s |
| after [10 minutes down](../journal/repair.md#the-log-for-an-absent-member), 1,000,000 x 768, `churn` at 6,000/s (C, 8 cores) | 68 s, without a snapshot |
| one node of 20,000,000 x 64 after SIGKILL, with a warm and a cold page cache (C, 8 cores) | 17 s, 19 s |
| an emptied data directory at 18,000/s (B) | 32 s |

## Other sizes

| run | result |
|---|---|
| 5,000,000 x 768 on one node, over gRPC, 64 requests at a time (A, 8 cores, six runs of a 0.4.0 build) | search mix 8,380-9,560/s at 0.76-0.89 ms of CPU; unfiltered 10,300-11,800/s; sorted queries 13,500-16,700/s; recall at least 0.977 in each class, from 100 searches each in one run |
| 2,000,000 x 768, 6.4 GB cap, `churn` at 6,000/s with a purge (C, 8 cores, 0.1.0) | peak RSS 2.4 GiB; 14,600 creates/s at 623 µs; search p99 70-124 ms; recall 0.994 |
| the same, a burst of 18,000/s | 17,500/s accepted, lag 1.4 s |
| the same, 400 searches over HTTP after the page cache is dropped | p50 5.5 ms and p99 64 ms, against 4.1 and 55 ms warm |
| 250,000 x 768 in 512 MiB (C, 8 cores, 0.1.0) | peak RSS 385 MiB; a burst of 18,000/s accepted whole |

Single requests from `--matrix`, as p50/p99 in ms over gRPC, and then over HTTP.
The 10,000,000 records take 3.1 GiB of a 4 GiB cap. Slow cells have as few as 10 samples.

| | 10,000 records (B) | 10,000,000 (C, 8 cores) | 10,000,000 on one node, AVX2 only (B) |
|---|---|---|---|
| create | 2.2/3.1, 2.3/5.2 | 7.5/9.6, 9.6/42 | 1.8/3.7, 1.6/4.8 |
| key read | 1.3/2.2, 1.1/1.6 | 7.6/10, 7.3/9.8 | 0.8/7.6, 0.7/4.8 |
| sorted query, first page | 1.8/2.3, 1.6/1.9 | 8.7/12, 8.6/19 | 1.3/2.2, 1.2/1.7 |
| pages 2-5 | 1.6/2.1, 1.4/1.9 | 7.7/15, 7.3/11 | 1.0/1.6, 1.0/1.5 |
| `count`, `category` 50% | 2.0/3.2, 1.7/2.5 | 9.3/12, 8.9/10 | 2.6/6.1, 2.3/5.4 |
| k = 10, unfiltered | 1.4/2.6, 1.4/2.3 | 8.6/12, 7.6/12 | 1.1/1.8, 1.2/1.8 |
| k = 10, `price` 0.001% | 1.0/2.9, 0.9/2.4 | 8.0/13, 7.8/11 | 1.2/3.5, 1.1/6.1 |
| k = 100, unfiltered | 2.5/3.7, 2.5/4.3 | 11/23, 12/21 | 3.6/4.6, 3.5/4.6 |
| `verify` | 0.04 s | 43-55 s | 45-47 s |
| restart until index queries are served | 0.35 s | 12-15 s | 12 s |

## Distance to the hardware limits

The limits are estimates from microbenchmarks: about 19 ns per distance from memory, 2 µs per read from the page
cache, 30 µs per network frame and 100 µs per sync.

| stage, per replica | limit | measured |
|---|---|---|
| apply a change: one read, one append | 3 µs | 6-7 µs |
| field indexes: a few cache misses per field | 1 µs | 2-4.5 µs |
| graph insert: about 1,000 distances | 19 µs | 23-29 µs |
| graph search: about 900 distances | 17 µs | 17-22 µs |
| a lone log entry, over three nodes: four frames, three syncs (0.1.0) | 500 µs | 750-1,400 µs |
| a whole search under load: graph, 11 reads, two frames | 100 µs | 279 µs |

## Against faiss, Lucene and pgvector (B)

2,000,000 x 768 clustered listings, and 100 plain queries per class on one thread. Cells are the median CPU time in ms of three alternating
passes. Lagbound has its default settings. Each library has, per class, the cheapest setting that was found to reach a recall@10 of 0.95, and a dash
means that none did within 25 ms. The ratio is to the fastest library, with the worst pairing in parentheses.

| class | Lagbound (recall) | faiss IVF | faiss HNSW | Lucene | pgvector | ratio |
|---|---|---|---|---|---|---|
| unfiltered | 0.29 (0.995) | 2.90 | 4.01 | - | - | 10.2x (7.1x) |
| category 9%, same | 0.24 (0.989) | 5.20 | 1.27 | 1.93 | 9.97 | 5.3x (3.0x) |
| category 9%, other | 0.81 (1.000) | 1.80 | 12.01 | - | - | 2.2x (1.4x) |
| category 1%, same | 0.20 (0.993) | 1.48 | 13.52 | 3.40 | 4.05 | 7.6x (6.2x) |
| category 1%, other | 1.10 (1.000) | 2.41 | - | - | - | 2.2x (1.6x) |
| 100 categories, 10% | 0.78 (1.000) | 2.55 | 11.55 | 23.23 | - | 3.3x (1.8x) |
| 90 other categories, 33% | 0.81 (1.000) | 2.71 | 4.50 | - | - | 3.4x (2.3x) |
| price 10% | 0.55 (0.997) | 2.27 | 11.02 | 20.41 | 19.73 | 4.1x (3.3x) |
| price 1% | 0.64 (1.000) | 1.76 | 11.07 | - | - | 2.8x (1.8x) |
| price 0.1% | 0.32 (1.000) | 2.27 | - | 2.21 | 12.79 | 7.0x (3.6x) |
| same 9% and price 10% | 0.60 (0.998) | 2.28 | 2.30 | 5.56 | 12.34 | 3.8x (2.7x) |
| other 9% and price 10% | 1.52 (0.995) | 2.20 | - | 15.29 | - | 1.4x (1.2x) |
| other 1% and price 1% | 0.24 (1.000) | 8.48 | - | 0.76 | 1.31 | 3.2x (2.2x) |
| large seller | 0.60 (1.000) | 1.99 | 4.27 | 17.51 | - | 3.3x (2.4x) |

faiss is 1.7.4 with AVX2, called from Python, with prebuilt filter bitmaps and 16 candidates rescored: `IVF4096,SQ8` and `HNSW16,SQ8`. Lucene is 10.3.2 with
one segment, a graph of 7-bit codes and no query cache. Its settings were chosen on another build of its graph, and four that took 11 ms or more there fell below 0.95 here.
pgvector is 0.8.1 on PostgreSQL 18, with `halfvec`, iterative scans, B-tree indexes and everything in memory. Its time is the server process's, so it includes parsing and planning.
The three graphs have a construction beam of 100. Lagbound and Lucene used AVX-512.
