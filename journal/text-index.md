# The text index

Text must keep the promises of the other indexes: a change is searchable within the lag bound, an 8% purge needs no further
memory, and a replay after a crash is exact. The targets were 140 bytes a listing at 20,000,000 listings, and a top 20 within
four times the time of reading its lists. [Terms and scores](text-analysis.md) has the analyzer and the relevance, and
[Reads and checkpoints](text-concurrency.md) the concurrency.

Listings recombine products of the WANDS catalog, and have 41 postings and one rare word each. The 508 queries are its own, of
up to four terms. Times are one thread's CPU time.

## Segments

A prototype compared three designs under one evaluator, at 5,000,000 listings after three turnovers. It ran once, on a loaded
2.1 GHz Xeon with AVX-512, without analysis, dictionary or locks.

| | append-only blocks | mutable blocks by row | **immutable segments** |
|---|---|---|---|
| Bytes a listing, used / with free lists | 192 / 452 | 233 / 381 | **132 / 132** |
| MB before, at the peak of and after a purge | 2259, 2259, 2259 | 1613, 1632, 1632 | **660, 666, 610** |
| Create, edit and delete, µs | 4.1, 11, 4.9 | 32, 63, 33 | **4.1, 8.2, 4.4** |
| Move of a row, µs | 0.04 | 25 | **0.03** |
| Checkpoint, kB per edit | 1.7 | 13.7 | **1.2** |
| Top 20 of all / any terms, µs | 710 / 865 | 682 / 834 | **224 / 284** |

The two block designs had no bitmaps and no compaction of their allocators, so part of their deficit was avoidable. Segments
also need no forward index to find a deleted record's terms. Each has at most 65,535 documents, so that a rewrite is short and
its memory can stay reserved.

## The bytes of a listing

With the dictionary and 12 bytes for each row, the prototype's lists would have taken about 150 bytes. 4-bit impacts save 20, but
[cause ties](text-analysis.md#relevance). We stored the documents of medium lists as Elias-Fano codes instead. We expected that
fewer bytes would pay for the decoding, which was wrong: the search is bound by latency and instructions, and not by bandwidth.

| lists | bytes a listing in segments | top 20 of all / any terms |
|---|---|---|
| 16-bit documents (commit e9c3105c) | 127 | 1 |
| Elias-Fano, decoded for each use (886e1bb0) | 108 | 1.40 / 1.49, one run at 2,000,000 |
| **Elias-Fano, searched with `PDEP`** | **108** | **1.10 to 1.34 / 0.90 to 1.11**, three alternating runs at 4,000,000 |

Memory decides the number of machines, so we kept the smaller form. Six other ways to prefetch lists changed a search by less
than the noise of 7%.

The dictionary is a B+ tree of two levels, because prefixes need its order. It takes 24 bytes for a term of 8. A hash table would
have needed a second structure for that, and an FST cannot change. A list holds a reference to its term, and not each posting, so a
merge counts without decoding. A small segment is charged by pages, because 64 KiB for each small batch would use up the reserve for new values.

## Merges

Adjacent segments merge when they are at least 8 and together 4 times the largest, or when the next one would not fit. Unlike
levels, that needs no state and does not depend on equal batches. A document is copied 3.4 times with batches of 250, and 6.0 times
with batches of 1. Each batch runs merge steps in proportion to its text, so no backlog can starve them, and no batch waits for a
whole rewrite. Garbage is weighed by postings, because a few long deleted texts can hold most of the memory.

## Any term

MAXSCORE must not score a document again under a later term. The prototype probed every earlier term for that, which is
quadratic in the terms while a filter keeps the minimum score low. A bitmap of the documents that were passed on is enough: any
other one missed the minimum with its whole score. On queries of up to four terms, the difference is within the noise.

## Results

`BenchmarkLifecycle` after three turnovers, with batches of 250 and a budget of 1,000 bytes a listing. It includes analysis, locks and
merges, but has a minimal row table. The machine was a 2.45 GHz AMD EPYC with AVX2, at a load of 20 to 45 on 32 cores, where
query times vary by about 20% between runs. Each size has one run.

| listings | 200,000 | 2,500,000 | 20,000,000 | target |
|---|---|---|---|---|
| Bytes a listing, with the reserve for a merge | 178 | 147 | **131** | 140 |
| Peak during an 8% purge | +0.0% | +0.0% | **+0.0%** | +1% |
| Create, edit and delete with their merges, µs | 16, 23, 6.2 | 17, 24, 6.1 | 18, 23, 6.6 | 15, 20, 5 |
| Top 20 of all terms: mean, p99, µs | 39, 114 | 133, 542 | 1,114, 5,102 | p99 within 5 means |
| Top 20 of any term | 52, 146 | 189, 722 | 1,519, 6,210 | |
| Floor, all / any | 2.3 / 2.8 | 27 / 29 | 245 / 266 | |
| Mean in floors, all / any | 17 / 19 | 5.0 / 6.5 | 4.5 / 5.7 | 4 |
| With a 20% filter, all / any | 31 / 69 | 239 / 321 | 1,201 / 1,827 | |
| With a recency boost | 22 / 41 | 121 / 107 | 601 / 551 | |
| Count | 18 / 22 | 160 / 210 | 1,601 / 2,663 | |

Memory is what the index holds in its budget, and not RSS. The floor is the time in which one thread reads the query's whole lists, in
the segments whose bound reaches the 20th score. That is 4.3 MB, where the prototype counted only the 1.8 MB that it touched. By
that measure the multiples would be 2.4 times as high.

The largest run preceded the bitmap for any term (ff0982b0). A run with it, after one turnover and under less load, had means of 922 and
1,086 µs, or 4.5 and 5.1 floors. It wrote a whole checkpoint in 26 s, loaded it in 5.9 s, and built the term statistics in 4.3 s.
With batches of 12 and 200,000 listings, a create takes 25 µs and an edit 32.

So memory meets its targets, and the times miss theirs. A third of a search is the lookup in Elias-Fano lists, and most of that is
cache misses. [A later change](text-on-nodes.md#where-the-time-goes) decodes dense lists instead.

## The kernels

The tests compare the AVX2 and AVX-512 kernels with the portable ones, and skip a set that the processor lacks. Ours lacked AVX-512,
so we ran those tests under Bochs 2.7 as an Ice Lake. They first failed, because that emulator's `VPCOMPRESSW` returns zero for a full
mask. With that one case bypassed in the emulated build, they pass. Most of those kernels are the prototype's, which ran on a
Xeon, but their speed with Elias-Fano lists is not measured. `PDEP` is slow before Zen 3, which is not measured either.

The AVX-512 source was later rewritten with macros. Its assembled instructions differ from the emulated ones only in the order in which they load their arguments,
and in `XORL` for `XORQ` to clear a register. Lookups in Elias-Fano lists now use the AVX2 kernels on both kinds of processors.

Before the release, the kernel tests of all six packages with AVX-512 code ran under Bochs again, with the same bypass, and passed: `postings` with its evaluator, `vector`, `shortcode`, `cells`, `hnsw` and `fieldindex`.
The guest was Debian's cloud kernel with the test binaries in its initramfs. They were built with `GOEXPERIMENT=nogreenteagc`. Otherwise the garbage collector, which scans with AVX-512 too,
failed with "found pointer to free object", also with all our kernels switched off. The Go runtime's own test of that scan fails under this emulator as well.

## Not built

The prototype also indexed a category as a term. That took a search within an unrelated category from a mean of 4.9 ms and a p99 of
50 ms to 0.8 and 2.5, at 20,000,000 listings. It makes an edit of the category an edit of the text. Instead, a read lets a filter lead
if scoring its rows is estimated to cost less. The constants of that estimate are not calibrated.

Phrases were not built either. The plan was to search for all terms, and to check their order on the records. For 441 word pairs of WANDS's queries, 20 hits took 38 reads at the median,
and 1,916 at the 90th percentile. A Bloom filter of the following words, in one more byte per posting, cut that to 22 and 206, for 40 bytes a listing.
