# R17: with `allow_partial`, one partitioned endpoint emptied the results of a healthy cluster

**Found by** a model tester of clients.

**How it showed.** With one of three nodes cut off, 7 to 9 of 30 runs of `query --allow-partial` returned no record and named every shard as missing.

**Cause.** That node's empty result was a success, so the client tried no other endpoint.

**Fix.** That of W16: a node that reaches neither a shard nor the metadata answers `UNAVAILABLE`.

**Test.** `TestPartialRequestFailsWithoutAnyShardOrTheMetadata`.

**Cost.** None beyond that of W16.
