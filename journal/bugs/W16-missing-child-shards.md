# W16: `missing_shards` omitted the children of splits

**Found by** a model tester of suspected faults.

**How it showed.** A node was cut off, and two shards split afterwards. Its answer to a count with `allow_partial` was
`{"count": 0, "missing_shards": [1, 2, 3]}`, while shards 4 and 5 held 244 records.

**Cause.** The IDs came from the node's own routing table, which only the metadata or a replica's answer updates.

**Fix.** Before it returns a partial result, the coordinator reads the metadata from its leader, and names every shard in the
missing ranges. That includes a child whose ID is reserved, but whose split is not recorded yet. If neither the metadata nor any shard
answers, the request is `UNAVAILABLE`: its result would be empty, and another node may have a complete one.

A node that reaches some shard, but not the metadata leader, cannot tell whether a majority of the metadata group is down, or is splitting shards beyond a partition.
It names the shards of its last metadata, and sets `missing_shards_unconfirmed`. Refusing would end `allow_partial` in the first case, which is the common one, although
shards are promised to serve without the metadata. The other side could instead stop splitting while any shard lacks a majority, but repairs need splits.
Listing the metadata group as shard 0 would break programs that look the IDs up. The change feed names its missing shards in the same way.

The mark is no fix, because the promise is that an unavailable shard is named. Release 0.6.0 therefore returns `missing_ranges`: the key ranges that the coordinator
left out, which it knows without any metadata. JSON has their hashes in hexadecimal, because they exceed 2^53. A complete result omits the key, because
the HTTP client of 0.5.0's `bench` refuses unknown keys. A node that reaches nothing still answers `UNAVAILABLE`, for the reason in [R17](R17-partial-result-at-isolated-endpoint.md).

**Tests.** `TestMissingShardsIncludeTheChildOfAnUnknownSplit`, `TestPartialRequestFailsWithoutAnyShardOrTheMetadata`,
`TestMissingRangesCoverTheChildOfAnUnknownSplit` and `TestFeedNamesTheChildOfAnUnknownSplitOrMarksItsList`.

**Cost.** A result that omits a shard takes one call to the metadata leader, with a timeout of 500 ms, unless that leader is known to be unavailable. The last node of three
answers `UNAVAILABLE` instead of an empty partial result. Five responses have a new field.
