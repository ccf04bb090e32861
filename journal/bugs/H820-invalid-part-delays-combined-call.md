# H820: without the metadata group, one invalid write delayed the others of its combined call

**Found by** a model tester. No release had the bug.

**How it showed.** Three of six nodes were down, and with them the majority of the metadata group. One Go client had 64 writers to an available shard, with a deadline of 900 ms.
It also sent ten writes a second with an undeclared field. In two runs of 8 s, 501 and 509 valid writes ended with `OUTCOME_UNKNOWN`. Without the invalid writes, none did.

**Cause.** Before a node refuses an undeclared field, it confirms its schema with the metadata group, for up to 1 s. It dispatches no operation of the request meanwhile.
Since the client [combines writes](../combined-writes.md), that request also holds the parts of other callers.

**Fix.** A request with several parts waits at most 100 ms for the confirmation. The operations that need it then get `UNAVAILABLE`, and the client retries them in a call of their own.

**Cost.** The other parts still wait for those 100 ms. With `DisableRetries` and a slow metadata group, such an operation can end with `UNAVAILABLE` sooner than it would alone.

**Test.** `TestInvalidPartBarelyDelaysOthersWithoutMetadataGroup`. In the same load on real nodes, no valid write failed after the fix.
