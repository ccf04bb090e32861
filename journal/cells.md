# Cells and the search planner

## Problem

At 20,000,000 x 768, a filtered search scanned its matches at the memory roofline, for up to 605 ms. Recall also fell with size:
0.92 for the query's own category at 5,000,000 clustered listings and 0.87 on hard ones, because a filter halved the beam. With the
beam of 16 that a coordinator gave one of 20 nodes, it was 0.84-0.94. The coordinator, the index and the graph each adjusted the beam.

Unless stated, figures are mean CPU time and recall@10 from `BenchmarkClasses` at 768 dimensions, with 100 searches per class, on a
shared 32-core AMD EPYC VM at a load average of 30 to 65. Equal runs differed by up to 1.5x in time. Tuning used query seeds 1 and 7.
[docs/performance.md](../docs/reference/performance.md) has the final figures, from seed 11.

## Cells

| decision | alternative | reason |
|---|---|---|
| The query stays int8, and the kernel sums the components that a code's bits select | a 4-bit query in bit planes | The same vector ranks the centroids, and adds no error term. Not built. |
| Centroids have 1-bit codes too, and are measured in groups when their bound is reached | ranking all int8 centroids | 1.4 MB instead of 11 MB per search at 20,000,000 rows. Lowering the bounds by 0 or 1 standard errors changed recall by 0.006 at most. |
| A row goes to the nearest cell of its graph neighbors | ranking all centroids, which a prototype did in 40-52 µs | All cell work was 6-7% of a build, about 15 µs per insert with the splits. |
| Centroids are immutable, and a cell is replaced by two, one or none | separate split, merge and recentering | One mechanism, and a centroid is stored once. |
| The cells of the graph's nearest slots are scanned first | an overflow cell for a new embedding model | The traversal has run anyway. Recall stays at 0.95 or more at 1, 5, 50 and 100% replaced, in a test of 20,000 rows. |
| Tags are ranges of 16-bit values, rechecked only for rows that pass the distance bound | exact tags | Any condition may be approximated or left out, which leaves room for lists and disjunctions. |
| The record capacity includes the cells, and an overfull node drops them | cells only in spare memory | Searches would become 100 times slower in the last tenth of the capacity. It costs 10% of the capacity at 64 dimensions. |

That cost 512 MiB a tenth of its records, 1,360,000 instead of 1,520,000, and no layout change saves 30 bytes a record. So an index with room for at most
128 MiB of codes keeps cells only in spare memory. At 1,500,000 x 64 without cells, `bench` found a recall of at least 0.989 and 854 µs per search of the mix.
The slowest class had a median of 13 ms, and another category of 9% took 2.8 ms, where a category of 10% took 7.2 ms in 0.3.0 beside it.

Lowering a row's estimate by 2.6, 2.0 or 1.5 standard errors changed time within the noise, and recall by up to 0.006. It is 2.3.

Ranking by the centroid's distance alone favors diffuse cells. Adding 0, 0.5 or 1 times the squared radius gave 0.850, 0.953 and 0.956 in
the worst isotropic class, and 0.956, 0.968 and 0.918 for shifted unfiltered searches. The weight is 0.35.

### When to stop

| rule | hard, worst class | isotropic, worst class |
|---|---|---|
| at most 1 of the 14 results from the last 67% of the work | 0.994, 4.0 ms | |
| from the last 60% | 0.989, 3.3 ms | **0.850** |
| from the last 50%, or 33% | 0.967, 2.8 ms; **0.916**, 1.9 ms | |
| at most 10% of the nearest 48 measured rows from the last 50% | 0.972, 4.0 ms | 0.954, 4.7 ms |

Fourteen results are too small a sample: a repeated test passes by chance. Rows that were measured and narrowly lost are free evidence.
At k = 100 and 20,000,000 isotropic rows, a sample of 125 gave 0.864 and one of 500 gave 0.967. **Wrong guess:** that the larger sample
suffices. It lacks late rows, and recall@100 on LSA text vectors fell to 0.938 until the results themselves were tested too.
There is no maximum work, so difficult data costs time instead of recall.

## Planner

Every search that does not measure all matches starts with an unfiltered traversal. Its beam shows the filter's local selectivity,
which no statistic of the whole index does. The filtered traversal, the lock for large traversals and these rules are gone:

| removed | replaced by |
|---|---|
| the halved beam under a filter; the coordinator's share exponent and minimum | nothing: they caused the loss of recall |
| two contrast thresholds with their factors; the spacing, outlier and settling rules; three successive widths | a margin that grows with the square of the beam's intrinsic dimension |
| the excluded-neighborhood test, adjacency ratio, wide traversal and projected scan cost | the share of the beam that matches, and the cells |
| the factor and the two scatter rules for dot products | cells, whenever lengths and not angles order the beam |

They were removed together, not one at a time. Data that they were not fitted to (`BenchmarkFiles` and
`TestRecallWithUnequalDimensions`) then demanded three rules:

| rule | without it |
|---|---|
| Few of the nearest slots may have a single edge from the beam | Gaussian, 24 dimensions: 0.92. Its estimated dimension is 18, against 14 for clustered listings. |
| The beam must end within 0.6 of the far distance | 5 nonzero components of 1,024, 8,000 rows: 0.76 |
| A sparse query measures every match | the same at 100,000 rows: 0.84-0.91. Its missed results are spread evenly over the cells, so no stop rule sees them. |

The share of single links follows the share of misses across data sets, at a beam of 64:

| data | single links | missed |
|---|---|---|
| Fashion-MNIST, cosine | 0.036 | 0.019 |
| clustered listings | 0.052 | 0.024 |
| Gaussian, 18, 24 and 32 dimensions | 0.098, 0.204, 0.255 | 0.051, 0.170, 0.315 |
| LSA | 0.110 | 0.168 |
| hard listings | 0.145 | 0.166 |

Testing only the 14 results after each widening gave 0.93 on 20,000,000 hard listings, whatever the upper beam (8, 24 or 64). Testing a quarter
of the beam gave 0.997 with a limit of 0.075, and doubled the cost of clustered searches. A limit of 0.13 gave 0.985 at the old cost.
A widened traversal now continues from the slots that it has measured.

## Narrow conjunctions, queries and counts

Two conditions of 1% each leave 2,000 of 20,000,000 rows, and the cells would read a third of all tags. Walking one ordered index and testing
the other column took 3.5-6 ms, a cache miss per row. Marking one walk in a 256 KiB bitmap and sieving the other takes 1.5 ms, and cut that
`count` from 31 to 1.5 ms. A count with more than about 8,000 matches and no short walk still scans, in 23-27 ms.

The sorted queries of `bench` take 0.10, 0.18 and 0.40 ms at a limit of 5, 20 and 100 on 20,000,000 rows, so they were never expensive. From the
code, they were refused because searches held every scan slot: a query then first waited for the builder, and after that for a slot. A read now
changes to a second queue after 128 slices. An order that correlates with the filter still costs up to three times the collection of the matches.

## Cheaper scans

On 20,000,000 hard listings the graph is no alternative: a beam of 64 finds 0.73 of the nearest ten, and 0.956 needs 512, with 9,000 distances.
A search of the mix scanned 35,000 codes, at the machine's memory bandwidth. Ratios are from settings that alternated every ten searches in one process.

| change | effect | kept |
|---|---|---|
| A third of each code is stored apart, and read first | It passes 5% of the mix's rows, and 30% for shifted queries. With the next row, the mix went from 1.74 to 1.21 ms and the worst class from 5.9 to 4.1 (one run each). | yes |
| Tags are prefetched 96 blocks ahead, not 24; masks are expanded with AVX-512 | not measured alone | yes |
| A first beam of 44 instead of 64 | 109 to 96 µs for one of 20 nodes at 64 dimensions; 356 to 341 µs for the clustered mix; nothing on hard data | yes |
| A sweep keeps each cell's blocks adjacent | On an 8-core VM, the mix had 4,030-4,410 searches/s with shuffled blocks, 4,750-4,980 with the sweep, and 4,840-5,000 fully sorted. A loaded checkpoint is sorted, which hid this at first. | yes |
| A widening counts for more in a higher dimension | There, a factor of 2, 4 and 8 gave 4,690-5,350, 5,950-6,100 and 6,000-6,370. Clustered data is a fifth slower at 5 than at 2. | yes |
| A first beam of 31 | 111 µs, 353 µs and 2% less | no |
| Prefetching the edges of only the next 3, 6 or 9 candidates | within 2% | no |
| Measuring centroids later, by the lowest penalty; twice as many cutoffs | 3%; nothing | no |
| Telling the planner the node's share of the results | The margin is the cost, not the count: 1,214 to 1,349 distances against 1,400, but recall 0.87 on Gaussian data where it gained most. From traces. | no |

**Wrong guess:** that a recall of 0.99 on hard data leaves room to stop sooner. Twenty rules were replayed on traces of 29 classes: shorter windows, smooth
weights, and samples of all proposed rows. Each that saved more than a fifth on the hard mix fell below 0.95 on isotropic or LSA data.

New LSA vectors then gave 0.948 with the rule unchanged. A few queries have results in one distant cell. Measuring the graph neighbors of the results
gave 0.004. A cell also took four times its estimated cost. With that corrected, a minimum work of 90, 130 and 180 µs gave 0.955-0.959, 0.962-0.965
and 0.966-0.970. It is 130, which costs the mix 9%.

A test of the divided codes at 400 dimensions failed without them too. Near a center, plain codes were ranked by the triangle inequality, which in many
dimensions is far too low, so distant records displaced the nearest. Through the API, recall was 0.87 for dot products in tight clusters. Plain codes
are now lowered by their mean error and two standard deviations, which gives 0.999.

## Each rule removed alone

`BenchmarkFiles` on twelve sets with new seeds: Gaussian in 14 to 36 dimensions, Fashion-MNIST, LSA, sparse, near-duplicates and three for dot products.
Each has three filters and three limits, so 108 cases. Time is their geometric mean, and differences under 5% are noise. The minimum work was fitted to this LSA set.

| removed | ms | cases below 0.95 | lowest recall | why it stays, if not for that |
|---|---|---|---|---|
| nothing | 0.48 | 0 | 0.960 | |
| the margin's growth with the dimension | 0.48 | 2 | 0.940 | |
| single links | 0.39 | 15 | 0.791 | |
| the far distance | 0.49 | 5 | 0.921 | |
| the minimum work | 0.39 | 8 | 0.858 | |
| the test of the findings | 0.46 | 1 | 0.950 | 0.83 on isotropic listings |
| sparse queries measure every match | 0.46 | 0 | 0.950 | no margin at 512 dimensions, and see above for 1,024 |
| the test of the results | 0.49 | 0 | 0.955 | free, and 0.01 on LSA |
| at least 32 findings | 0.49 | 0 | 0.960 | 0.945 for one of 20 nodes on isotropic listings |
| the penalty for diffuse cells | 0.49 | 0 | 0.959 | 0.85 on isotropic listings |
| the graph's cells first | 0.50 | 0 | 0.962 | a change of model |
| the cost factor of a widening | 0.44 | 0 | 0.955 | on hard listings, a widened beam is usually given up |
| the surplus of a widening | 0.46 | 0 | 0.955 | it bounds the number of steps |
| a traversal that may be wasted | 0.50 | 0 | 0.960 | 8-10% of the mix at 5,000,000 and 20,000,000 rows |

## Per-keyword subgraphs

Commit aeebe65 gives each chosen keyword an index of its own without cells, fed by `Apply` and searched by the same planner. The next commit removes it.
It had no checkpoint. 5,000,000 x 768, 200 searches per class, one run of each at the same time. Cells are ms with cells, and then with subgraphs.

| class | clustered | hard |
|---|---|---|
| category 9%, same | 0.30, 0.24 | 0.94, 2.9 |
| category 9%, other | 0.64, 9.0 | 1.2, 22 |
| category 1%, same | 0.24, 0.19 | 0.53, 0.50 |
| category 1%, other | 0.94, 2.1 | 2.5, 3.3 |
| same 9% and price 10% | 0.78, 0.84 | 1.1, 2.3 |
| other 9% and price 10% | 1.2, 3.4 | 3.2, 5.7 |
| other 1% and price 1% | 0.54, 0.12 | 0.47, 0.15 |
| large seller | 0.70, 1.2 | 2.1, 8.6 |

Recall was at least 0.97 in both. For a query from outside the keyword, the planner cannot trust the beam and measures every match. A prototype that
trusted it took 0.2-0.7 ms, at a recall of 0.87-0.94. Subgraphs for three keywords added 146-178 bytes and 16-19 µs per listing, more than all cells do.
Subgraphs for all categories would double the index. They win only the narrowest conjunction clearly, and serve no range.
