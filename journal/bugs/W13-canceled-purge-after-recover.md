# W13: after `recover`, a canceled purge resumed, and ended as `done` with matches left

**Found by** a model tester who followed up leads.

**How it showed.** The survivor had a cancellation in two shards, but not in its metadata. The purge then deleted 20,000 records, and was `done` with 40,000 matches left.

**Cause.** A shard records a cancellation like a completion, and the job's final state comes from the metadata.

**Fix.** A recovery cancels every running purge. Recording cancellations in the shards would not help if the survivor has none of them.
It would also miss a shard that has reported a purge as complete, and then loses those deletes.

**Test.** `TestRecoveryCancelsRunningPurges` failed before the fix.

**Cost.** A purge that ran during a recovery must be started again. Scheduled expiry runs at its next due time.
