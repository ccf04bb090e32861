# B8: refusals took memory quadratic in the shard count

**Found by** two model testers, of membership and of stress.

**How it showed.** With 256 shards and no majority, counts took an empty 512 MiB node to 1,335 MiB. With 512 shards, one node's crash took the other 128 MiB nodes to 162 MiB.

**Cause.** Each refusal described every replica of its node, and one response can refuse every shard.

**Fix.** A refusal describes the replicas that overlap its range. If none holds the range's first key, it adds the replica before it, which may be the lower half of a split.
Replicas are found by binary search, because that lookup was quadratic too. The two cases now peak at 127 and 89 MiB.

With 1,024 shards, 200 clients still took a 128 MiB node to 291 MiB. Its heap profile showed two more causes. A coordinator rebuilt its list of ranges for each refusal,
and now removes all refused ranges in one pass. Nothing charged a request for its shards, and an index query or a write now reserves 1 KiB for each.
That load, spread over the nodes, peaks at 102 MiB, and at 93 MiB on one node without a majority.

**Tests.** `TestRefusalDescribesOnlyTheShardsOfItsRange`, `TestRemovingManyRangesAllocatesLittle` and `TestCountReservesMemoryForEachShard`.

**Cost.** A refusal no longer tells a coordinator the leaders of other shards. It learns those from reports and from their own refusals.
With 1,024 shards, each index query in progress takes 1 MiB of request memory.
