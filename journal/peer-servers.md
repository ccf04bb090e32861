# Redis, pgvector, faiss and Lucene

## Problem

The comparisons of earlier releases used drivers that were not kept, so nobody could repeat them. Each had its own code to tune and to check its system.

## One driver

[`tools/peerbench`](../tools/peerbench/README.md) tunes, times and checks every system with the same code, in one process, so that the passes alternate class by class.

| decision | alternative | reason |
|---|---|---|
| A library is a child process that answers a whole class, and reports its own CPU time | A benchmark in each language, with its own recall | One check of the answers, and no time for pipes in the figures |
| Lagbound's index runs in the driver, and rescores from memory | `BenchmarkClasses` beside it | That has other queries, and omits the rescoring that the libraries pay for. |
| Settings are tuned on the timed queries | Separate queries | It favors the peers, whose recall is then just above 0.95. Lagbound is also timed with its default. |
| The Weaviate client was removed | Port it | conda-forge has no such server. Commit c303037 has the client, and [its results](peer-comparison.md) stand. |

OpenSearch is compared only [for text](../docs/reference/performance.md#text-search-against-opensearch), because conda-forge's package lacks the k-NN plugin.
Meilisearch 1.5.1 gave no result: its experimental vector store had not indexed a batch of 10,000 x 768 after 6 minutes. That says nothing about its later releases.

## What the servers showed

[Performance](../docs/reference/performance.md#against-redis-and-pgvector-a) has the medians. The libraries built their indexes on the machine's other 17 cores meanwhile, and the three passes of a class differed by up to 2.2x.

- **Selective filters decide.** Redis evaluates a filter on each vector that its graph search meets, so it needs 28 to 133 ms where few vectors near the query match. With its default `FILTER-EF`,
  a prototype of the driver got fewer than 10 results in 168 of 200 such searches.
- **pgvector wins where 200 or fewer rows match.** Its B-tree and an exact sort take 0.19 ms for 20 rows. Lagbound's request costs about 0.4 ms there, of which the index takes about 0.1.
- **Redis edits a price for a third of the CPU time,** because it only replaces an attribute. It has no index of fields to maintain, which is why its filtered searches are slow.
- **pgvector inserts the vector again for each price edit,** since the price is indexed and so the row moves. That takes 1.8 ms and writes 33 kB.

| kB written per change, medians | Lagbound | Redis | pgvector |
|---|---|---|---|
| load | 4.7 | 6.1 | 11 |
| price edit | 0.26 | 0.27 | 33 |
| `marketplace` | 1.1 | 0.29 | 63 |
| `churn` | 3.0 | 1.2 | 91 |
| purge | 1.5 | 0.05 | 18 |

These runs are too short for Lagbound's cleaner, and for most of Redis's log rewrites. With a tuned `ef`, Lagbound's searches took 0.40 to 1.45 ms instead of 0.41 to 1.76.

The prototype ran 0.5.0 against the same Redis on 4 busy Intel Xeon cores, with 300,000 listings, three times for 15 s. Lagbound took 70,200 changes/s of `marketplace` against 6,150, and 22,600 of `churn` against 2,110.
After the mixes and a purge, Redis needed an `ef` of 4,000 and 16 ms for an unfiltered search. The new figures are from freshly loaded indexes.

## Lucene's codes

The first driver built two Lucene indexes of 2,000,000 rows, with 7-bit and with 1-bit codes. That took 11 minutes on 17 cores, and tuning six methods took 7 more.
In that one pass, the 7-bit index won two classes: "category 9%, other" with 15 ms, and "same 9% and price 10%" with 2.9 ms. faiss is faster in both. It needed 16 ms for an unfiltered search, against 11 to 14, and 8.3 ms for "price 1%", against 4.7.
So the driver now builds only the 1-bit index.

## All three libraries in one run

Two runs were stopped by their time limit while Lucene was tuned for the last class, so neither has the three timed passes. The first gave the manual's column for Lucene.
These are the tuning passes of the second, on 1,000,000 rows and a busy AMD EPYC with AVX2, in ms at a recall of at least 0.95. Lagbound's times include the driver's checks of the others' answers.

| class | Lagbound, tuned | faiss | Lucene | ratio to the faster |
|---|---|---|---|---|
| unfiltered | 0.47 | 2.62 | 2.43 | 5.2x |
| category 9%, same | 0.34 | 2.48 | 1.61 | 4.7x |
| category 9%, other | 0.89 | 1.47 | 7.14 | 1.6x |
| category 1%, same | 0.26 | 1.39 | 1.23 | 4.7x |
| category 1%, other | 0.98 | 2.31 | 2.64 | 2.4x |
| 100 categories, 10% | 0.87 | 1.21 | 5.69 | 1.4x |
| 90 other categories, 33% | 1.05 | 1.73 | 4.96 | 1.6x |
| price 10% | 0.64 | 1.45 | 3.88 | 2.3x |
| price 1% | 1.00 | 1.11 | 2.28 | 1.1x |
| price 0.1% | 0.41 | 1.60 | 0.66 | 1.6x |
| same 9% and price 10% | 0.80 | 1.15 | 2.70 | 1.4x |
| other 9% and price 10% | 1.44 | 1.81 | 3.08 | 1.3x |
| other 1% and price 1% | 0.30 | 6.59 | 0.20 | 0.7x |
| large seller | 0.74 | 1.53 | unfinished | 2.1x |

The target of 2x is met in 6 of 14. Lucene comes closest where a filter leaves at most a few thousand rows, whose 1-bit codes it scans, and it wins at 100 rows.
