# L82: a long repeat of a Python write outlives its idempotency key

**Found by** a model tester of the clients and connectors.

**How it showed.** A `write` with a key was repeated after 9 minutes, from a generator that took about 10 more. Its last operations applied again, and restored a deleted record.
So did the first operations of a 19-minute call that was repeated at once. Both showed in real time on an ordinary build with other writes, but not on a nearly idle cluster.

**Cause.** `_MAX_WRITE_TIMEOUT` limits each request, not the call. The fix of [L60](L60-repeat-outlives-key.md) assumes that a call ends within 5 minutes.

**Fix.** All requests of a call with the caller's key share one limit of 5 minutes, and one `Lagbound-Call-Start`. Later operations are not sent.
A client cannot exempt a first call, because a repeat may omit or reorder ids.

**Test.** `test_only_a_write_with_a_key_ends_after_five_minutes` fails without the fix.

**Cost.** A load with a key that takes longer needs several calls. One without a key has no limit.
