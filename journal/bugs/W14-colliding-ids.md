# W14: retries and search cursors took two ids with one 64-bit hash for one

**Found by** a model tester of contracts, who computed such a pair in 30 s.

**How it showed.** The retry of a batch with both ids got `INVALID_ARGUMENT` for an applied write. The pages of an exact search returned one of the two records.

**Cause.** Saved results and search cursors held only the first half of a record's 128-bit key.

**Fix.** Both hold the whole key, as the store does. A seeded 64-bit hash would be smaller, but a client chooses the idempotency key too, and could compute another pair.
The two forms of saved results share their values, so results from before an upgrade are found without a further lookup. A cursor keeps the format of its first page.
The buffered size of a transaction now counts its saved results.

`group_by` had the same mistake: it identified a value by its xxHash, and an exact search returned only one of two sellers that were computed to collide.
A group is now 64 bits of SHA-256 under a seed that the node draws for each search, and that the cursor carries. A pair of values collides in one of 2^64 searches, whoever chose them.

**Tests.** `TestValuesWithOneFixedHashAreSeparateGroups`, `TestRetryTellsIDsWithOneHashApart`, `TestRetryFindsResultsInEitherForm` and `TestSearchPagesTellIDsWithOneHashApart`.

Whole keys made a result 23 bytes instead of 13, above its documented size. [L60](L60-repeat-outlives-key.md) replaced them with a hash under a seed that no client knows.

**Cost.** A search cursor takes 22 characters for each record instead of 11. A grouped search computes a slower hash.
Shard log entry version 4 and search cursor version 2, which need every node upgraded.
