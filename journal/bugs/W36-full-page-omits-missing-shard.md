# W36: a full feed page omitted unavailable shards

**Found by** a model tester of the clients, from the code.

**How it showed.** With 4 of 12 shards unavailable, pages with `limit` 1 listed none or one of them in `missing_shards`. No change was lost.

**Cause.** A pass ended as soon as its page was full, and listed only the shards that it had visited.

**Fix.** It then asks all remaining shards at once for their last sequence, except those in a known outage.

**Test.** `TestFullPageListsEveryUnavailableShard`.

**Cost.** With more than 8 shards, a full page takes one more round trip, and a small call to each remaining shard, as an empty page does.
