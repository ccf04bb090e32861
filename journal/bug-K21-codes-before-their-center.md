# K21: searches missed records that were indexed before their group had a center

**Found by** a review of the documented limits.

**How it showed.** Among 40,000 records in 40 tight, distant groups, 45 of 400 searches for one of the first 200 records by its own embedding missed it.

**Cause.** Such a record has a plain code, whose rounding error exceeds the group's radius. The graph and the cells hold it far from its neighbors.

**Fix.** A search near a center also measures every plain code within five steps of that center. The first searches near it build that list in slices,
and a compaction updates it. With more than 1,024 such codes, the search measures every match. Nothing is stored, so older indexes gain too.

**Test.** `TestSearchFindsRecordsThatPrecedeTheirCenter` fails without the fix. `TestCoarseSlotsFollowTheirCopies` covers compaction.

**Cost.** One pass over the codes for each center after a start, and at most about 1 MiB. A query that is near no center pays nothing.

**Open.** [Performance](../docs/performance.md#where-it-falls-short) also lists a recall of 0.9495 in one class of 20,000,000 x 768 isotropic records, and 0.90 for page 100 alone among 5,000,000.
With 400,000 x 768, page 100 had 1.000. Lowering the planner's `toleratedShare` from 0.072 to 0.06 may raise both, but slows every scan of cells.
It is unmeasured, because the build of the large index exceeded the 7 minutes that it was given, so the constant is unchanged.
