# L40: a value that equals a mark is not stored (open)

**Found by** a model tester of the fixes.

**Symptom.** A put of the payload `"$lagbound:unread"` is acknowledged, and the old payload stays. With one dimension, HTTP reads and JSON Lines exports omit a stored embedding `[-7.401e37]`.

**Cause.** The marks of L13 are valid values, so that they survive serialization.

**Fix.** None. Without the marks, write-backs erase data in plain use, which is worse.

**Test.** Python's `test_payload_that_equals_the_mark_is_stored` is expected to fail.

**Cost.** None.
