# R116: a batch that frees its own room waits for new reports (open)

**Found by** a model tester of the fix of [T10](bug-T10-create-refused-below-capacity.md).

**How it showed.** A healthy shard had room for 20 records. One client sent batches that deleted 25 records and then created 25.
All succeeded, with a median of 101 to 104 ms in three runs. The median was 14 to 20 ms before that fix, and 2 to 17 ms in a half-full shard.

**Cause.** `MayExceedRecordLimit` counts a write's creates without subtracting its earlier deletes. So each batch waits for a refresh, of which a node starts one in 100 ms.
