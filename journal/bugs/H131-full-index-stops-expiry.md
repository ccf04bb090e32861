# H131: a full index stops scheduled expiry on a field other than `expires_at`

**Found by** a model tester of the fix of [K32](K32-full-index-purge-and-change-log.md).

**How it showed.** Three nodes restarted with too low a memory limit, and 90% of their records then expired. No purge started, so index queries stayed `UNAVAILABLE`.
No warning in `status` named the schedule. With the same values in `expires_at`, the purge ran and the nodes became ready.

**Cause.** A purge can read its matches from the base store, but `checkDuePurge` first counts in the index. `superviseExpiry` only logs that error, and tries again.

**Fix.** At a due time, `countWithStoreFallback` counts in the indexes that answer, and in a snapshot of each shard that was refused for a full index.
It reads the snapshots with the calls of a backup, so no protocol changes. Any other failure still fails the check, and no purge starts without its counts.

**Test.** `TestExpiryIsCheckedWhileTheIndexIsFull` fails without the fix. It requires exact counts in the suspension, and a purge once only half of the values have passed.
In the script, 200 of 2,000 records remained, and the nodes became ready.

**Cost.** Each count retries the indexes for 3 s, and then sends all records of those shards to the metadata leader, one shard at a time. A check has one or two counts, or more at the
[first success](L100-stale-check-time-confirms-creation-times.md). Large shards were not measured. The check of `expiry set` is still `UNAVAILABLE` in that state.
