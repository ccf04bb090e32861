# W69: a search of a small index missed a record by its own embedding

**Found by** repeated runs of `TestReleasedFixtures`, of which 2 in about 1,000 failed.

**How it showed.** The fixture's 2,574 embeddings were indexed 1,800 times, half of those in a shuffled order. In 9 indexes, one search missed its own row.

**Cause.** The row was reachable, but an outlier, and in 8 cases among the first 150. Its later neighbors were nearer to each other and did not link to it, so its
few edges came from rows outside the beam. The planner chose the graph, although measuring every row was estimated to cost only about 10% more.

A first guess was that a descheduled worker had linked the row to outdated neighbors. Linking such rows again left 9 misses, and was undone.

**Fix.** A search measures every match if that costs at most twice a traversal. A larger graph can still miss such a row, here in 2 searches of a million,
which is within the promised recall.

**Test.** `TestSmallIndexFindsOutlierThatTraversalMisses` fails without the fix.

**Cost.** By the planner's estimate, up to 50 µs for a search among 3,400 to 6,800 rows of 64 dimensions. It was not measured.
