# Facets

## Problem

A seller facet of one category meant downloading every match: 2 s at 1,000,000 records. The target was 10 ms of CPU for three
facets over 10% of 5,000,000 rows, with exact counts, also for a field with millions of values.

## Roofline

At 10%, the matches touch 81% of the cache lines of a keyword column and 57% of an integer column, so a scan reads nearly whole columns:
20 MB for the filter, 20 MB for each keyword facet and 40 MB for prices. One core of the test machine (an AMD EPYC virtual machine)
streamed 100 MB in 6.8-8.8 ms. The work is therefore to hide the counting behind those reads.

## Counting on one node

`BenchmarkFacets` on that machine, in ms of CPU: 500,000 of 5,000,000 rows, by Zipf-distributed sellers, 2,000 brands and six price ranges.
Each row adds to the one above, and a figure without a range is one run.

| change | three facets | one list of 1-5 sizes |
|---|---|---|
| Load 512 values of a column, then count them | 23.2 | |
| Load 8,192 values at a time, and list a scan's set bits with AVX2 | 17.4 | 21.9 |
| Prefetch the next 64 rows' values while counting 64; bytes instead of a hash table for the first 65,536 IDs; pooled counters; lists from their bitmaps | 14.6 | 11.0 |
| Prefetch the counters too, and increment them one batch later | 9.3-10.4 | 9.9-11.6 |

A model of the loop compared ways to load. Prefetching just the matches' values took 9.8 ms, prefetching whole columns 11.4 ms
(11.5 ms as non-temporal), long runs without prefetching 14.9 ms, and short runs 17.0 ms. Deferring all increments to the end gained 0.2 ms, and was not built.

On a whole node, 17% of the time was in the increments, of which those of the filter's own field all hit one byte. Adding such a batch at once, and prefetching two
batches ahead, took `bench` from 9.6-12.3 ms to 9.2-9.7 ms.

A keyword's count is one byte, indexed by its dictionary ID, and overflows go to a hash table. A node of 512 MiB has 8.7 MiB for all scans, which
four bytes per ID would exhaust at two million keywords. The table's entries are read first. If enough of them exceed 255, the bytes are never read.

IDs are freed, reused and renumbered between the slices of a scan, which would give one seller's count to another. Holding the lock for the whole
scan would stop the builder, and every search behind it. Restarting after each change would never finish under churn. So the dictionary
logs those changes in a linked list, of which it keeps only the tail. The test fails without either kind of entry.

## Across nodes

Each node returns its `4 x limit + 32` most frequent values. Its last count bounds every value that it omitted, so each value has a lower and an upper bound.
Keys are hashed, so every node is a uniform sample, and skewed data is proven in that one round. Otherwise:

1. If a value that no node listed could reach the last result, the coordinator asks for up to 4,096 more values.
2. If a possible result has unequal bounds, it asks all nodes for those values' counts.

A round replaces the earlier counts of a value instead of adding to them, because failover may divide the ranges differently each time.
On seven nodes, 60,000 records of 7,000 equally frequent sellers were proven, and 30,000 records of distinct sellers were not.

## Not done

- A node that answers for only some of its shards reads 16 bytes of key for each match: 22 ms instead of 10. A two-byte prefix per row would remove most of that.
- The filter's column is not prefetched. It takes a sixth of the time.
- Counts for frequent filters could be kept up to date by the builder, at a cost to every write.
