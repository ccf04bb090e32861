# Counts and facets from a sample

Exact facets read every match: 285 to 407 ms for 20,000,000 rows. With `sample_size`, the cost should follow the sample.

| sample | why not |
|---|---|
| A range of key hashes, chosen by the coordinator | Rows are not in key order, so a node still reads every row's key. |
| The first N matches | Row numbers follow the order of writes, so an import by seller or category would decide the result. |
| Whole batches of 2,048 rows | The same, in part: a seller's listings arrive together. |
| Every 2^k-th row | A loader that alternates between categories would show only one. |
| **One row of every 2^k, by a hash of the position** | |

The last is stratified, so it is at least as accurate as independent draws. It can be enumerated, which suits a broad filter, and
tested without reading a column, which suits a walk of an index or of a text's postings. The planner takes the cheaper.
It has no seed, so the rounds of one facet, and the pages of one search, see the same rows at a node.

k comes from the planner's estimate of the matches. If the sample then has no more than N, the node repeats it with a lower k.
Every node takes the whole N, not its share. With shares, a node with slightly more than its share would estimate a total that is below N and must be exact.

`BenchmarkFacets/zipf` with `-workload-rows 20000000` counts millions of sellers, 2,000 brands and six price ranges. These are ms of CPU in three runs,
with N = 10,000, on an AMD EPYC with a load average above 100:

| matches | exact | sampled | estimated count |
|---|---|---|---|
| 20,000,000 | 285-407 | 4.7-5.0 | 19,999,744 |
| 2,000,037 | 56-72 | 7.0-9.9 | 1,975,296 |
| 199,712 | 29-33 | 12-18 | 200,352 |
| 20,059 | 9.8-13 | 9.7-11 | exact |

We expected about 1 ms, and the cost to fall with the matches. It rises, because a selective filter needs more rows for the same sample.
A profile of the first three rows has 40% of the time in the seller's counters, which take a byte for each distinct keyword on the node, and are cleared
and scanned whatever the sample. The rest is cache misses. A counter that starts as a hash table for a small sample is the next step.

## A sample of a text's matches

With a text, the sample of rows saved little: a row is known only through its document, so the node still visited every match to test it.
The text index now draws the sample itself. It takes one of every 2^k postings of the shortest list, and looks up the other terms for those. A query for any of several
terms has no such list, and samples the documents of its bitmap. Below k = 3, the rows are sampled as before.

A merge renumbers documents, so a segment that is merged during the read would get a second, independent sample. The read therefore visits the newest segments first.
A merge keeps the order of the documents, so those that still lack their sample are a prefix of the merged segment.
For words with 138,000 to 1,495,000 matches among 2,500,000 listings, two sampled facets then took 535 to 609 µs.
