# B30: queries with a wide filter on a list blocked the builder and the cheap queries

**Found by** a model tester of the core.

**How it showed.** Twelve clients sent an `$or` of 16 `not_in` lists over records with 64 tags. Steady patches lagged by 5.6 to 6.3 s, most of them were refused, and so were most cheap queries.

**Cause.** A slice of a read had a fixed number of rows, whatever a row cost, and the writer waited for one slice of every read between two of its own.
A read became long only by its number of slices. Such a query also reserved the whole scan memory, for which the cheap queries then waited.

**Fix.**

- Slices of scans, walks and counts follow the estimated cost of a row: its conditions, the lengths of its lists, its facets and, in a search's scan, its dimensions.
- Some steps cannot be divided, such as compiling the filter or testing a beam, and an estimate can be wrong. So after a costly slice has delayed the writer, all costly reads pause for twice its duration.
- A costly read becomes long after 10 ms in its slices.
- Reads that need over 2 MiB leave a quarter of the scan memory to the others.

On an overloaded machine the case then had a lag of 0.0 s, no refused patch, and 193 of 193 cheap queries answered. Before, that machine showed 1.9 s, 27% refused, and 5 of 16.

**Tests.** `TestSlicesOfAWideFilterHaveFewRows`, `TestCostlyReadsPauseAfterDelayingTheWriter` and `TestLargeReadsLeaveScanMemoryToSmallOnes`.

**Cost.** The case answered 21 wide queries instead of 24. By design, and not measured: beside a busy writer a costly read may get only a third of the time, which includes a search's scan
from about 100 dimensions. A search that needs over 2 MiB scans on one processor. A read that needs more than three quarters of the scan memory now has small reads beside it,
so together they may exceed its former peak by a quarter of that budget.
