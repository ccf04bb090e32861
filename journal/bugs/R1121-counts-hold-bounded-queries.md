# R1121: while the indexes lagged, counts made the Go client hold its bounded queries

**Found by** a model tester. No release had it.

**How it showed.** During a write load, one client started 100 counts. Its bounded queries then took 421 ms or more, or failed, while those of another client took 2 to 13 ms.

**Cause.** The probe that [opens the gate of queries](H885-slow-queries-close-the-gate.md) was a strong query, so it waited for the lagging indexes as the counts did.

**Fix.** The probe is a bounded query, which shows that each shard has an index, and then a request for a change cursor, which shows that each has a majority. Neither waits for an index.
A separate gate for counts would still have held those beyond 80. In three runs of the tester's script, none of 18 bounded queries waited.

**Tests.** `TestSlowQueriesOfAvailableShardsStallNoOthers` now has a node whose strong queries never end, and fails without the fix. `TestQueryProbeNeedsAnIndexAndAMajority` covers both parts.

**Cost.** A probe takes a second round trip, and one peer call for each shard. A client sends at most one in 50 ms, and only after 64 attempts without an answer.
