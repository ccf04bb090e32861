# R991: cheap queries are refused because they are exact, or have a limit over 256

**Found by** a model tester of the [query classes](../query-classes.md), which caused it.

**How it showed.** On three nodes with 256 shards, 192 to 327 of 640 queries from 32 callers got `OVERLOADED` with a limit of 257. None did with 256, or with 0.6.0. With a round trip of 20 ms, about 30% of 300 a second were refused on two processors.

**Cause.** The class follows the request's shape, and not its cost. Its queue has a quarter of the request memory, and its two permits for each processor are held across network waits.

**Fix.** Large queries have the weights and the queue of plain ones, except for 5 s after saturated replicas have refused one. That [costs](../query-classes.md#throttling-only-after-a-refusal) part of the gain for R840.

**Test.** `TestCheapLargeQueriesAreServedLikePlainOnes`. The tester's script had no refusal in three runs.
