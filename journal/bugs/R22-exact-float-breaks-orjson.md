# R22: orjson refused a number that keeps its digits

**Found by** a model tester of the fixes.

**Symptom.** `orjson.dumps(record.payload)` raised `TypeError` if the payload had a number such as `0.10000000000000001`.

**Cause.** The fix of W12 returns a subclass of `float`, which orjson does not serialize.

**Fix.** The subclass is also an enumeration, whose `value` orjson serializes. That is a plain `float`, as in 0.4.0, except in the client's own requests, where it is the text.

**Test.** Python's `test_orjson_serializes_a_number_that_keeps_its_digits` and `test_number_that_keeps_its_digits_behaves_as_a_float`.

**Cost.** Not timed.
