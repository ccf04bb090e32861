# B893: floods took a full node with 1,024 replicas above its memory limit

**Found by** the model developer who fixed [B48](B48-counts-exceed-memory-limit.md), with `TestFloodOfAnyRequestStaysWithinTheMemoryLimit`.
The nodes had 128 MiB, and shared four cores with the client. Each figure is one run.

| flood | cause | fix | peak before and after, MiB |
|---|---|---|---|
| Searches | A mistake in the first fix of B48: with live objects above the runtime's limit, every 64 calls waited for a collection. Connections had no response for a minute. | The throttle skips a collection that would free nothing. | 112, 116 |
| The same and `verify`, at the paused peer | It resumed after a minute, and built a report or the digests of all replicas for each call in its sockets, concurrently. Profiles of a shorter pause suggest this. | Those calls together describe at most 2,048 replicas at once for each 128 MiB of the limit. | 217, 106 |
| HTTP status | Each request encoded the whole response in a buffer of its own. | Lists are written in parts of 4 KiB. | 157, 122 |
| HTTP counts | A connection whose handler waited for the throttle was evicted as idle, and its client connected again. | The accept loop passes the throttle too. | 180, 120 |
| `SetExpiry` | Hundreds of requests refreshed the metadata at once, and each copied the list of shards. | 16 refreshes run at once, and the list is not copied. | 153, 123 |

The first two fixes were measured together, and the first also shortened the peer's pause.

**Tests.** `TestThrottleRepeatsNoCollectionThatFreesNothing`, `TestFewCallsDescribeManyReplicasAtOnce`, `TestStatusOfManyShardsIsWrittenInSmallParts` and `TestRefreshWaitsForASlot`.
Only the flood test covers the accept loop, the list of shards, and the wait of a report.

**Limit.** With 1,024 shards, 15 of the 41 floods were run after their fixes, and not all on the final code. They peaked at 115 to 126 MiB, which leaves little room, and some had no successful response.
A peer call below 1 KiB still has no reservation, so only the limit of 1,024 such calls bounds them.
