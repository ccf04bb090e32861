# H401: forwarding made every node fail queries while one node could not reach a shard

**Status:** fixed. **Found by** a model tester, in release 0.6.0.

**How it showed.** One of 15 busy nodes lost its links to the three nodes of another copyset. In 20 s, the nodes that reached all others answered 562 queries with `UNAVAILABLE`,
606 with `missing_ranges` and 459 with `OVERLOADED`, beside 86,290 complete results.

**Cause.** That node kept its turns as a coordinator, and answered probes. The forwarding node passed on its partial results, and any failure that had taken over 250 ms.

**Fix.** A node that has found no shard unavailable in the last 2 s forwards with `fails_early`. The coordinator then retries a shard for 500 ms instead of 3 s, and returns no partial result.
After such a failure, the first node runs the query itself. A coordinator whose probes reach no voter of some shard fails these queries at once. It also sends `Lagbound-Slow`, so Go clients give its turns
and key reads to other nodes. If all leaders send that header, as when a shard is really down, the client uses them all the same.

**Cost.** When a shard is really unavailable, a node's first forwarded queries take 500 ms longer. Nodes of 0.6.0 do not set `fails_early`, and keep the bug until they are upgraded.
The Go client still gets partial results from such a coordinator until its probes have failed, which takes about 2 s. `status` has no warning for the broken links.

**Tests.** `TestCoordinatorThatCannotReachAShardFailsNoForwardedQuery` in `internal/coordinator`, and `TestQueriesSpreadOverTheUsableLeaders` in `client`.
The tester's script had no `UNAVAILABLE` and no `missing_ranges` in three runs, with 0 to 6 `OVERLOADED` among 96,000 to 128,000 results.
