# H99: with `DisableRouting`, unavailable shards throttled a Go `Batcher`

**Found by** a model tester of the clients.

**How it showed.** Two of five nodes were paused, so 8 of 20 shards were unavailable. Successes fell from about 6,600 a second
to about 330 for the remaining 28 s.

**Cause.** The client did not know the shards, so every request included an unavailable one, and a node held it for 3 s.
[H68](H68-batcher-fills-request-memory.md) separates the shards only with routes.

**Fix.** A `Batcher` fetches the shards' ranges from `Endpoints` also with `DisableRouting`. It ignores the leaders' addresses.
In two runs, the available shards took the whole submitted rate again after 11 and 15 s. Until then the rate was as low as before,
because a shard is separated only once all its retry slots are in use.

**Test.** `TestBatcherSendsNothingNewToABlockedShard/DisableRouting`.

**Cost.** An active `Batcher` calls `GetRoutes` every 2 s, and more often during retries.
