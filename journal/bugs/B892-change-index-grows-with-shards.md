# B892: small writes to many shards took a node above its memory limit

**Found by** the model developer who fixed [H468](H468-many-replicas-exhaust-request-memory.md).

**How it showed.** Three 128 MiB nodes with 1,024 shards were filled in batches of 500 records, and then got five batches a second. They peaked at 139 to 147 MiB.
On a larger node, the heap grew by 16 MB in 300,000 puts to 50,000 ids.

**Cause.** The index of each shard's change log kept its latest 256 to 512 chunks unmerged, in up to 30 KiB. That is 30 MB for 1,024 shards, which no budget covers.

**Fix.** The logs share one allowance. With more than 32 of them, each keeps fewer chunks unmerged, down to 8. The index of 1,024 logs with 80 chunks each takes under 2 MiB.

**Test.** `TestChangeLogsOfManyShardsShareOneMemoryBound`.

**Cost.** On a node with over 32 replicas, a reader that is behind follows more pointers to find its first chunk. That was not timed.

**Limit.** From the code: a run does not span segments, so the index still takes 40 bytes for each pair of a shard and a retained segment.
