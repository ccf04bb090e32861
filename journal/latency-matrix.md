# Latency matrix

## Problem

Counts, later pages, narrow filters and the whole HTTP API had no timing, and `verify` took 208 s at
10,000,000 records. `lagbound bench --matrix` now times each of them, one request at a time. It alternates
between the protocols, so that both see the same machine and neither repeats the other's search.

Hardware: 16 otherwise idle cores of a 32-core AMD EPYC VM, whose other cores, L3 and memory were busy.

## First results

One run each. Three nodes of 4 cores at `ae078a4`, with `--matrix-cell-duration 250ms`:

```
3 nodes, 3 shards, 1000000 listings of 64 dimensions (cosine), seed 1, partition 0/1, driver linux/amd64, 16 CPUs
p50/p99 ms      count   HTTP    page 1  HTTP    pages 2-5 HTTP    k=10    HTTP    k=100   HTTP    recall
unfiltered      1.1/1.7 1.0/1.8 1.5/3.8 1.5/2.0 1.5/2.2   1.3/1.9 1.1/1.6 1.1/1.7 2.7/5.9 2.6/3.5 .987/.994
price 0.001%    1.2/1.7 1.0/1.7 1.5/2.0 1.3/1.6 -         -       1.5/1.9 1.4/2.1 1.5/1.9 1.5/1.8 1/1
price 0.01%     1.3/4.2 1.2/4.1 1.6/2.1 1.5/1.7 1.5/1.9   1.4/1.7 1.4/1.9 1.3/1.6 2.4/2.9 2.4/2.8 1/1
price 0.1%      1.1/1.6 .95/1.4 1.4/1.7 1.3/1.6 1.3/1.6   1.2/1.5 1.2/1.4 1.2/1.5 2.7/3.6 2.6/3.2 1/1
price 1%        1.2/1.9 1.1/1.5 1.6/2.1 1.7/1.9 1.6/2.0   1.5/1.9 1.9/2.4 1.7/2.2 3.3/4.1 3.3/3.8 1/1
price 10%       1.2/2.8 1.2/2.4 1.5/1.8 1.5/1.7 1.4/1.8   1.3/1.8 1.7/2.1 1.6/2.0 5.0/8.9 4.7/6.3 .999/.994
price 50%       1.1/1.6 1.0/1.5 1.4/1.8 1.3/1.7 1.2/1.8   1.2/1.7 1.1/1.6 1.1/1.4 2.7/5.2 2.7/3.4 .991/.995
category 0.001% 1.1/1.6 1.1/1.4 1.4/1.8 1.3/1.9 -         -       1.3/1.7 1.2/1.7 1.1/1.6 1.1/1.5 1/1
category 0.01%  1.0/1.5 .92/1.2 1.4/1.7 1.3/1.8 1.2/1.6   1.1/1.5 1.2/1.6 1.1/1.5 2.3/3.0 2.3/2.9 1/1
category 0.1%   1.2/1.6 1.1/1.6 1.8/2.1 1.6/2.2 1.5/1.8   1.3/1.7 1.3/1.6 1.2/1.6 2.5/3.4 2.5/3.1 1/1
category 1%     1.3/1.8 1.2/1.6 1.5/1.9 1.5/1.6 1.4/1.7   1.3/1.6 2.0/2.5 2.0/2.3 3.9/5.0 3.7/5.6 1/1
category 10%    3.0/3.5 2.8/4.0 2.1/3.0 1.9/2.5 1.8/2.9   1.5/2.0 8.3/13  6.6/11  9.4/11  9.2/12  1/.999
category 50%    4.4/5.1 4.2/4.7 2.1/2.7 1.9/2.5 1.9/2.5   1.7/2.2 2.5/22  2.4/18  4.2/28  7.8/33  .995/.996

request     gRPC    HTTP
key read    1.2/2.3 .99/1.8
field query 1.9/2.5 1.7/2.3
create      1.9/3.7 2.2/3.1
price edit  1.8/3.1 2.2/3.7
delete      2.0/3.7 2.2/4.0
verify, s   11      11
restart after SIGKILL, s: read .46, HTTP .42; search 1.6, HTTP 1.5; ready 1.6
restart after SIGTERM, s: read .46, HTTP .41; search 1.4, HTTP 1.3; ready 1.6
0 violations
```

One node of 12 cores with 4,000,000 records, at `0d58e90`, differed mainly in these figures:

| | 1,000,000 | 4,000,000 |
|---|---|---|
| k=10, price 1%, p50 in ms | 1.9 | 3.3 |
| k=10, category 10%, p50 in ms | 8.3 | 25 |
| k=10, category 50%, p99 in ms | 22 | 33 |
| count, category 50%, p50 in ms | 4.4 | 4.8 |
| restart until the first search, s | 1.6 | 5.9 |

HTTP costs the same as gRPC. Key reads, pages and writes do not grow with the data. Searches under a filter
that excludes the query's cluster do, because they scan the matches.

Other clients, at 1,000,000 records, one run: a CLI command takes 28 to 36 ms, as does `lagbound version`, so it
is all process start; no package's initialization takes more than 1.3 ms of it. `export` writes 65,000 records
a second. The Python client spends 0.2 to 0.4 ms of CPU on a single request, 17 us per record in `put_many`, and
4 us per record in `read` (18 us with embeddings). None of these was changed.

## Verify

The work per record and replica is two reads from the page cache at 1.5 us each, and an estimated 15 cache misses. It
took 12 us of CPU. The checksums ran first, then the comparison with the base store and the structure check, one
after the other on one core.

Three nodes of 4 cores, three runs each. The first two rows alternated.

| version | 1,000,000 records, s | CPU, s | 500,000 records, s | search p99 meanwhile, ms |
|---|---|---|---|---|
| before | 11.1, 10.2, 10.4 | 39, 35, 35 | 6.2, 6.0, 6.4 | 9.0, 8.3, 9.6 |
| all three parts at once; rows looked up 64 at a time | 4.6, 4.6, 4.4 | 32, 32, 30 | 2.8, 3.0, 2.5 | **56, 51, 55** |
| the same on half of the processors (chosen) | | | 2.9, 2.8, 2.8 | 5.9, 7.0, 6.9 |

**Wrong guess:** that a short burst on every processor is harmless. Go polls the network promptly only while a
processor is idle. The last row also contains other changes that landed between the runs. At 4,000,000 records in
one shard, the second version took 14 and 17 s. A shard's checksum is serial, which is the likely limit there.

Not built: proving that every row is in each ordered index by comparing counts instead of by lookups. Pages can
move between slices, so that would check less. A single pass for the checksum and the comparison would save one
read, but they read at different log positions.

## Counts and scans

`go test ./internal/index/fieldindex -run '^$' -bench Count`: 2,097,152 rows, three alternated runs, median (range).

| `in` values, with a price range, ms | AVX-512 before | after | AVX2 before | after |
|---|---|---|---|---|
| 1 | 2.5 (1.7-2.9) | 2.7 (2.4-2.9) | 5.4 (5.1-6.2) | 2.8 (2.0-2.9) |
| 10 | 3.4 (3.1-3.7) | 4.2 (3.8-4.2) | 7.5 (6.3-8.9) | 3.1 (3.1-3.7) |
| 100 | 7.9 (7.4-8.1) | 4.6 (4.5-5.5) | 9.9 (5.6-10.2) | 3.4 (2.6-4.2) |

- Without AVX-512, scans used the portable kernel. AVX2 kernels account for the first two rows on the right.
- A list that needs many range passes is now a bitmap of keyword IDs, read with a gather: the last row. The
  AVX-512 figures of the first two rows run the same kernels before and after, so they show the noise.
- The scan reads 12 bytes a row, at about 10 GB/s in the first row.

A count of one `in` list uses ranks, and read two leaves of keys and keyword text per value. Comparing keyword IDs
took 100 values from 820, 902 and 654 us to 168, 199 and 178 us.
