# Filter planner

## Problem

A search needs recall@10 of at least 0.97 under any filter. Queries and counts must be cheap at any
selectivity. A row that is edited during a read must appear exactly once, and neither the reader nor the
writer may hold the other up for long.

## Design

Match counts come from the entry counts of the ordered indexes. A conjunction is sampled at 256 rows.
Costs are in rows of an index walk. A sequential row counts as 1/4, a code as 1.5 + dimensions/64 and a
graph visit as 8 + dimensions/48. These constants are initial estimates, checked only against the table below.

- **Search** traverses the graph if the expected visits cost less than measuring every match. It falls
  back to the scan if the traversal runs long, finds too few rows, or meets an excluded neighborhood.
- **Query** walks the index of its order, and switches to collecting all matches after twice their cost.
  Without an order it walks the key index, or the index of an `in` condition, whose rows are in key order
  within each value.
- **Count** uses ranks for one condition, a walk of up to 65,536 rows, or else a scan of the columns.

Readers hold a shared lock for one slice at a time. An edit between slices can move a row behind the
reader, in an ordered index or in the graph. The writer therefore logs edited rows in a ring buffer, each
slice also examines the new entries, and the results are deduplicated by key. A reader that misses entries
restarts as a scan in row order, which no edit disturbs. Holding the lock for a whole read was rejected
because a scan takes tens of milliseconds per million rows, and copy-on-write because its memory has no bound.

## Measurements

`go test ./internal/index -run '^$' -bench 'Fields|Search'`: 1,000,000 rows, 64 dimensions, L2, 500
well-separated clusters, on a shared 32-core AMD EPYC VM at a load average of 18 to 39. Recall is the share
of the 10 nearest codes among 16 candidates, over 100 queries, so it leaves out quantization error. Times
are ranges over up to three runs, which were not alternated.

| filter | traversal trusted: time, recall | with the exclusion check (chosen) |
|---|---|---|
| none | 52 us, 0.996 | 63-101 us, 0.997 |
| a third of the key ranges | 120 us, 1.0 | 131-166 us, 1.0 |
| price, 50% | 110 us, 0.999 | 121-142 us, 0.999 |
| price, 10% | 257 us, 1.0 | 263-331 us, 1.0 |
| price, 3% | 741 us, 1.0 | 759-838 us, 1.0 |
| price, 1% | 512 us, 1.0 | 449-592 us, 1.0 |
| price, 0.1% | 74 us, 1.0 | 67-87 us, 1.0 |
| price, 0.001% | 8 us, 1.0 | 8-13 us, 1.0 |
| the query's category, 5% | 64 us, 0.995 | 77-91 us, 0.990 |
| all but the query's category, 95% | 1.3 ms, **0.715** | 26-29 ms, 1.0 |
| the same, and price 5% | not measured | 7.5 ms, 1.0 |
| other clusters only, 45% | 1.7 ms, **0.641** | 13-18 ms, 1.0 |
| other clusters only, 10% | 6.8 ms, **0.757** | 8-10 ms, 1.0 |
| other clusters only, 1% | 602 us, 1.0 | 504-800 us, 1.0 |

**Wrong guess:** that a traversal which passes through rejected slots keeps its recall. When the query's
own cluster is excluded, the nearest matches lie in many clusters at almost the same distance, and the
traversal fills its beam from the few that it enters. It ends early and with enough results, so neither
fallback triggered. The check counts the rejected slots that are nearer than the results. If they exceed
what the selectivity explains by four standard deviations plus 48, the search scans. That scan is linear
in the matches, so it is the slowest plan on a large node. A much wider beam was not tried.

| query | sort by comparison | sort by integer rank (chosen) |
|---|---|---|
| first 100 by price | 59 us | 29 us |
| one seller, first 100 by price | 140 us | 79 us |
| category and price range, first 100 by price | 78 us | 65 us |
| unordered page of 1,000: all rows | 677 us | 438 us |
| the same: one category | 618 us | 340 us |
| the same: a range of 8% | 740 us | 707 us |
| the same: a range of 1% | 3.5 ms | 2.1 ms |

A count takes 0.4 us without a filter, 5-9 us for one condition, 0.5-1.0 ms for a category and a price
range, and 4.0-5.6 ms for two broad ranges.

## Queries outside the data

A query in a deleted region, or one that resembles no listing, has the same problem as an excluded
neighborhood, with no filter to show it. Recall@10 at 1,000,000 slots (cosine, 1,000 clusters) after deleting
and reclaiming the nearest 25%, by the beams above layer 0 and on it:

| queries | 8, 64 | 64, 64 | 64, 256 | 256, 256 | 1024, 256 | 1024, 1024 | spacing ratio: 10th, 50th, 90th percentile |
|---|---|---|---|---|---|---|---|
| usual | 0.964 | 0.978 | 0.989 | 0.994 | 0.994 | 0.997 | 0.65, 0.97, 1.5 |
| deleted embeddings | 0.879 | 0.932 | 0.953 | 0.971 | 0.971 | 0.982 | 0.76, 1.2, 6.5 |
| a listing plus heavy noise | 0.840 | 0.913 | 0.951 | 0.983 | 0.983 | 0.991 | 3.1, 5.0, 7.9 |
| random directions | **0.456** | 0.657 | 0.761 | 0.868 | 0.890 | 0.961 | 3.5, 5.3, 8.3 |

The spacing ratio is the squared distance from the query to the nearest slot found, over that from this slot
to its third nearest neighbor. Above 2, the search is repeated with an upper beam of 48, which corrects a
usual query that missed its cluster, and if it is still above 2, with beams of 384 and 1,024. After an 8%
deletion (`BenchmarkDeletedRegion`), deleted embeddings then reach 0.983 in 0.4 ms and random directions 0.965 in 0.8 ms.

The cost is false alarms on data with outliers. At ef 64 on Fashion-MNIST, the mean L2 search went from 61
to 123 us and the cosine search from 59 to 245 us, for 0.1 and 0.4 points of recall. The dot product has no
such ratio and is never repeated.

Before the sweep, tombstones fill the upper beams, and even the widest search reached 0.92 in 18 ms. A
traversal that meets more than 2,048 tombstones, plus four per beam item, therefore ends in a scan.

Wide beams do not replace the scan for an excluded neighborhood, because 0.965 leaves too little margin.
That scan still takes about 22 ms per million matches on the loaded machine, spread evenly over the filter,
the slot lookup and the distances. Measuring the codes in slot order and filtering only the nearest was not built.

## High intrinsic dimension

With 50,000 embeddings in 16 clusters of uniform noise in all 64 dimensions, recall at ef 64 was 0.957 with
32 edges and a construction beam of 48, and fell to 0.92 with 24 edges, a beam of 40 and hints. A fault test
caught that. At ef 128 and 192 it was 0.981 and 0.992.

Such data shows in the beam: its last squared distance was 1.11 to 1.23 times that of the item an eighth of the way
in (1st to 99th percentile), against 1.25 to 4.2 on the usual data. Below 1.2 the search is repeated with three
times the ef, and below 1.1 with eight times, a factor that is an estimate. The fault test then measured
0.988 to 0.994. A threshold of 1.25 gave the same, but took an unfiltered `BenchmarkSearch` from 70 to 117 us.

## Scratch memory

A query's visited cache stops at 128 KiB. A traversal that must remember more than 16,000 slots exactly
waits for a lock that only one holds, so every other one stays under about 400 KiB in the graph.
