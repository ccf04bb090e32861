# Lists and disjunctions in the index

A results page filters by sizes, colors and countries, which need several keywords per record, and by `$or`, `$id` and `exists`.
The targets: a search costs at most twice a plain filtered one, queries and counts do not scan the node, lists stay within the
memory limit, and schemas without lists pay nothing. [performance.md](figures-of-0.4.0.md#lists-and-disjunctions) has the final figures.
Unless stated, those below are CPU times from `BenchmarkListFilters` at 1,000,000 x 768, on a busy AMD EPYC machine where equal runs differ by up to 1.9x.

## Storage

| option | verdict |
|---|---|
| Intern each distinct list, and index the lists by keyword | Not built. It is small for sizes, but free-form tags make every list distinct. |
| A linked element of 12 bytes per keyword | Not built. After churn, testing a row takes a cache miss per keyword. |
| Blocks of 32 bytes with six keywords, whose positions are the entries of the ordered index | Chosen. Walks, ranks, compaction and `verify` work as for one keyword. A walk pays one more cache miss per row. |

The base record keeps order and duplicates, and the index only the distinct keywords.

## Tags in the cells

One tag per keyword would multiply the bytes that a search reads. A Bloom filter alone cannot serve `not_in`. So some keywords get an exact
bit, and the others three bits in one of four tags. A test of one keyword then reads one tag, as a plain one does. The exact bits are also
bitmaps in row order, for scans. They go to the first keywords that arrive, because giving one to a keyword that has rows would rewrite
their tags. A load assigns them by frequency.

| change | before | after |
|---|---|---|
| 63 bitmaps instead of 31, for 40 sizes: a count of `all` of two | 3.1 ms | 0.45-0.56 ms |
| the same: a count of 16 alternatives | 23 ms | 5.5-6.5 ms |
| the same: two lists with 8.5 keywords in all | 117 bytes | 128 bytes |
| Measure the rows of `$id` directly, so that an `$or` with ids keeps its tags: a search | 12.4 ms | 0.61-0.67 ms |
| Look tags up in a bitmap instead of comparing 256 ranges, per block of 32 | 242 ns | 18 ns, which 16 ranges take too |

`not_in` on a plain keyword had excluded no tag, because another keyword might share it. A search now checks that none does.

With a category that the query is outside of, and three lists, a search takes 4.6-5.6 ms at 5,000,000 rows. The lists are not the cause: the index takes
2.3-3.1 ms for that category with two lists, and 2.3-2.8 ms with a price range of similar selectivity. The category is ten times rarer near the query, so
the scan of cells is long. By the planner's costs, changing to a scan of all matches midway would save about 15%, so that was not built.

## Writes and loads

| change | before | after |
|---|---|---|
| Prefetch blocks and keys when leaves are rebalanced: adding 8.5 keywords to a row | 27.1 µs | 20.7 µs |
| Also split the leaves of lists earlier (not kept) | 20.7 µs | 20.0 µs |
| Prefetch a list's hash buckets: a load of 6,400,000 distinct keywords, elapsed | 8.8 s | 5.2-5.8 s |
| Look up known keywords under the shared lock: a load's serial part | 2.15 s | 0.97 s |

The last two shortened the load of 5,000,000 rows with three lists only from 23.1 s to 20.8-22.2 s.

A load sorted keywords with 8 bytes of scratch memory for each, outside the budget. Lists can fill the budget with keywords, which would put that at 16% of it,
where a large limit leaves 7%. The load now sorts the IDs in the hash table's own array, and counts in the reference counts. For 2,000,000 rows with mostly
distinct keywords, the first version took 1.5-1.9 s instead of 1.0-1.1 s. With a prefetching quicksort it takes 1.0-1.1 s, beside 1.4 s for the old code.

With 64 new keywords in every record, a node of 2 GiB refused creates at 544,000 records. Its peak RSS was 1,967 MiB, and 1,953 MiB after a restart
(`go test ./test/conformance -run ListsOfNew -fill-memory 2048`). At 3 GiB, before the last two changes above, the restart exceeded that test's minute.

## Schemas without lists

`BenchmarkFields` ran alternately on the commit that added lists and on its parent, on an 8-core machine. Bytes per row are equal. The ranges of 14 of its 16 reads
overlap, and those of the other two did when they were repeated. Over eight runs, a price edit took 1.7-2.4 µs before and 1.5-2.7 µs after, with medians of 2.0 and 2.4 µs.
A create or delete took 4.1-6.0 and 4.5-6.3 µs. These runs neither show nor exclude a small cost.
