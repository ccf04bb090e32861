# R38: a Python write with a set in its payload could not be repeated by another process

**Found by** a model tester of the clients.

**How it showed.** The same call with the same `idempotency_key` got `InvalidArgumentError` in a new process.

**Cause.** A set was encoded in the order of its hashes, which differs between processes.

**Fix.** A set is sorted: numbers, then strings, then other elements by their JSON text.

**Test.** `test_set_in_a_payload_is_sorted`.

**Cost.** None.
