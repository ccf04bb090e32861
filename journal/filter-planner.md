# Filter planner

[cells.md](cells.md) replaces the rules for searches on this page.

## Problem

A search needs recall@10 of at least 0.97 under any filter. Queries and counts must be cheap at any
selectivity. A row that is edited during a read must appear exactly once, and neither the reader nor the
writer may hold the other up for long.

## Design

Match counts come from the entry counts of the ordered indexes. A conjunction is sampled at 256 rows.
Costs are in rows of an index walk. A sequential row counts as 1/4, a code as 1.5 + dimensions/64 and a
graph visit as 8 + dimensions/48. These were the initial estimates. "Correlated filters" below replaces them.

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

## Correlated filters

On 60 nodes, the searches of `lagbound bench` took 35% of all CPU time. Their category is independent of the
query, so the query's cluster holds only the category's miscategorized listings, a tenth of its usual share.
The exclusion check then fired, and the search scanned up to 260,000 matches after a wasted traversal.

    go test ./internal/index -run '^$' -bench Workload -benchtime 1000x

1,000,000 listings, 64 dimensions, cosine, on the shared 32-core AMD EPYC VM at a load average of 35 to 85.
Times are wall times, and identical runs differed by up to 2x. "One of many" asks for 5 candidates at ef 16.
The steps are single runs, each on top of the one before:

| change | mix | one of many |
|---|---|---|
| none | 1,416 us | 1,164 us |
| column scans into bitmaps, and trust in a traversal whose results are in the query's cluster (not measured apart) | 984 us | 614 us |
| measured cost constants, and a traversal that stops once a scan is projected to cost less | 414 us | 370 us |

Three alternated runs of the first and the final version:

| | before | after |
|---|---|---|
| mix, us | 1,645, 2,341, 1,835 | 443, 615, 454 |
| mix, p99 in ms | 14.2, 25.7, 19.4 | 5.2, 8.2, 5.0 |
| one of many, us | 1,268, 1,559, 961 | 269, 559, 255 |
| one of many, p99 in ms | 11.3, 15.9, 10.0 | 2.9, 9.6, 2.8 |
| field queries, us | 66, 81, 43 | 59, 92, 38 |
| Fashion-MNIST mix, us | 1,125, 840, 578 | 331, 294, 265 |

Recall@10 is 0.996 for the mix. On equal queries it changed by at most 0.002 in the unfiltered, 10% and 50%
classes, of which the lowest is 0.989. One of many nodes finds 0.963 to 0.996 of its two nearest.

- **Bitmaps.** A condition becomes up to 64 ranges of stored codes, and one AVX-512 pass per range marks 2,048
  rows. Without AVX-512 the limit was two ranges, and longer lists were tested row by row, until the kernels in
  [latency-matrix.md](latency-matrix.md). Keyword bounds still are. A walk
  no longer tests the condition whose index it reads, which made no measurable difference to field queries.
- **Trust.** Many nearer rejected slots do no harm while the results are in the query's cluster, which the
  traversal explores completely. The test is a spacing ratio of at most 3 for the last result. That threshold
  was the only one tried. The classes that exclude the cluster still scan, at a recall of 1.0.
- **Costs**, in nanoseconds: a row of a walk 6, a code 10 + dimensions/12, a visit 45 + dimensions/10, and a slot
  that a traversal passes to the filter 270 + dimensions/8. They are rounded from profiles at 64 and 784
  dimensions. **Wrong guess:** that a filtered visit costs about as much as any other. Until the beam is full,
  every visited slot is filtered, hashed and queued, and traversals that gave up had run for 4.0 to 5.5 ms
  before a scan of 2 ms. A traversal now projects its length from the share accepted so far, and those give up
  after 65 to 92 us.

What remains is scans, at 12 to 30 ns per match, half of it for the codes. A filter that excludes the query's
cluster and keeps 45% or 95% of the rows takes 11 or 16 ms, and the 10% and 50% category classes have a p99 of 5
to 12 ms. Not built: a traversal seeded from matching rows with two-hop expansion, and an early exit on partial
distances. The default ef stays 64, because unfiltered recall on this data is 0.989.

## Outliers

On Fashion-MNIST (cosine), 18% of the unfiltered queries took the widest search, for almost no recall.

| rule for the widest search | Fashion-MNIST recall | random directions, 200,000 slots |
|---|---|---|
| spacing ratio above 2 | 0.996 | 0.965 |
| spacing ratio above 3, for both repetitions | 0.996 | **0.938** |
| above 2, unless the query is a settled outlier (chosen) | 0.996 | 0.964 |

Among the queries that were still distant after the second search, the squared distance to the nearest slot over
the median of 32 sampled slots was 0.11 to 0.39 on Fashion-MNIST (10th to 90th percentile), and 0.48 to 0.63 for
deleted embeddings and random directions. The second search repeated the first one's results for 98% of the former,
and for 33% to 48% of the latter. A settled outlier has a ratio of at most 0.4 and repeated results. Alternated
runs took 311, 362 and 290 us per unfiltered search before, and 148, 159 and 180 us after. The second search and
the contrast rule still repeat about three in ten of those searches.

## A small ef

The rules for widening were tuned at the default ef of 64. At ef 10 on Fashion-MNIST, 39% of the queries repeated for low
contrast and 7% took the widest search, so a query computed 894 distances where 332 gave the same recall. A client's ef below
64 now scales the upper beams, the widest beam and the contrast thresholds by ef/64, and an outlier is settled without a
second search. That leaves 291 distances. The price is lower recall for difficult queries at a small ef. The narrower beam that the
coordinator gives one of many nodes is not the client's choice, and keeps the full widening.

## Excluded neighborhoods on a large node

The scan for an excluded neighborhood is linear in the matches. The wide beams that serve a query outside the data reached
only 0.965 with a beam of 1,024, so wider ones were compared on `BenchmarkSearch`'s data at 4,000,000 rows. CPU time and
recall over 40 queries, at a load average above 70, for the filter "all but the query's category" (95%):

| beams above layer 0 and on it | scan | 384, 1,024 | 2,048, 256 | 2,048, 1,024 | 6,000, 512 |
|---|---|---|---|---|---|
| ms, recall | 58, 1.0 | 6.6, 0.993 | 8.4, 0.938 | 9.9, 0.993 | 16.8, 0.980 |

Only the beam on layer 0 matters. The choice is 384 and 1,536, or 64 per candidate if that is more, where the expected cost is
at most a quarter of the scan's. It still passes through rejected slots, so it finds scattered matches near the query.
At 10,000,000 rows, over 100 queries:

| filter | scan | chosen plan |
|---|---|---|
| all but the query's category, 95% | 111 ms | 7.4 ms, recall 0.989 |
| other clusters only, 45% | 80 ms | 30 ms, recall 0.985 |
| other clusters only, 10% and 1% | 29 and 6 ms | the scan |
| all but the query's category, and price 5% | 39 ms | the scan |

**Wrong guess:** that the filter's selectivity predicts the cost. In the benchmark's 50% category class, only miscategorized
listings match near the query, and the class was slower in a first version. The estimate now uses the share that the
first traversal accepted beyond its nearest match, and at 3,000,000 rows that class never takes the wide traversal.

What remains: selective filters still scan, and so does an excluded region too large for the first traversal to cross.
Wide traversals run one at a time on a node once they remember more than 16,000 slots.
