# K21: searches missed records that were indexed before their group had a center

**Found by** a review of the documented limits.

**How it showed.** Among 40,000 records in 40 tight, distant groups, 45 of 400 searches for one of the first 200 records by its own embedding missed it.

**Cause.** Such a record has a plain code, whose rounding error exceeds the group's radius. The graph and the cells hold it far from its neighbors.

**Fix.** A search near a center also measures every plain code within five steps of that center. The first searches near it build that list in slices,
and a compaction updates it. With more than 1,024 such codes, the search measures every match. Nothing is stored, so older indexes gain too.

**Test.** `TestSearchFindsRecordsThatPrecedeTheirCenter` fails without the fix. `TestCoarseSlotsFollowTheirCopies` covers compaction.

**Cost.** One pass over the codes for each center after a start, and at most about 1 MiB. A query that is near no center pays nothing.

## Deep pages

**How it showed.** Page 100 alone had a recall of 0.90 among 5,000,000 records. Counting every row missed among the nearest 1,000 against that page, some classes had 0.68.

**Cause.** A page lacks every row that was missed before it. A traversal's beam grew with the depth, but a scan of cells tolerated the same share of misses on every page.

**Fix.** The scan multiplies both of its tolerances, for late findings and for the 1-bit bounds, by the page's share of the results. The first alone reached only 0.905,
and the square root of that share left 0.925 for page 30 on isotropic data.

**Test.** `TestCellsKeepRecallOfDeepPages` has 0.72 without the fix.

**Cost.** The table has page 100 in the index, from one run of 60 queries (isotropic: 200) on a busy AMD EPYC.

| rows and class | recall, before | after | ms, before | after |
|---|---|---|---|---|
| 3,000,000 x 768 clustered, price 10% | 0.920 | 1.000 | 7 | 17 |
| the same, 100 categories | 0.710 | 1.000 | 14 | 26 |
| 2,000,000 x 768 isotropic, unfiltered | 0.730 | 0.998 | 30 | 80 |

## The class with 0.9495

`toleratedShare` fell from 0.072 to 0.06, so a scan for 14 candidates no longer ends while one of them is a late finding. Among 2,000,000 x 768 isotropic rows,
shifted searches gained up to 0.008, and the lowest of nine classes went from 0.9825 to 0.9850. [W50](W50-distant-query-loses-recall.md) has the cost.

**Open.** The large seller's class had 0.992 at that size before the change, so the miss did not reproduce. The index of 20,000,000 rows was not built again.
