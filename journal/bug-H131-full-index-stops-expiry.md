# H131: a full index stops scheduled expiry on a field other than `expires_at`

**Found by** a model tester of the fix of [K32](bug-K32-full-index-purge-and-change-log.md).

**How it showed.** Three nodes restarted with too low a memory limit, and 90% of their records then expired. No purge started, so index queries stayed `UNAVAILABLE`.
No warning in `status` named the schedule. With the same values in `expires_at`, the purge ran and the nodes became ready.

**Cause.** A purge can read its matches from the base store, but `checkDuePurge` first counts in the index. `superviseExpiry` only logs that error, and tries again.
