# R880: one shard held up a later update in all others

**Found by** a model developer, who looked for the reason that the purges on 60 machines ran one at a time.

**That reason** is the benchmark, whose drivers take turns on purpose. The cluster runs up to 16 purges at once, and each shard at its own pace.

**How it showed.** An update by filter that conflicts with an earlier one started only once that had ended everywhere, so one unavailable shard stopped it in all.

**Fix.** A record is in one shard, so the later update waits shard by shard.

**What remains.** A job ends only when its last shard has. So an unavailable shard postpones the next scheduled purge, and the 17th job is refused. Both are documented, and `status` warns of the first.
Overlapping scheduled purges would only reach that limit, and a job that is dropped early has no exact count.

**Test.** `TestUnavailableShardDelaysNoJobInTheOthers`.
