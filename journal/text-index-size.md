# The size of the text index in another order

A node of 0.6.0 took its text index's present size for the size that its records need. A model reviewer and a model tester showed that this is wrong:
[H347](bugs/H347-text-index-does-not-fit-after-rebuild.md) and [H365](bugs/H365-clearing-a-text-field-fills-every-index.md).

A segment spends 9 bytes on each of its terms, and 2 to 3 on each further posting. Listings that arrive grouped by seller share segments. A rebuild, a snapshot, a backup and an update
by filter go in the order of key hashes, which spreads a term of d listings over up to d segments.

## Options

| option | verdict |
|---|---|
| Assign listings to segments by their key's hash | Not built. Every catalog would then really have the worst size, and searches with a recency boost would lose the order of age. |
| A smaller directory entry | Not built. By our count a term of one posting still takes about 4 bytes, against 2.1 for a grouped one, so the order would still matter. It also changes the checkpoint's format. |
| Count 9 bytes for every posting | Not built. It would triple the text of WANDS, whose 41 postings take 113 bytes. |
| **Compute the worst order's size from the terms' frequencies** | Built. No format or search changes. |

## The estimate

The dictionary's reference count of a term was the number of its lists. It is now the number of its postings, so no memory is added, and a histogram with two buckets for each power of two follows every change.
A merge counts the postings of only one segment twice, so a count stays near the number of rows, far below the 2^31 that marks a suspended removal.

`EstimateRebuiltBytes` finds the number of segments S that the merge policy would leave, by bisection. A list's size is concave in its length apart from the Elias-Fano form, so a term takes the most
if it has d/S postings in each segment. The estimate adds half a segment for the newest ones, which wait for a merge, and counts the dictionary's pages as three quarters full.

The difference from the present size is `Footprint.RebuildBytes`. Only the limits of writes subtract it. Caches, sweeps and restores use the real size,
so that a node which 0.6.0 has filled keeps its cells, and a backup that really fits is never refused.

## Figures

Bytes a listing in segments and dictionary, with the analyzer `en@1` and 1,000 bytes of budget a listing. 0.6.0 counted the first column, and a rebuild takes the second.

| catalog | as written | random order | counted now |
|---|---|---|---|
| The 42,994 products of WANDS | 166 | 172 | 194 |
| 200,000 listings made from them | 138 | 138 | 153 |
| 1,000,000 | 123 | 123 | 134 |
| 200,000, each 100 with one description | 114 | 117 | 130 |
| 1,000,000, each 100 with one description | 107 | 110 | 120 |

Real words are frequent, so grouping changes little in WANDS, and the estimate costs 9 to 17% of the text's memory. With 200 of 100,000 random words, a node of 128 MiB accepted these numbers of listings:

| order | 0.6.0 | now |
|---|---|---|
| Each 100 share their words | 26,964, of which a rebuild fitted about 16,700 | 16,024 |
| All differ | 10,784 | 9,796 |

A node of 384 MiB reported a capacity of 218,863 as written, after a rebuild and after a restore, with 218,856 grouped listings. One of 2 GiB rebuilt all 1,790,465 that it had accepted.
In 65 generated catalogs the estimate was above the peak of both orders. It was 7 to 32% above it for indexes over 1 MiB.

CPU time of `BenchmarkLifecycle` with 200,000 listings, in µs, for three pairs of simultaneous runs on an AMD EPYC under other load:

| | d40c564e | 819299f9 |
|---|---|---|
| Create with its merges | 17.4, 17.1, 18.8 | 18.0, 18.1, 19.7 |
| Edit with its merges | 22.4, 24.2, 26.9 | 23.7, 26.3, 28.8 |
| Top 20 of all terms | 39, 31, 39 | 27, 29, 40 |
| Top 20 of any term | 44, 64, 63 | 50, 62, 66 |

Writes take 3 to 9% longer, because a merge reads each list's length. Searches run the same code on the same segments.

## What the property test found besides

`componenttest`'s `Rebuild` first failed for two other reasons. A write during a merge had to reserve the merge's spare segment a second time, and the merge's result counted as a value, so the capacity
fell by a segment whenever a merge ran. The pool now credits both to its spare bytes. A finished segment of up to 1 MiB is also charged by pages instead of by 64 KiB.

## Limits

The estimate assumes full segments. Deletes can leave them half empty, and the node then counts their real size, which is larger.
`status` overstates the capacity of a node that is far above it, because the figure is extrapolated from a limit that stops at 1 record.
