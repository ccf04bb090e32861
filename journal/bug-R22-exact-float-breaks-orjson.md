# R22: orjson refuses a number that keeps its digits (open)

**Found by** a model tester of the fixes.

**Symptom.** `orjson.dumps(record.payload)` raises `TypeError` if the payload has a number such as `0.10000000000000001`.

**Cause.** The fix of W12 returns a subclass of `float`, which orjson does not serialize.

**Fix.** None. Callers pass `default=float`. A plain `float` would be rounded in a write-back, which is worse.

**Test.** Python's `test_orjson_serializes_a_number_that_keeps_its_digits` is expected to fail.

**Cost.** None.
