# H362: an update that waited for memory stopped the expiry and all purges

**Found by** a model tester.

**How it showed.** On a full node, an update waited for memory. After 63 later jobs, or beside 16 such updates, every purge was refused, including those that would have freed the memory.

**Cause.** A shard remembers 64 jobs, and takes any ID below them for finished. The metadata therefore refused a job 64 IDs ahead of an active one. Updates also shared the limits on active jobs.

| option | verdict |
|---|---|
| Cancel an update that blocks a purge. | It leaves half of a seller's listings patched, for a reason that the user cannot foresee. |
| Let the runner register an update in every shard, and exempt it afterwards. | A shard that has finished the update would still forget its count, so the final `updated_count` could be too low. |
| **Each command of a job names the earlier jobs that are still active.** | Chosen. The shard keeps or creates their entries, and forgets only others. It changes no stored state. |

**Fix.** That is `Purge.EarlierActiveIDs` in log entries of version 6, and the limit on the span ends with the finalization. Updates no longer count against a purge's limits.
The metadata keeps the 100 jobs that finished last instead of the highest IDs, because an old update would otherwise vanish at its end.

**Test.** `TestWaitingUpdatesBlockNoPurge` and `TestShardRemembersActiveJobsBehindAnyNumberOfLaterOnes`.
