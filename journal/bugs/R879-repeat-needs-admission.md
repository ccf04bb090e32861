# R879: the repeat of an applied write needed admission

**Found by** a model developer, in the logs of [a run on 60 machines](../minority-limits.md#writes-that-hung-for-60-s).

**How it showed.** Leaders changed during an overload, and the outcomes of their writes stayed unknown for 60 s, because the shards refused the repeats.

**Cause.** A repeat got its saved results only by passing through the log.

**Fix.** A leader that would refuse a write with an idempotency key looks for saved results, as a full shard already did. Only if it finds any does it take a read barrier and return them.
An unapplied operation before a saved one gets `UNAVAILABLE`, because a coordinator discards the results after an `OVERLOADED` one.

**What remains.** A write that was not applied is still unknown until it is admitted. A node or client that sheds writes does not read them, and so sheds repeats too.

**Test.** `TestOverloadedShardAnswersARepeatWithItsSavedResults`.
