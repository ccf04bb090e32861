# Counts, facets and pages against their rooflines

## Problem

Sorted queries, counts, exact facets and later pages had been timed with one filter each, and never against a floor.
`BenchmarkFieldReads` runs all four for ten kinds of filter, at any size. A floor assumes 12 GB/s in order, and 10 ns for each of many overlapping cache misses.

## Measurements

Cells are the median CPU time in ms of three passes of 64 filters, before and after the changes. Both builds ran at the same time on six cores of a busy
AMD EPYC VM with AVX2. Rows whose code did not change differ by up to 1.7x. Queries have a limit of 20, and their later page starts in the middle of the order.
The facets are sellers, a list of sizes and six price ranges.

| read | 200,000 rows | 5,000,000 rows | floor at 5,000,000 | its work |
|---|---|---|---|---|
| query, a category of 1% | 0.029; 0.029 | 0.051; 0.033 | 0.01 | 2,000 values and 20 keys |
| its later page | 0.029; 0.027 | 0.065; 0.052 | 0.01 | the same |
| query, a tag of 0.1% | 0.059; 0.048 | 0.71; **0.29** | 0.1 | 5,000 list blocks and values |
| its later page | 0.061; 0.057 | 0.83; 0.60 | 0.1 | the same |
| query, category 1% and price 1% | 0.046; 0.071 | 0.51; 0.67 | 0.2 | 20,000 rows in two columns |
| count, a category | 0.010; 0.007 | 0.017; 0.012 | 0.003 | two leaves |
| count, a category in half the shards | 0.095; 0.019 | 1.13; **0.049** | 0.003 | two leaves |
| count, 10 categories in half the shards | 0.28; 0.089 | 14.9; **0.23** | 0.03 | 20 leaves |
| count, categories 10% and price 10% | 0.17; 0.17 | 9.1; 9.6 | 5.0 | two columns, 60 MB |
| count, any of 3 sizes, 28% | 0.165; 0.040 | 5.1; **1.1** | 0.2 | four bitmaps |
| count, any of 100 tags, 10% | 2.0; 1.3 | 33; **14** | 5 | 500,000 list blocks |
| facets, all rows | 3.4; 0.78 | 124; **33** | 11 | 73 MB, and 5,000,000 increments of 1 ns |
| facets, any of 3 sizes | 1.3; 0.71 | 35; **19** | 7.5 | 73 MB, and 1,400,000 increments |
| facets, a category of 1% | 0.42; 0.38 | 6.4; 8.2 | 2 | 50,000 rows in four places |
| facets, 10 categories in half the shards | 1.2; 0.88 | 27; 27 | 11 | 93 MB, and 500,000 keys |
| facets, any of 100 tags | 3.5; 2.6 | 65; **45** | 12 | 500,000 list blocks, and 73 MB |

## Changes, from the furthest

| distance before | cause | change |
|---|---|---|
| 400-500x | A count of some of a node's shards read every match's key. A cover asks for that wherever its nodes overlap, as after a repair. | A value's rows are in key order, so each range is an interval, counted by rank. |
| 25x, and 11x for facets | A scan listed the bits of its matches as rows, tested each against the set of created rows, and a list's facet turned them back into bits. | Counts and dense facets take the bits. |
| 7x | A collecting query had no bound during its first 2,048 matches, and read all their keys. | It offers 64 at a time. |
| 6x | A walk of several keywords read each list to yield its row once, although a distinct read removes repeats anyway. | It skips that test, and prefetches the blocks. |

Each change has rows of its own above, so those give its gain.

## Later pages of a search

One node with 768 dimensions, under 18,000 changes a second, in one run of `bench --pages-duration 1s`. Cells are the node's CPU time in ms.

| page | 1 | 2 | 10 | 100 |
|---|---|---|---|---|
| 20,000 records: a category of 9%, and a price range of 10% | 0.50, 0.57 | 0.68, 0.63 | 0.69, 0.76 | 1.2, 1.4 |
| 400,000 records | 0.71, 0.84 | 0.68, 1.0 | 1.3, 2.7 | 8.3, 10.7 |

A profile of page 100 without writes has 85% of the coordinator's time in the index. One filtered search measured all its 19,811 matches in 4.6 ms, against 1.8 ms
at 90 ns a code. So the page is within 3x of its plan's floor. It needs less work, which only a cursor that resumes the scan would give. That was not built.

## What remains

- Facets of some of a node's shards still read each match's key, and so cannot use the bits.
- Three facets of 200 matches cost 0.24 ms. In a profile of such small requests, 30% selected the most frequent keywords.
