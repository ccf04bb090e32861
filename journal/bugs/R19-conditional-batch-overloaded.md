# R19: an idle cluster refused a batch of conditional puts

**Found by** a model tester of the fixes.

**Symptom.** With 24 shards and payloads of 60 kB, 403 of 600 puts in one batch were `OVERLOADED`. Release 0.4.0 refused none for request memory.

**Cause.** The check that L13 added read all shards at once, each with the memory of a whole request.

**Fix.** One read covers all shards. If some fail, their puts end, and the others are checked again.

**Test.** `TestConditionalPutsOfManyShardsShareOneRead`. `TestFailedReadEndsOnlyTheConditionalPutsOfItsShard` keeps the earlier behavior.

**Cost.** A further read if a shard fails.
