# Groups

## Problem

For 30% of items, the 100 nearest held fewer than ten sellers. No fixed multiple of `k` is enough, and each surplus candidate costs a read of its base record.

## Design

The index applies the limit while it collects, and the planner sees only the rows that count. A neighborhood that few sellers own then looks like a
selective filter, and gets a wider beam or a scan of cells. That scan drops the proposed rows that cannot improve on their group before it measures them.
It reads their group from the column. The cells' 16-bit tags would be cheaper, but many integers share one tag.

The index may lag, and its distances are approximate, so its one row of a group may be deleted or not the nearest. It therefore returns spares, which do not count toward the limit.
The coordinator applies the limit again, to current versions. If a group has all its spares and the last could still be a result, it asks for eight times as many.
A planted bug that omits both is caught by the history checker. A node of release 0.3.0 ignores the grouping, which only costs reads.

A record without the field is not limited, because one shared group would hide all but one of them. The limit holds across pages, so that they equal one search.

## Measurements

`BenchmarkGroups` gives the nearest matches of each query to three sellers. Cells are ms of CPU in the index and recall@10, on 1,000,000 x 768, from three runs on a busy AMD EPYC.

| filter | without groups | 0 owned | 100 | 1,000 | 10,000 |
|---|---|---|---|---|---|
| the query's category, 9% | 0.22-0.26 | 0.30-0.38; 0.981 | 0.9-1.2; 0.997 | 1.8-1.9; 0.992 | 3.1-3.2; 0.985 |
| another category, 9% | 0.68-0.99 | 0.85-0.90; 1.000 | 2.3-3.3; 0.996 | 7.3-8.0; 0.989 | 18.6-19.3; 0.986 |
| price, 10% | 0.53-0.78 | 0.62-0.69; 1.000 | 0.9-1.1; 1.000 | 4.1-4.2; 0.992 | 15.3-15.8; 0.987 |

With 1,000 owned, most of the time is the scan of cells, which must pass those rows. Looking up groups takes about a seventh.

## What was slow at first

- One seller's listings, grouped by seller, never fill the result, so every match was measured: 6.9 ms. Ending once every possible group is full took that to 0.5 ms.
- Timing each interface found `k` = 1,000 at 357 ms, against 27 ms without groups. The scan of cells sorted its results after every step, and spares counted as wasted reads,
  which widened the search. It now sorts only after a proportional amount of work, and larger pages start with more spares.

Median ms of 41 calls, on three local nodes with 100,000 x 768 on the same machine. The CLI's figure includes about 33 ms for starting its process.

| request | gRPC at first | gRPC (Go client) | HTTP | Python | CLI |
|---|---|---|---|---|---|
| one facet of one seller | 0.9 | 1.2 | 1.0 | 0.8 | 43 |
| 1,300 buckets of all records | 7.8 | 9.9 | 8.9 | 9.1 | 57 |
| page 2 | 1.3 | 1.5 | 1.5 | 0.9 | 44 |
| page 2 at `k` = 500 | 20 | 21 | 19 | 20 | 65 |
| `group_by` | 1.1 | 1.6 | 1.3 | 1.0 | 41 |
| `group_by`, page 100 | 152 | 21 | 21 | 20 | 68 |
| `group_by` at `k` = 1,000 | 357 | 47 | 41 | 43 | 115 |
| `k` = 1,000 without groups | 27 | 32 | 27 | 30 | 75 |
