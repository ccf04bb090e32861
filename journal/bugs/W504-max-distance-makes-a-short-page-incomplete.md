# W504: with `max_distance`, a graph search returns fewer records than match

**Found by** a model tester.

**How it showed.** 14 of 3,000 searches for 10 records returned fewer than the 7 that were within the distance, although a short page promises that no more match.

**Cause.** The search found `k` records, and then dropped those beyond the distance. No node had measured every match, as it does before a short page for a filter.

**Fix.** A page that `max_distance` has shortened is computed again as an exact search, in which nodes omit the rows whose lower bounds exceed the distance.
A hybrid search does so only if its fused page is short. Nothing is repeated if the nodes had returned all matches.

**Test.** `TestOnlyAPageThatMaxDistanceShortensIsExact`.

**Cost.** Among 200,000 records of 64 dimensions, a short page takes 8.5 to 9.5 ms of CPU time instead of 0.8 to 0.9, in three alternating runs on a busy AMD EPYC.
That grows with the records that pass the filter. A full page takes 0.86 to 0.97 ms, against 0.74 to 1.0.

**Why nothing cheaper was built.** A graph has no bound on the rows that it did not visit, so a wider beam only lowers the rate of misses. The 1-bit bounds of the cells are statistical.
The triangle inequality excludes a cell only if its centroid is farther than its radius plus `max_distance`, and in many dimensions the radii are near the distances between centroids.
A caller that needs no proof can omit `max_distance` and drop the distant records itself, which is what the search did before.
