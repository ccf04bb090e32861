# L44: an abandoned purge request started after its repeat was done

**Found by** a model tester of the fix of L3.

**How it showed.** A purge request waited in the socket of a node that was paused for 2.3 s, and the node did not learn that its client had left. The client repeated the purge at another node,
waited until it was done, and wrote 200 matching records. The first node resumed, and deleted them all.

**Cause.** The check for overtaken administrative requests omitted `CreatePurge`.

**Fix.** A purge is such a request, and its filter is the subject. It gets `UNAVAILABLE` if a purge with the same filter has overtaken it.

A purge request that may have waited through a pause of over 500 ms is refused too, which covers one that is not repeated with the same filter.

**What remains.** Like a write with an unknown outcome, a request that the network delays may still start late. A node cannot see that delay.

**Tests.** `TestAbandonedPurgeDoesNotStartAfterItsRepeat` and `TestAbandonedPurgeDoesNotStartAfterAPause`.

**Cost.** The fix needs every node upgraded. A silent node delays the creation of a purge by 500 ms. Of two concurrent purges with one filter, one may get a retryable error.
For 2 s after a pause, a node refuses purges on the connections that it had by then, except for [retries](H60-purge-refused-while-node-stalls.md).
The first version of this fix caused H42 and L49.
