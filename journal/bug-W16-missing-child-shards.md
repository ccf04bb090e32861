# W16: `missing_shards` omitted the children of splits

**Found by** a model tester of leads.

**How it showed.** A node was cut off, and two shards split afterwards. Its answer to a count with `allow_partial` was
`{"count": 0, "missing_shards": [1, 2, 3]}`, while shards 4 and 5 held 244 records.

**Cause.** The IDs came from the node's own routing table, which only the metadata or a replica's answer updates.

**Fix.** Before it returns a partial result, the coordinator reads the metadata from its leader, and names every shard in the
missing ranges. That includes a child whose ID is reserved, but whose split is not recorded yet. If neither the metadata nor any shard
answers, the request is `UNAVAILABLE`: its result would be empty, and another node may have a complete one.

**Still open.** A node that reaches some shard, but not the metadata leader, names the missing shards as of its last metadata. It cannot
tell whether a majority of the metadata group is down, or is splitting shards beyond a partition. Refusing would end `allow_partial`
in the first case, which is the common one, although shards are promised to serve without the metadata. The other side could instead stop splitting while
any shard lacks a majority, but repairs need splits. Neither was built. The change feed also names shards from the node's own table.
`TestMissingShardsIncludeAChildWithoutTheMetadata` shows the open case, as an expected failure.

**Tests.** `TestMissingShardsIncludeTheChildOfAnUnknownSplit` and `TestPartialRequestFailsWithoutAnyShardOrTheMetadata` fail without the fix.

**Cost.** A result that omits a shard takes one call to the metadata leader, with a timeout of 500 ms. The last node of three
answers `UNAVAILABLE` instead of an empty partial result.
