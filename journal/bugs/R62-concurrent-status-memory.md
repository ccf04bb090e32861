# R62: concurrent status requests exceed the memory limit

**Found by** a model tester of the core.

**How it showed.** In an empty cluster of three 128 MiB nodes with 1,024 shards, 200 to 300 clients took their node to 164 to 182 MiB, and one client to 87 MiB.
With 256 shards, a nearly full node reached 172 MiB, and so did one run of concurrent `PUT /v1/expiry`.

**Cause.** From the code: each request collects its own copy of every node's report, and describes every replica. It reserves 16 KiB, whatever the number of replicas.

**Fix.** `Status` and the clock check of an expiry wait in FIFO order for 1 KiB per replica, out of an amount that is half of the request budget.
300 clients of `/metrics` took a node to 144 MiB, so scrapes now gather one at a time.

**Tests.** `TestBudgetBoundsConcurrentCollectionsOfReports` and `TestConcurrentScrapesGatherOneAtATime` fail without the fix.
The peak of the first case fell from 173 to 89 MiB. With 256 shards on nodes that were 90% full, it was 101 MiB for status and 108 MiB for the expiry.
Feed calls without a cursor, with which the tester saw 129 and 135 MiB, reached 119 MiB there. They are unchanged.

**Cost.** After a wait of 2 s, `Status` is `OVERLOADED` and `SetExpiry` is `UNAVAILABLE`. In that last run, 190 of 804 status requests were refused.
A 128 MiB node with 1,024 shards runs two at a time, and each lasts 0.5 s while a node is silent.
