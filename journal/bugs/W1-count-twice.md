# W1: a count included an id twice

**Found by** two model testers, of histories and of queries, in plain use.

**How it showed.** Among 300,000 records, a few ids were deleted and created again in a loop. A seller with two ids got a facet
count of 3, and a filter that only four ids ever matched got counts of up to 7.

**Cause.** A count reads rows in slices, between which the builder runs, and it told rows apart by number. A key that was counted,
deleted and created again got another row, perhaps ahead of the scan. Queries and searches compare keys, and were right.

**Fix.** Each count registers a set of rows to skip (`internal/index/distinct.go`). The writer adds every row that it creates, and a
compaction gives a moved row's new number the state of its old one. Without that second rule, an old row that moves to the number of
a short-lived new one is missed. The set takes one bit per row whatever the write rate, so no count restarts or fails under load.

Skipping a created row is right, because the count begins behind its barrier: that key was absent at some moment of the request.
An edit keeps its row, and is counted once.

**Tests.** `TestCountIncludesARecreatedKeyAtMostOnce` and `TestFacetsIncludeARecreatedKeyAtMostOnceAndEveryOtherKey` fail on 0.4.0.
The latter and `TestWalkIncludesARecreatedKeyAtMostOnceAndEveryOtherKey` fail without the rule for moves.

**Cost.** A scan tests one bit for each match, and every count reserves the set in the scan budget. A walk no longer starts again
after a compaction. With 1,000,000 rows, in three alternating runs on a busy shared 32-core VM:

| benchmark | before | after |
|---|---|---|
| `BenchmarkFields/count-two-broad-ranges-by-price`, elapsed | 2.1-2.2 ms | 3.0-3.9 ms |
| `BenchmarkFacets/zipf/100%`, CPU | 16.0-16.3 ms | 16.4-19.6 ms |
