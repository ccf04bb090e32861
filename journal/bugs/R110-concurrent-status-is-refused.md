# R110: concurrent `status` requests got `OVERLOADED` while a node was paused

**Found by** a model fixer, as the cost of a fix.

**How it showed.** With 128 shards on 128 MiB nodes, 22 to 55 of 150 requests were refused after a wait of 2 s.

**Cause.** Since the fix of [R62](R62-concurrent-status-memory.md), only a limited number of requests may hold reports, and each held its own while it waited for the silent node.

**Fix.** The requests that wait share the next collection and its response, so no response predates its request. The clock checks of expiry share theirs likewise.
The collections now get an eighth of the size of the request memory instead of half. None of the 150 requests is refused.

**Test.** `TestWaitingStatusRequestsShareTheNextCollection`.

**Cost.** A request may wait for one earlier collection, which takes 0.5 s while a node is silent.

**Limit.** A status request still needs its 16 KiB, so it can be refused while a flood of other requests, scrapes included, holds all request memory.
