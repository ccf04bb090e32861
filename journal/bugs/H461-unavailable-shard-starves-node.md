# H461: while one shard was unavailable, nodes refused partial searches and other key reads

A model tester found it. Two nodes of one copyset of nine were killed. Of 900 searches a second with `allow_partial`, 46% were refused, and so were 41% of the key reads of available shards.

Each request found the outage again. It retried for 500 ms or 3 s, and meanwhile held its request memory and its share of the coordinator's calls.

A coordinator now keeps [one record of the outages](../../docs/internals/failures.md#unavailable-shards), and lets only a few requests wait for them.
A query that waits for a few shards also releases the calls that have returned.

| option | verdict |
|---|---|
| Record the failures of requests, and let a few requests test for the end | Rejected. A query can be `UNAVAILABLE` for a cause of its own, such as a cursor that is ahead of the index, and would then block all others. |
| Fail every request during an outage | Rejected. A lone caller would get errors for up to one probe after the shard's return, and during a short outage that it used to outlast. |
| A probe for each shard and node | Rejected. After a power loss of 60 machines, that is about 100,000 calls a second. |
| **One neutral probe for all affected shards, and a few waiters** | Chosen. It tells an unavailable index from an unavailable shard, so key reads continue while indexes load. |

The change feed keeps its own record, because its probe reads the change log.

The cost is that a 65th concurrent request fails at once in an outage that would have ended within its 3 s. An election is no outage, because the replicas hold their reads until it ends.

`TestFewRequestsWaitForAnUnavailableShard` and `TestQueryThatWaitsForAShardReleasesItsOtherCalls` show it.
