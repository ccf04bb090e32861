# Boosts inside each node's search

A boost multiplies a score by up to 101, and under `cosine` an unrelated record still has half the base score of the nearest. With a weight of 1 on
freshness, the results are the newest listings from anywhere, so a rerank of a fixed window of neighbors cannot find them.
The targets were an exact text search, and a vector search with a recall of 0.95 at twice the cost of a plain one. The cost is missed in part.

## One formula

Package `boost` has the formula. `rowtable.Booster` applies it to the columns, and the coordinator to each validated record, which gives the returned
score. The bounds need no second formula: the range of values whose factor exceeds a threshold comes from a bisection of the stored integers.
A new type of field needs one case in `measureDistances`. Without one in `findPeak`, its decay only lacks those bounds.

A vector search orders by the *boosted distance*, -ln(score / highest factor). It ascends like a distance, so the heaps, groups, pages and the
coordinator's error margins stayed as they were. Mapping the score back to a distance of the metric would have done the same, but a float32 then
cannot tell records apart once their factors are far below the highest.

The cursor's fingerprint omits the boosts. A caller who sets `origin` to the current time for each page would otherwise be refused, and the cursor's
list of keys prevents repeats in any order.

## The text search: levels in each segment

The first version skipped a segment by the range of a boosted column. That helps only if the column follows the age of the segments, and a filter has no range.
Otherwise the bound of every segment is the highest factor, here 3, and BM25 scores differ by less than that. So a search read the columns of nearly every match.

Each segment now caches a *level* for each document and boosted input: one bit for a filter, and four for a column, whose levels are narrow where the factor is highest.
A level has a range of values, so its bound holds for any origin. The search tests the levels of its candidates, in the order of the postings, before it reads a row.
For a frequent word, the documents of the small, high levels are first looked up in the postings, which costs the same however frequent the word is.
The other documents then have a low bound, and so need a text score that few postings reach. Our first rule let a level lead only if every result needed it, which was rare.

| question | answer |
|---|---|
| Edits | An edited document gets the highest level, without a read of its value. A set is dropped once a sixteenth is edited. |
| Filters that never recur, such as one buyer's sellers | Building their levels would read every row. Each input earns credit for the rows that it has had evaluated, and a search spends only that. |
| Memory | At most 8 inputs for each segment, of under a byte a document each, on the Go heap. |
| A dropped column | Its edits are not reported, so the cached ranges were wrong once it was added again. The key of an input now has a version of the columns. |
| `geo_point`, negative weights, `$id` and `exists` of a part | They have no levels, and keep their highest factor as the bound. |

CPU time in µs of a whole request for one word of a title among 2,500,000 listings, with a price filter, a filter boost for 2% and a decay that is unrelated to the order of the writes.
The plain search took 555 to 605. These are single runs on a busy machine.

| | with boosts | also with a count and three sampled facets |
|---|---|---|
| Ranges | 4,525 | 5,767 |
| Levels, and [a sample of the postings](sampled-counts.md#a-sample-of-a-texts-matches) | 1,656 | 2,032 |
| And small levels lead | 1,208 | 1,938 |

### A filter and a decay together

At 20,000,000 listings, the top 14 of one word took 0.16 ms in the index, and 2.3 ms with both boosts. Each segment read its 1,300 promoted documents, and looked each up in 32 KB of the decay's levels.
A segment now also caches the promoted documents by their level of the decay, so a search takes only those that are high in both. An edit of either input makes the next search build that list again, in about the time of one former pass.
These are mean µs for the queries of WANDS over four passes, with the variants interleaved query by query on a busy machine:

| variant | one word | two words | more |
|---|---|---|---|
| No boosts | 152-166 | 673-728 | 1,224-1,350 |
| Levels | 2,124-2,404 | 1,819-2,074 | 2,440-2,638 |
| The joint list, whose selected levels are sorted into one lookup | 1,588-1,705 | 2,010-2,152 | 2,505-2,785 |
| **One lookup for each level** | **1,335-1,508** | **1,737-1,968** | **2,387-2,632** |

Through a node of that size, the page for one word then took [4.4 to 6.2 times](../docs/reference/performance.md#text-at-a-larger-size) its plain search, and so misses the target of 4. That search reads few
segments, because their bounds exclude the rest, while each segment has a promoted, fresh match. It was not measured at that size before the change.

Queries of several words gain little, because their time is in the intersection, and a low minimum score keeps most levels. The cost of a selected document was tried at 1, 2, 4 and 8 listed ones, within 15% of each other.

## The vector search: rounds over tiers of factors

1. A plain search offers twice the limit of neighbors. Every other row has a base score of at most B, that of the last neighbor.
2. With T as the score of the last result, another row needs a factor above T / B. These rows are a *tier*. Conditions on the boosted fields
   describe it, so the next round is an ordinary filtered search, or a walk of a field index if the tier is small.
3. Each round raises T or lowers B. The search ends when a tier has been measured whole, or no factor suffices.

A sample of 128 rows chooses the conditions, and a small top tier that is measured early to raise T. It affects only the cost. No step assumes that
factors are independent of embeddings, so the recall is that of the filtered searches: at least 0.995 in all ten cases of `BenchmarkBoosts`, on clustered
data of 128 and 768 dimensions, on hard data and on Fashion-MNIST.

CPU time in µs of one index with 200,000 clustered rows of 128 dimensions, on an idle AMD EPYC, over three alternating runs:

| boosts | first version | now | what changed |
|---|---|---|---|
| none | 148-174 | 111-146 | nothing: this is noise |
| 2% promoted | 709-835 | 549-622 | |
| decay | 372-460 | 295-360 | factors once per row, in batches, with a table for 2^-x |
| saturate | 1,709-2,088 | 1,302-1,836 | the same |
| promoted and decay | 1,252-1,327 | 629-875 | the same |
| all three | 1,941-2,225 | 1,213-1,376 | the same |
| all three, negative | 6,106-7,582 | 864-937 | conditions for negative weights, which alone cut the 1-bit codes from 112,058 to 9,619 |

So the index does 2 to 13 times the work of a plain search, and 15 times for three boosts at 500,000 rows of 768 dimensions.
A whole request then cost 1.3 to 2.7 times as much. Part of this is inherent: the best promoted listings are the result of a
search with a 2% filter, which measures about 4,000 codes where a plain search reads 900. The rest is the bound B, which treats every unseen row as
if it lay just behind the last neighbor.

## Strata

On a node of 6,400,000 records, a search with a filter boost and a decay took 17 ms. A trace of the rounds at 4,000,000 rows showed why. Its tier was
"promoted and under two days old, or under six hours old", and each of two rounds walked 400,000 entries of that disjunction and measured 10,000 rows.

The matches of each raising filter are now a *stratum* with its own tiers and its own B, and the other rows are the last. Within a stratum the filter's factor is a constant, so a tier is a plain conjunction.
These are ms from `BenchmarkPages` with 64 dimensions, on a busy machine. The larger size has three runs side by side, and the recall was 1.000 in all.

| filter and boosts | 500,000 rows, before; after | 4,000,000 rows, before; after | plain search there |
|---|---|---|---|
| Price, promoted and decay | 1.9; 1.6 | 6.9-8.4; 3.7-4.2 | 0.31-0.46 |
| Price, all three | 3.7; 2.7 | 14.8-17.1; 7.5-9.4 | |
| Category, promoted and decay | 1.2; 0.8 | 4.8-5.8; 3.2-3.5 | 0.48-0.79 |
| Category, all three | 2.0; 1.2 | 10.5-11.0; 4.7-5.1 | |

The steps were measured in single runs for the first row, which took 10.1 ms at that time:

| step | ms |
|---|---|
| Strata, and conditions that are no disjunctions of one alternative | 5.7 |
| Only the first stratum has a top tier, of half the size | 4.9 |
| The sample's share of a tier as a lower bound on the planner's estimate, which was up to 50 times too low | 4.4 |
| Not kept: a sample of 512 rows | 6.6 |
| Not kept: first rounds of 0.6 times the limit that triple, or of the limit that quadruple | 6.0, 4.1; the second took a decay alone from 4.2 to 6.6 |
| Not kept: a top tier beyond the sample's resolution | no gain, and 0.7 more rounds for a decay alone |

So eight times the rows cost 2.4 to 4 times as much. At 20,000,000 rows, the first and the third row took [12 and 11 to 13 ms](../docs/reference/performance.md#boosts-and-order-lists). The growth is slower than linear, but it remains, and the target of 2x stays far away. A result is either near with a middling factor, or far with a top one.
Like any threshold algorithm over two independent orders, the search must go down both until their prefixes share a page of rows, which takes work in proportion to the square root of the rows at least.
The order by factor also has no index, so each of its rows costs a walk over 50 others. A cache of each node's highest factors would remove that part, about a quarter of the time, and was not built.

A fault test found that a grouped search omitted groups when a boost's filter named the field of `group_by`. The group selector took its bound on the number of groups
from the stratum's filter, although it also holds the results of earlier rounds. It now uses the request's filter. For the same reason, the bound from the number of
keywords is dropped once they change between rounds.

## What failed

The recall is far above its target, so we tried to spend that margin. Cells are the codes measured and the recall, for 200,000 rows of 128 dimensions, where a plain search measures 880.

| variant | 2% promoted | `saturate` | all three |
|---|---|---|---|
| As it is | 5,459, 1.000 | 7,731, 1.000 | 6,986, 1.000 |
| Four times the limit in the first round | 5,789, 1.000 | 6,786, 1.000 | 6,399, 1.000 |
| T from the 10th of 14 candidates | 5,449, 1.000 | 6,036, 1.000 | 6,583, 1.000 |
| B from twice the spread of the last neighbors beyond them | 5,454, 1.000 | 4,625, 0.988 | 6,202, 0.998 |
| From five times | 5,282, 0.980 | 4,219, 0.945 | 5,395, 0.987 |
| That, with the 10th candidate and smaller rounds | 5,325, 1.000 | 4,202, 0.920 | 5,884, 0.981 |

The recall falls below 0.95 while the work is still five times the plain search's, so none was kept. The promoted rows are a 2% filter, and no bound makes that search cheaper.

The next two were measured on a busy machine, so their counts say more than their times. Neither was committed.

- **One scan of the cells, in which each row's factor sets the distance that it needs.** It ended by the planner's rule on late findings, and took B from
  a quartile of the distances that it had reached. The guess was that it would cover thousands of rows for the price of a plain search. But a plain search
  is cheap because it mostly avoids the cells, and a row of a cell misses the cache in each boosted column. For promoted and decay it screened 15,400 rows
  in 3,150 µs, against 1,260 µs. Its recall for a boosted category fell to 0.96, and to 0.89 with the median in place of the quartile.
- **Tighter tiers**, with separate alternatives for the rows with and without each filter boost, and a finer quantile for the top tier. At 768 dimensions
  the rows tested fell from 11,400 to 3,000 for two boosts, and from 31,700 to 17,400 for three. But the codes rose from 7,200 to 18,200 for `saturate`,
  and nothing improved at 128 dimensions. The three changes were measured only together, so the alternatives alone may still pay.
