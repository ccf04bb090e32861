# R116: a batch that frees its own room waits for new reports

**Found by** a model tester of the fix of [T10](T10-create-refused-below-capacity.md).

**How it showed.** A healthy shard had room for 20 records. One client sent batches that deleted 25 records and then created 25.
All succeeded, with a median of 101 to 104 ms in three runs. The median was 14 to 20 ms before that fix, and 2 to 17 ms in a half-full shard.

**Cause.** `MayExceedRecordLimit` counted a write's creates without subtracting its earlier deletes. So each batch waited for a refresh, of which a node starts one in 100 ms.

**Fix.** `HasCreateBeyondLimit` follows the record count through the write's operations in order. A delete lowers it only if its record exists and its `if_version`, if any, matches.

**Test.** `TestEarlierDeletesOfAWriteOffsetItsCreates` failed without the fix. In the script, the median in the nearly full shard fell from 101 ms to 4 ms.

**Cost.** Not measured. Near the limit, the leader also reads the records of the deletes and patches in a write that has a put or an upsert.

**Limit.** Operations of other writes that are not yet applied still count as creates, so concurrent batches near the limit may wait for a refresh.
