# W621: Python raised "not applied" after it had applied operations

**Found by** a model tester.

**How it showed.** A `write` read its operations from `iterate_records`. That read failed after 2,000 increments, and `write` raised its retryable `UnavailableError`.

**Cause.** An exception of the iterable passed through, and the results were discarded.

**Fix.** Once a request may have been sent, such an error ends the input. The operations before it are sent, and `BatchError` has their results.
Exceptions of other classes still pass, because they make no claim about a write, and callers catch their own.

**Test.** `test_error_of_the_iterable_hides_no_applied_operation`.
