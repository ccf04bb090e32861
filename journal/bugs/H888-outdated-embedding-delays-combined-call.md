# H888: a part with an outdated embedding delayed the others of its combined call

**Found by** a model that read the fix of [H820](H820-invalid-part-delays-combined-call.md). No release had the bug, and it was not shown on node processes.

**How it showed.** Without the metadata group, an operation that a shard refused for a dropped or added embedding held the response of all parts for 1 s.

**Cause.** H820 bounded one of the three places in which a write waits for the schema.

**Fix.** All three use `dispatcher.waitForSchema`.

**Test.** `TestPartWithAnOutdatedEmbeddingBarelyDelaysOthersWithoutMetadataGroup`.
