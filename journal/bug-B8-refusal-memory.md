# B8: refusals took memory quadratic in the shard count

**Found by** two model testers, of membership and of stress.

**How it showed.** With 256 shards and no majority, counts took an empty 512 MiB node to 1,335 MiB. With 512 shards, one node's crash took the other 128 MiB nodes to 162 MiB.

**Cause.** Each refusal described every replica of its node, and one response can refuse every shard.

**Fix.** A refusal describes the replicas that overlap its range. If none holds the range's first key, it adds the replica before it, which may be the lower half of a split.
Replicas are found by binary search, because that lookup was quadratic too. The two cases now peak at 127 and 89 MiB.

**Test.** `TestRefusalDescribesOnlyTheShardsOfItsRange`.

**Cost.** A refusal no longer tells a coordinator the leaders of other shards. It learns those from reports and from their own refusals.
