# R26: Python refused an unread embedding after `astype`

**Found by** a model tester of the fixes.

**Symptom.** `put(id, embedding=record.embedding.astype("float32"))` without `if_version` was `INVALID_ARGUMENT`. Release 0.4.0 kept the stored embedding.

**Cause.** Since the fix of L40, the mark was the metadata of the array's dtype, which `astype` drops.

**Fix.** The mark also has its own class, as in 0.4.0. Either the class or the metadata identifies it.

**Test.** Python's `test_unread_embedding_survives_astype`.

**Cost.** As in 0.4.0, a program that serializes the mark with orjson needs `tolist`, because orjson refuses subclasses of `ndarray`.
