# B22: during an outage a Go `Batcher` exceeded `MaxPendingBytes`

**Found by** a model tester of the fix of [H52](H52-batcher-blocked-by-one-shard.md).

**How it showed.** With shards unavailable and 2,000 puts of 1 KB a second, the live heap grew by 76 to 113 MiB. The limit was 32 MiB. Before that fix it grew by 27 MiB.

**Cause.** Any number of batches waited. gRPC kept each encoded request until its response, and one of over 32 KiB took a pooled buffer of 1 MiB.

**Fix.** A `Batcher`'s request takes only its own size, and gRPC does not keep it for a transparent retry. That left 44 MiB, so an operation also counts twice, for its encoded copy.

**Test.** `TestWaitingBatchesKeepNoEncodedRequests` fails without the fix.

**Cost.** Fewer large operations fit into `MaxPendingBytes`. Each request allocates a buffer. The client repeats a request that a closing connection refuses, instead of gRPC.
